package cli_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// hookedFile is an output whose Sync calls a function.
type hookedFile struct {
	bytes.Buffer
	onSync func() error
}

func (f *hookedFile) Sync() error { return f.onSync() }

func readNumber(t *testing.T, object []byte, field string) int {
	var fields map[string]any
	require.NoError(t, json.Unmarshal(object, &fields))
	return int(fields[field].(float64))
}

func readCursor(t *testing.T, path string) int {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return readNumber(t, data, "next_round")
}

func TestRoundStreamSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Options{
		Command: []string{"tuvalo"}, KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, Period: 200 * time.Millisecond,
	})
	streamRounds := func(t *testing.T, output io.Writer, cursorPath string, flags ...string) error {
		arguments := append([]string{"round", "stream", "--json", "--count", "3", "--cursor", cursorPath,
			"--network", cluster.Join(devnet.NetworkFileName), "--key", cluster.Join(devnet.ExchangeKeyFileName)}, flags...)
		return devnettest.RunCommandInProcess(devnettest.NewContext(t), "", output, arguments...)
	}

	t.Run("each round is synced before the cursor passes it", func(t *testing.T) {
		cursorPath, output, syncCount := filepath.Join(t.TempDir(), "cursor.json"), &hookedFile{}, 0
		output.onSync = func() error {
			syncCount++
			require.Equal(t, readNumber(t, output.Next(output.Len()), "round"), readCursor(t, cursorPath))
			return nil
		}
		require.NoError(t, streamRounds(t, output, cursorPath))
		require.Equal(t, 3, syncCount)
	})

	t.Run("with --early, the release follows the bids before the cursor passes them", func(t *testing.T) {
		cursorPath, output, syncCount := filepath.Join(t.TempDir(), "cursor.json"), &hookedFile{}, 0
		connection, _ := devnettest.Connect(t, cluster)
		output.onSync = func() error {
			syncCount++
			bidsLine, releaseLine, _ := bytes.Cut(output.Next(output.Len()), []byte("\n"))
			require.Contains(t, string(bidsLine), `"bids":[`)
			require.NotContains(t, string(bidsLine), "signature")
			var early, release network.Release
			require.NoError(t, errors.Join(json.Unmarshal(bidsLine, &early), json.Unmarshal(releaseLine, &release)))
			expected, err := connection.GetRelease(devnettest.NewContext(t), network.Round(readCursor(t, cursorPath)))
			require.NoError(t, err)
			require.Equal(t, expected, release)
			require.Equal(t, network.Release{Round: expected.Round, Epoch: expected.Epoch, Key: expected.Key}, early)
			return nil
		}
		require.NoError(t, streamRounds(t, output, cursorPath, "--early"))
		require.Equal(t, 3, syncCount)
	})

	t.Run("a failed sync keeps the cursor", func(t *testing.T) {
		cursorPath, errDisk := filepath.Join(t.TempDir(), "cursor.json"), errors.New("input/output error")
		output := &hookedFile{onSync: func() error { return errDisk }}
		require.ErrorIs(t, streamRounds(t, output, cursorPath), errDisk)
		require.Equal(t, readNumber(t, output.Bytes(), "round"), readCursor(t, cursorPath))
	})

	// A round whose proof is slow has its bids in a pending file.
	hasSavedBids := func(exportPath string, round int) bool {
		pending, _ := filepath.Glob(filepath.Join(exportPath, ".pending", fmt.Sprintf("round-%020d-*", round)))
		info, err := os.Stat(filepath.Join(exportPath, "0000000000", fmt.Sprintf("round-%d.jsonl", round)))
		return len(pending) > 0 || (err == nil && info.Mode().IsRegular())
	}

	t.Run("exports run ahead of the output, up to the last round of --count", func(t *testing.T) {
		cursorPath, exportPath, first := filepath.Join(t.TempDir(), "cursor.json"), t.TempDir(), 0
		output := &hookedFile{onSync: func() error {
			first = cmp.Or(first, readCursor(t, cursorPath))
			wait.Until(t, wait.NewCheck("the bids of the last round", func() bool { return hasSavedBids(exportPath, first+2) }))
			return nil
		}}
		require.NoError(t, streamRounds(t, output, cursorPath, "--export-dir", exportPath))
		require.False(t, hasSavedBids(exportPath, first+3))
	})

	t.Run("the cursor passes no round whose export has failed", func(t *testing.T) {
		cursorPath, exportPath := filepath.Join(t.TempDir(), "cursor.json"), t.TempDir()
		connection, _ := devnettest.Connect(t, cluster)
		latest, err := connection.GetLatestRelease(devnettest.NewContext(t))
		require.NoError(t, err)
		require.NoError(t, os.MkdirAll(filepath.Join(exportPath, "0000000000", fmt.Sprintf("round-%d.jsonl", latest.Round+1)), 0o700))
		err = streamRounds(t, io.Discard, cursorPath, "--from", fmt.Sprint(latest.Round), "--export-dir", exportPath)
		require.ErrorContains(t, err, "is not a regular file")
		for round := int(latest.Round); round < readCursor(t, cursorPath); round++ {
			require.True(t, hasSavedBids(exportPath, round), "round %d", round)
		}
	})

	t.Run("a torn line does not absorb the repeated round", func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "rounds.jsonl")
		require.NoError(t, os.WriteFile(path, []byte(`{"round":`), 0o600))
		output, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(t, err)
		defer output.Close()
		require.NoError(t, streamRounds(t, output, path+".cursor"))
		require.NoError(t, streamRounds(t, output, path+".cursor"))
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		lines := strings.Split(strings.TrimSuffix(string(data), "\n"), "\n")[1:]
		require.Len(t, lines, 6)
		for index, line := range lines {
			require.Equal(t, readCursor(t, path+".cursor")-6+index, readNumber(t, []byte(line), "round"))
		}
	})
}

func TestRoundStreamContinuesWithARenewedCredential(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Options{
		Command: []string{"tuvalo"}, KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, Period: 200 * time.Millisecond,
	})
	keyPath := filepath.Join(t.TempDir(), "service.key")
	issueCredential := func(name string, lifetime time.Duration) {
		issued, err := client.IssueCredential(cluster.Genesis, cluster.ExchangeKey, name, lifetime, client.ScopeReadBids)
		require.NoError(t, err)
		require.NoError(t, client.SaveCredential(keyPath+".new", issued))
		require.NoError(t, os.Rename(keyPath+".new", keyPath))
	}
	var rounds []int
	output := &hookedFile{}
	output.onSync = func() error {
		if rounds = append(rounds, readNumber(t, output.Next(output.Len()), "round")); len(rounds) == 1 {
			issueCredential("second", 8*time.Second)
		}
		return nil
	}
	issueCredential("first", 5*time.Second)
	streamErr := devnettest.RunCommandInProcess(devnettest.NewContext(t), "", output, "round", "stream", "--json",
		"--cursor", keyPath+".cursor", "--network", cluster.Join(devnet.NetworkFileName), "--key", keyPath)
	require.ErrorContains(t, streamErr, `credential "second"`)
	require.Equal(t, len(rounds)-1, rounds[len(rounds)-1]-rounds[0], "no round is skipped or repeated")
}
