package client_test

import (
	"bufio"
	"crypto/x509"
	"encoding/json"
	"io"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keyfile"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
)

// These tests of the CLI are here because they need workers that collude with a trader.

func writeTemporaryFile(t *testing.T, data []byte) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return path
}

func (m *mockNetwork) newCommand(t *testing.T, line string, paths ...string) *exec.Cmd {
	keyPath := filepath.Join(t.TempDir(), "exchange.key")
	require.NoError(t, keyfile.CreatePEM(keyPath, "PRIVATE KEY", check(x509.MarshalPKCS8PrivateKey(m.ExchangeKey))))
	flags := []string{"--json", "--network", writeTemporaryFile(t, check(json.Marshal(m.Genesis))), "--key", keyPath}
	return devnettest.NewCommand(devnettest.NewContext(t), slices.Concat(strings.Fields(line), paths, flags)...)
}

func TestAuditCommandNamesALyingOpener(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, nil, 0)
	m.replaceBids(t, m.getTarget(), sharedBidCount, 1, []byte{7})
	liar := m.startLyingOpener(t)
	list := writeTemporaryFile(t, check(json.Marshal(client.OpenerList{Openers: []client.Opener{liar}})))
	output, err := m.newCommand(t, "round audit --openers", list, writeTemporaryFile(t, m.exportRound(t))).CombinedOutput()
	require.NoError(t, err, string(output))
	require.Regexp(t, "is dropped.*"+liar.URL, string(output))
	require.Equal(t, sharedBidCount, strings.Count(string(output), `"status":"ok","payload":"07"`))
}

func TestStreamCountsWrongValuesInAMetric(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, editAnswer(func(_ *mockNetwork, answer valueAnswer) { clear(answer.Values) }), math.MaxInt32)
	m.replaceBids(t, m.getTarget(), sharedBidCount, 1, nil)
	readMetrics := func() []byte {
		command := m.newCommand(t, "round stream --from 2 --admin-listen 127.0.0.1:0")
		notes, rounds := bufio.NewReader(check(command.StderrPipe())), bufio.NewReader(check(command.StdoutPipe()))
		require.NoError(t, command.Start())
		defer func() { _, _ = command.Process.Kill(), command.Wait() }()
		url := ""
		for url == "" {
			url = regexp.MustCompile(`http://\S+/metrics`).FindString(check(notes.ReadString('\n')))
		}
		check(rounds.ReadString('\n'))
		response, err := http.DefaultClient.Do(check(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)))
		require.NoError(t, err)
		defer response.Body.Close()
		return check(io.ReadAll(response.Body))
	}
	// On a loaded machine, the command can finish the round before any gateway answers.
	expected := regexp.MustCompile(`tuvalo_client_wrong_pairing_values_total{worker="gateway-\d"} [1-9]`)
	wait.Until(t, wait.NewCheck("a gateway's wrong values are counted", func() bool { return expected.Match(readMetrics()) }))
}

func TestNoFlagLetsAGatewayOpenAWronglySealedBid(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, nil, 0)
	m.replaceBids(t, m.getTarget(), sharedBidCount, 1, nil)
	wrongValue := m.bids[0].value
	m.bids = m.bids[1:]
	for index, mock := range m.bids {
		m.bids[index] = m.sealUnderValue(mock.sealed.Point, wrongValue)
	}
	for _, line := range []string{
		"round open 2", "round open 2 --trust-gateway-keys --recompute",
		"round stream --from 2 --count 1 --trust-gateway-keys", "round stream --from 2 --count 1 --early --recompute",
	} {
		require.Equal(t, len(m.bids), strings.Count(string(check(m.newCommand(t, line).Output())), `"status":"invalid","payload":""`), line)
	}
}
