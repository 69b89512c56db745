package cli_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// serviceCluster is a small devnet with the credential service.key, which can read bids, add consumers and write archives.
type serviceCluster struct {
	*devnet.Cluster
	t *testing.T
	// environment is added to that of each command.
	environment []string
}

func startServiceCluster(t *testing.T, retention time.Duration) *serviceCluster {
	cluster := devnettest.Start(t, devnet.Options{
		Command: []string{"tuvalo"}, KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, Period: 200 * time.Millisecond,
		Configure: func(_ string, role network.Role, config *node.Config) {
			if role == network.RoleGateway {
				config.Gateway.BidRetention.Duration = retention
			}
		},
	})
	issued, err := client.IssueCredential(cluster.Genesis, cluster.ExchangeKey, "service", time.Hour, client.ScopeReadBids, client.ScopeWriteArchive)
	require.NoError(t, err)
	require.NoError(t, client.SaveCredential(cluster.Join("service.key"), issued))
	return &serviceCluster{Cluster: cluster, t: t}
}

func (c *serviceCluster) newCommand(line string) *exec.Cmd {
	command := newClusterCommand(c.t, c.Cluster, line)
	command.Env = append(os.Environ(), c.environment...)
	return command
}

func (c *serviceCluster) requireOutput(line string) []byte {
	c.t.Helper()
	output, err := devnettest.RunCommand(c.newCommand(line), "")
	require.NoError(c.t, err)
	return output
}

func (c *serviceCluster) requireFailure(line, expected string) {
	c.t.Helper()
	_, err := devnettest.RunCommand(c.newCommand(line), "")
	require.ErrorContains(c.t, err, expected)
}

// serviceProcess writes its output to files.
type serviceProcess struct {
	*exec.Cmd
	t         *testing.T
	directory string
}

func (c *serviceCluster) startProcess(line string) *serviceProcess {
	process := &serviceProcess{c.newCommand(line), c.t, c.t.TempDir()}
	createFile := func(name string) *os.File {
		file, err := os.Create(filepath.Join(process.directory, name))
		require.NoError(c.t, err)
		c.t.Cleanup(func() { file.Close() })
		return file
	}
	process.Stdout, process.Stderr = createFile("stdout"), createFile("stderr")
	require.NoError(c.t, process.Start())
	c.t.Cleanup(process.killProcess)
	return process
}

func (p *serviceProcess) killProcess() {
	_ = p.Process.Kill() // It may have exited.
	_ = p.Wait()
}

func (p *serviceProcess) readOutput(name string) string {
	data, err := os.ReadFile(filepath.Join(p.directory, name))
	require.NoError(p.t, err)
	return string(data)
}

func (p *serviceProcess) waitForNote(expected string) {
	p.t.Helper()
	wait.Until(p.t, func() error {
		if notes := p.readOutput("stderr"); !strings.Contains(notes, expected) {
			return fmt.Errorf("standard error lacks %q: %s", expected, notes)
		}
		return nil
	})
}

// listNumbers returns field of each complete line of the output, once there are minCount of them.
func (p *serviceProcess) listNumbers(field string, minCount int) (numbers []int) {
	p.t.Helper()
	wait.Until(p.t, func() error {
		numbers = nil
		for line := range bytes.Lines([]byte(p.readOutput("stdout"))) {
			if bytes.HasSuffix(line, []byte("\n")) {
				numbers = append(numbers, readNumber(p.t, line, field))
			}
		}
		if len(numbers) < minCount {
			return fmt.Errorf("got %d lines, expected %d: %s", len(numbers), minCount, p.readOutput("stderr"))
		}
		return nil
	})
	return numbers
}

func TestStandbyTakesOverWithoutSkippingARound(t *testing.T) {
	t.Parallel()
	c := startServiceCluster(t, 0)
	const stream = "round stream --consumer matching --reader-is-final --key service.key --json"
	c.requireFailure(stream, "tuvalo consumer add")
	c.requireFailure("consumer add Matching --key service.key", "expected 1 to 63")
	start := readNumber(t, c.requireOutput("consumer add matching --key service.key --timeout 1m --json"), "next_round")
	first := c.startProcess(stream)
	require.Equal(t, start, first.listNumbers("round", 3)[0])
	second := c.startProcess(stream)
	second.waitForNote("standing by")

	require.NoError(t, first.Process.Signal(syscall.SIGSTOP))
	takeover := second.listNumbers("round", 10)[0]
	printed := first.listNumbers("round", 3)
	require.GreaterOrEqual(t, takeover, start)
	require.LessOrEqual(t, takeover, printed[len(printed)-1]+1)
	require.NoError(t, first.Process.Signal(syscall.SIGCONT))
	require.Error(t, first.Wait())
	require.Contains(t, first.readOutput("stderr"), "another process has taken over")
	require.LessOrEqual(t, len(first.listNumbers("round", 0)), len(printed)+1, "only a round that it had started")

	third := c.startProcess(stream)
	third.waitForNote("standing by")
	require.NoError(t, second.Process.Signal(syscall.SIGTERM))
	require.NoError(t, second.Wait())
	printed = second.listNumbers("round", 0)
	require.Equal(t, printed[len(printed)-1]+1, third.listNumbers("round", 1)[0], "an orderly stop repeats nothing")

	c.requireOutput("consumer remove matching --key service.key --timeout 1m")
	require.Error(t, third.Wait())
	require.Contains(t, third.readOutput("stderr"), "no such consumer")
}

