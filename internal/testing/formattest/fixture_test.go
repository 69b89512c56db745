// Package formattest checks that this version reads the files of every earlier one.
//
// Each archive testdata/formats/*/network.tar.gz is the directory of a devnet that
// lost all its processes at once, plus a record of what it had answered. An archive
// is never rewritten once its version has been released.
//
// The devnet has one registry node and one gateway, so neither has a peer to recover
// from, and a threshold of three out of three keypers, so no keyper can be spared.
// voters.tar.gz, beside it, has what only groups of several voters store.
package formattest

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	archiveName     = "network.tar.gz"
	recordFileName  = "record.json"
	proofFileName   = "proof.json"
	receiptFileName = "receipt.json"
	rosterFileName  = "rosters.json"

	registryName = "registry-0"
	gatewayName  = "gateway-0"
)

var keyperNames = []string{"keyper-0", "keyper-1", "keyper-2"}

func TestMain(m *testing.M) { devnettest.Main(m) }

// record is what the network had answered before it was killed.
type record struct {
	StoppedAt time.Time      `json:"stopped_at"`
	Calls     []recordedCall `json:"calls"`
	// Opened lists the retained rounds that have bids.
	Opened []recordedRound `json:"opened"`
	// NearRelease was unfinished, and every keyper had stored its key share.
	NearRelease network.Release `json:"near_release"`
	// Pending has an acknowledged bid, and lies beyond all stored key shares.
	Pending recordedRound `json:"pending"`
	// AppliedIndexes is the Raft index of each replica's state before its log is replayed.
	AppliedIndexes map[string]float64 `json:"applied_indexes"`
	// ShareLogs is the content of the share logs that are not empty.
	ShareLogs map[string][]string `json:"share_logs"`
}

// recordedCall is a unary call of the public API, in JSON, that every node of Roles answers alike.
type recordedCall struct {
	Roles     []network.Role  `json:"roles"`
	Procedure string          `json:"procedure"`
	Request   json.RawMessage `json:"request"`
	Response  json.RawMessage `json:"response"`
}

type recordedRound struct {
	Release  network.Release `json:"release"`
	Payloads [][]byte        `json:"payloads"`
}

// fixture is a private copy of an archive.
type fixture struct {
	record
	directory string
	chain     *network.Chain
}

func (f *fixture) join(names ...string) string {
	return filepath.Join(append([]string{f.directory}, names...)...)
}

func readJSON(t *testing.T, path string, value any) {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, value))
}

// forEachFixture runs check on a new copy of each archive.
func forEachFixture(t *testing.T, check func(*testing.T, *fixture)) {
	forEachArchive(t, archiveName, func(t *testing.T, f *fixture) {
		readJSON(t, f.join(recordFileName), &f.record)
		check(t, f)
	})
}

// forEachArchive runs check on a new copy of each version's archive name. It loads no record.
func forEachArchive(t *testing.T, name string, check func(*testing.T, *fixture)) {
	paths, err := filepath.Glob(filepath.Join("..", "..", "..", "testdata", "formats", "*", name))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found no %s: %v", name, err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(filepath.Dir(path)), func(t *testing.T) {
			archive, err := os.ReadFile(path)
			require.NoError(t, err)
			check(t, extractFixture(t, archive))
		})
	}
}

// extractFixture returns a fixture whose record is not loaded.
func extractFixture(t *testing.T, archive []byte) *fixture {
	f := &fixture{directory: t.TempDir()}
	root, err := os.OpenRoot(f.directory)
	require.NoError(t, err)
	defer root.Close()
	decompressed, err := gzip.NewReader(bytes.NewReader(archive))
	require.NoError(t, err)
	for reader := tar.NewReader(decompressed); ; {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		if header.Typeflag == tar.TypeDir {
			require.NoError(t, root.MkdirAll(header.Name, 0o700))
			continue
		}
		data, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.NoError(t, root.WriteFile(header.Name, data, 0o600))
	}
	genesis, err := network.LoadGenesis(f.join(devnet.NetworkFileName))
	require.NoError(t, err)
	f.chain = network.NewChain(genesis)
	return f
}

// runCommand runs tuvalo in this process and returns its standard output.
func runCommand(t *testing.T, input string, arguments ...string) []byte {
	t.Helper()
	var output bytes.Buffer
	if err := devnettest.RunCommandInProcess(devnettest.NewContext(t), input, &output, arguments...); err != nil {
		t.Fatalf("tuvalo %s: %v\n%s", strings.Join(arguments, " "), err, &output)
	}
	return output.Bytes()
}
