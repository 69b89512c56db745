package cli_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestVerifyReadsRawResponsesAboutRounds(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Options{
		Command: []string{"tuvalo"}, KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, Markets: []string{"power"},
		Period: 250 * time.Millisecond, EpochDuration: 2 * time.Second, CutoffMargin: new(time.Second),
	})
	ctx, directory := devnettest.NewContext(t), t.TempDir()
	callNode := func(target *devnet.Node, method, body string) (response []byte) {
		wait.Until(t, func() error {
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.URL+"/tuvalo.v1."+method, strings.NewReader(body))
			require.NoError(t, err)
			request.Header.Set("Content-Type", "application/json")
			answer, err := http.DefaultClient.Do(request)
			if err != nil {
				return err
			}
			defer answer.Body.Close()
			if response, err = io.ReadAll(answer.Body); err == nil && answer.StatusCode != http.StatusOK {
				err = fmt.Errorf("%s: %s", method, response)
			}
			return err
		})
		return response
	}
	verify := func(market string, files ...[]byte) (string, error) {
		arguments := []string{"verify", "--market", market, "--network", cluster.Join(devnet.NetworkFileName)}
		for index, data := range files {
			arguments = append(arguments, filepath.Join(directory, fmt.Sprint(index)))
			require.NoError(t, os.WriteFile(arguments[len(arguments)-1], data, 0o600))
		}
		var output bytes.Buffer
		err := devnettest.RunCommandInProcess(ctx, "", &output, arguments...)
		return output.String(), err
	}
	keyper := cluster.GetNodes(network.RoleKeyper)[0]

	latest := callNode(keyper, "RoundService/GetRound", `{"latest": true}`)
	output, err := verify(network.DefaultMarketName, latest)
	require.NoError(t, err)
	require.Contains(t, output, "was released")

	var response struct {
		Release struct {
			Round network.Round `json:",string"`
		}
	}
	require.NoError(t, json.Unmarshal(latest, &response))
	round := response.Release.Round
	printed, err := devnettest.RunCommand(newClusterCommand(t, cluster, fmt.Sprint("round get --json ", round)), "")
	require.NoError(t, err)
	assignment := callNode(keyper, "ScheduleService/GetAssignment", fmt.Sprintf(`{"round": %d}`, round))
	for _, release := range [][]byte{printed, callNode(keyper, "RoundService/GetRound", fmt.Sprintf(`{"round": %d, "omitSchedule": true}`, round))} {
		_, err = verify(network.DefaultMarketName, release)
		require.ErrorContains(t, err, "GetAssignment")
		_, err = verify(network.DefaultMarketName, release, assignment)
		require.NoError(t, err)
	}

	// 12 rounds span two assignments.
	for market, gateway := range map[string]*devnet.Node{network.DefaultMarketName: cluster.GetGateways("")[0], "power": cluster.GetGateways("power")[0]} {
		wait.Until(t, func() error {
			output, err = verify(market, callNode(gateway, "ProofService/GetProofs", fmt.Sprintf(`{"firstRound": %d, "count": 12}`, round)))
			require.NoError(t, err)
			if strings.Count(output, "opened by") < 12 {
				return fmt.Errorf("fewer than 12 proofs: %s", output)
			} else if !strings.Contains(output, ", anchored") {
				round += 12
				return fmt.Errorf("no anchored round: %s", output)
			}
			return nil
		})
	}
}