func TestConsumerKeepsItsRoundsUntilItIsRemoved(t *testing.T) {
	t.Parallel()
	c := startServiceCluster(t, time.Second)
	gateway := c.GetNodes(network.RoleGateway)[0]
	kept := readNumber(t, c.requireOutput("consumer add abandoned --from +5 --key service.key --timeout 1m --json"), "next_round")
	waitForMetric := func(name string, minimum int) {
		wait.Until(t, func() error { return devnettest.CheckMetricAtLeast(t.Context(), gateway, name, float64(minimum)) })
	}
	waitForMetric("tuvalo_gateway_expired_round", kept-1)
	gateway.Kill()
	require.NoError(t, gateway.Start())
	waitForMetric("tuvalo_gateway_consumer_lag_seconds", 7)
	require.EqualValues(t, kept-1, devnettest.RequireMetric(t, gateway, "tuvalo_gateway_expired_round"))
	require.Contains(t, string(c.requireOutput("status --timeout 1m")), fmt.Sprintf("consumer abandoned of market default is at round %d,", kept))
	c.requireOutput(fmt.Sprintf("round open %d --key service.key", kept))

	c.requireOutput("consumer remove abandoned --key service.key --timeout 1m")
	waitForMetric("tuvalo_gateway_expired_round", kept)
	c.requireFailure(fmt.Sprintf("consumer add abandoned --from %d --key service.key --timeout 1m", kept), "has expired")
	require.Empty(t, c.requireOutput("consumer list --key service.key --timeout 1m"))
}

func TestOnlyItsOwnerAndTheRootKeyChangeAConsumer(t *testing.T) {
	t.Parallel()
	c := startServiceCluster(t, 0)
	c.requireOutput("credential issue reports --scope read-bids --key exchange.key -o reports.key")
	c.requireOutput("credential issue service --scope read-bids --key exchange.key -o renewed.key")
	start := readNumber(t, c.requireOutput("consumer add matching --key service.key --timeout 1m --json"), "next_round")
	const stream, refusal = "round stream --consumer matching --reader-is-final --json", `belongs to the credentials named "service"`
	c.requireFailure(stream+" --count 3 --key reports.key", refusal)
	c.requireFailure("consumer remove matching --key reports.key --timeout 1m", refusal)
	require.Equal(t, start, readNumber(t, c.requireOutput("consumer list --key reports.key --timeout 1m --json"), "next_round"))

	require.Equal(t, start, c.startProcess(stream+" --key renewed.key").listNumbers("round", 1)[0])
	c.requireFailure(stream+" --key reports.key", refusal) // A standby must not learn this only at the takeover.
	c.requireOutput("consumer remove matching --key exchange.key --timeout 1m")
}

func TestReaderNeedsFurtherScopesForConsumersAndArchives(t *testing.T) {
	t.Parallel()
	c, ctx := startServiceCluster(t, 0), devnettest.NewContext(t)
	c.requireOutput("credential issue reports --scope read-bids --key exchange.key -o reports.key")
	c.requireFailure("consumer add reports --key reports.key --timeout 1m", `expected "add-consumers"`)
	run := "archive run --count 1 --store file://" + t.TempDir()
	c.requireFailure(run+" --key reports.key", `expected "write-archive"`)

	// The gateway refuses it too.
	reports, err := client.LoadCredential(c.Join("reports.key"))
	require.NoError(t, err)
	token, err := credential.IssueToken(reports.Key, c.Genesis.ComputeID(), time.Hour)
	require.NoError(t, err)
	request := connect.NewRequest(&tuvalov1.AddConsumerRequest{Name: "reports", NextRound: 100_000})
	request.Header().Set("Authorization", "Bearer "+reports.AttachGrant(token))
	_, err = tuvalov1connect.NewConsumerServiceClient(http.DefaultClient, c.Genesis.Roster.Gateways[0].URL).AddConsumer(ctx, request)
	require.ErrorContains(t, err, `needs the scope "add-consumers"`)
	require.Empty(t, c.listConsumers())

	c.requireOutput("credential issue matching --scope read-bids --scope add-consumers --key exchange.key -o matching.key")
	c.requireOutput("consumer add matching --key matching.key --timeout 1m")
	c.requireOutput(run + " --key service.key")
	c.requireFailure(run+" --key matching.key --consumer other", `expected "write-archive"`)
	verify := strings.Replace(run, "run --count 1", "verify --json", 1)
	require.Contains(t, string(c.requireOutput(verify+" --signer service")), `"signers":["service"]`)
	c.requireFailure(verify+" --signer matching", "the expected signers are")
}
