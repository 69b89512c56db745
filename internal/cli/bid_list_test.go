package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestFollowerOfANamedMarketWaitsForTheNetwork(t *testing.T) {
	t.Parallel()
	n := networktest.New(t, networktest.Options{EditGenesis: func(genesis *network.Genesis) {
		for _, role := range []network.Role{network.RoleGateway, network.RoleKeyper, network.RoleRegistry} {
			members := genesis.Roster.GetMembers(role)
			for index := range members {
				server := httptest.NewServer(http.NotFoundHandler())
				t.Cleanup(server.Close)
				members[index].URL = server.URL
			}
		}
	}})
	networkPath, keyPath := filepath.Join(t.TempDir(), "network.json"), filepath.Join(t.TempDir(), "trader.key")
	encoded, err := json.Marshal(n.Genesis)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(networkPath, encoded, 0o600))
	keyCommand := newKeyCommand()
	keyCommand.SetOut(io.Discard)
	keyCommand.SetArgs([]string{"generate", keyPath})
	require.NoError(t, keyCommand.Execute())

	ctx, interrupt := context.WithCancel(t.Context())
	noteReader, noteWriter := io.Pipe()
	command, result := newBidListCommand(), make(chan error, 1)
	command.SetErr(noteWriter)
	command.SetArgs([]string{"--follow", "--from", "1", "--market", "power", "--network", networkPath, "--key", keyPath})
	go func() {
		defer noteWriter.Close()
		result <- command.ExecuteContext(ctx)
	}()
	note, err := bufio.NewReader(noteReader).ReadString('\n')
	interrupt()
	require.NoError(t, err)
	require.NoError(t, noteReader.Close())
	require.NoError(t, <-result)
	require.Contains(t, note, "still waiting for the network")
}
