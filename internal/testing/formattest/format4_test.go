package formattest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
)

// extractFormat4Fixture returns the first recovered market that was written in format 4.
func extractFormat4Fixture(t *testing.T) (f *fixture, recorded format3Record) {
	archive, err := os.ReadFile(filepath.Join("..", "..", "..", "testdata", "formats", "v5", format3ArchiveName))
	require.NoError(t, err)
	f = extractFixture(t, archive)
	readJSON(t, f.join(recordFileName), &recorded)
	return f, recorded
}

func TestRegistryNodeKeepsTheRevisionsAndTermStartsOfFormat4(t *testing.T) {
	f, recorded := extractFormat4Fixture(t)
	generation := f.fetchGeneration(t, recorded).GetRecord()
	require.NotZero(t, generation.GetTraderRevision())
	require.NotZero(t, generation.GetRevocationRevision())
	require.NotEmpty(t, generation.GetTermStarts())
}

// A recovery in format 4 raises the traders' revision by at least 1,024, with a command that format 3 lacks.
func TestRecoveredMarketKeepsTheRaisedRevisionOfFormat4(t *testing.T) {
	f, recorded := extractFormat4Fixture(t)
	require.NoError(t, os.RemoveAll(f.join("nodes", registryName, "data", witness.Subdirectory)))
	env := newEnvironment(recorded.StoppedAt)
	f.startServer(t, env, registryName)
	f.startServer(t, env, marketGatewayNames[1])
	s := f.startServer(t, env, marketGatewayNames[0])
	s.checkCalls(t, recorded.Calls)
	request, err := protojson.Marshal(&tuvalov1.RevokeTradersRequest{Identities: [][]byte{recorded.RevokedTrader[:]}})
	require.NoError(t, err)
	var response tuvalov1.RevokeTradersResponse
	call := recordedCall{Procedure: tuvalov1connect.ExchangeServiceRevokeTradersProcedure, Request: request}
	require.NoError(t, protojson.Unmarshal(s.post(t, call), &response))
	require.Greater(t, response.GetResult().GetRevision(), uint64(1024))
}
