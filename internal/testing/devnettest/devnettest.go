// Package devnettest starts small devnets in tests, with the test binary as the node program.
// A test that needs a node's internals uses an InProcessCluster, or runs that one node as a Server.
package devnettest

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// commandVariable makes the test binary act as the tuvalo command.
	commandVariable = "TUVALO_TEST_COMMAND"
	// Timeout bounds a test's waits. It is far above their usual duration.
	Timeout = 3 * time.Minute
)

// Main is the body of TestMain in a package that calls Start.
func Main(m *testing.M) {
	// A fuzzing worker is a child process too, and inherits the variable.
	if os.Getenv(commandVariable) != "" && !slices.Contains(os.Args, "-test.fuzzworker") {
		os.Exit(cli.Execute(cli.NewCommand()))
	}
	os.Setenv(commandVariable, "1")
	os.Exit(m.Run())
}

// NewContext returns a context that ends after Timeout or with the test.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// Open writes a devnet's files and reserves its ports until the test ends, but starts no node. Zero options
// select a temporary directory, 4 keypers, 3 registry nodes, 3 gateways and a period of 200 ms.
func Open(t testing.TB, options devnet.Options) *devnet.Cluster {
	t.Helper()
	options.Directory = cmp.Or(options.Directory, t.TempDir())
	options.KeyperCount = cmp.Or(options.KeyperCount, 4)
	options.RegistryCount = cmp.Or(options.RegistryCount, 3)
	options.GatewayCount = cmp.Or(options.GatewayCount, 3)
	options.Period = cmp.Or(options.Period, 200*time.Millisecond)
	cluster, err := devnet.Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	return cluster
}

// Start is Open, and then runs one process per node until the test ends.
func Start(t testing.TB, options devnet.Options) *devnet.Cluster {
	t.Helper()
	cluster := Open(t, options)
	LogNodesOnFailure(t, cluster)
	require.NoError(t, cluster.StartNodes(NewContext(t)))
	return cluster
}

// LogNodesOnFailure makes a failed test print the last log lines of the nodes that have one of roles, or of all nodes.
func LogNodesOnFailure(t testing.TB, cluster *devnet.Cluster, roles ...network.Role) {
	t.Cleanup(func() {
		if t.Failed() {
			for _, node := range cluster.GetNodes(roles...) {
				t.Logf("log of %s:\n%s", node.Name, node.ReadLogTail(8))
			}
		}
	})
}

// Connect returns a client, which is closed when the test ends, and the exchange's view of it.
func Connect(t testing.TB, cluster *devnet.Cluster) (*client.Client, *client.Exchange) {
	t.Helper()
	return ConnectMarket(t, cluster, "")
}

// ConnectMarket is Connect for any market.
func ConnectMarket(t testing.TB, cluster *devnet.Cluster, market string) (*client.Client, *client.Exchange) {
	t.Helper()
	connection, err := cluster.NewMarketClient(market)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(connection.Close)
	exchange, err := connection.NewExchange(cluster.ExchangeKey)
	if err != nil {
		t.Fatal(err)
	}
	return connection, exchange
}

// maxShedCount keeps SubmitBurstBid from hiding a gateway that stays overloaded.
const maxShedCount = 5

// SubmitBurstBid is SubmitBid for one of many concurrent large bids, which a busy gateway may shed. It retries up to maxShedCount times.
func SubmitBurstBid(ctx context.Context, connection *client.Client, trader ed25519.PrivateKey, payload []byte) (*proof.Receipt, error) {
	for shedCount := 0; ; shedCount++ {
		receipt, err := SubmitBid(ctx, connection, trader, payload)
		if !errors.Is(err, client.ErrOverloaded) || shedCount == maxShedCount {
			return receipt, err
		}
	}
}

// SubmitBid stores payload in a near round. On a slow machine a round can close
// first; the bid is then sealed again to a round twice as far away.
func SubmitBid(ctx context.Context, connection *client.Client, trader ed25519.PrivateKey, payload []byte) (*proof.Receipt, error) {
	for offset := uint64(3); ; {
		round, err := connection.FindRoundAfter(ctx, offset)
		if err != nil {
			return nil, err
		}
		var receipt *proof.Receipt
		sealed, err := connection.Seal(ctx, trader, round, payload)
		if err == nil {
			receipt, err = connection.Submit(ctx, sealed)
		}
		switch {
		case errors.Is(err, client.ErrTooLate):
			offset *= 2
		case errors.Is(err, client.ErrUnscheduled):
			offset = 3
		default:
			return receipt, err
		}
	}
}
