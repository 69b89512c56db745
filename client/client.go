// Package client is the Go SDK of a Tuvalo network. Traders seal and submit
// bids with a Client, the exchange opens rounds with an Exchange, and anyone
// reads releases and proofs. An Auction has its own key, so it can be postponed, halted or cancelled.
//
// The genesis is the only root of trust. Roster changes, epochs, assignments,
// releases, receipts, bid roots and proofs are verified before they are used or
// returned, and an answer that fails verification counts as a failed node.
//
// Every call retries and fails over until its context ends, so give contexts a
// deadline. All methods are safe for concurrent use.
//
// While nodes are silent, a call keeps doubling the number that it asks; a submission adds one gateway at a time.
// Releases are read from two nodes, and an overdue one is polled for in the same way. A proxy's error ends no call. An error
// that one faulty node could have made ends a call only once a majority has given it, or every node has refused, within one
// second. A verdict on a bid needs only one gateway.
package client

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keyfile"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Options configures a Client. The zero value is right for most programs.
type Options struct {
	// Market is the name or the ID, in hex, of the market that the client uses. Empty selects the default market.
	Market string
	// RosterChanges is the list "roster_changes" of "tuvalo committee export", or an earlier client's GetChain().GetChangesAfter(0).
	// The client verifies them and starts from the latest roster. They are needed once no URL of the genesis reaches a node.
	RosterChanges []network.RosterChange
	// TLS replaces the default TLS configuration, for example to trust a private CA.
	TLS *tls.Config
	// Dial replaces the function that opens a TCP connection to a node or a proxy.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Proxy selects the forward proxy of a request. The default follows HTTPS_PROXY and NO_PROXY.
	Proxy func(*http.Request) (*url.URL, error)
	// ReleaseURL makes the client read releases only from the keyper or gateway
	// that has this base URL.
	ReleaseURL string
	// SendMargin is how long before a round's trigger time the client stops sending the bids that it has sealed or parsed.
	// It should cover the program's longest pause and the network's delay. 0 selects DefaultSendMargin. See also NoSendMargin.
	SendMargin time.Duration
	// AcceptIncomplete returns rounds that may lack acknowledged bids, with
	// proof.BidRoot.MayBeIncomplete set, instead of failing with ErrIncomplete.
	AcceptIncomplete bool
	// AcceptUnwitnessed returns rounds whose close no keyper has confirmed, with proof.BidRoot.IsUnwitnessed
	// set, instead of waiting until the gateways or the registry reach the keypers again.
	AcceptUnwitnessed bool
	// IncludeDenials puts the registry's denials of an unanchored round into inclusion proofs, proofs and exports.
	// Without them an offline verifier finds such a round undecided. Verifiers from before denials refuse a file that has any.
	IncludeDenials bool
	// Openers add their cores to those of the gateways and the client. Their results are verified. See LoadOpeners.
	Openers []Opener
	// TrustGatewayKeys has no effect.
	//
	// Deprecated: The gateways always help to open a round, and the client verifies their results.
	TrustGatewayKeys bool
	// Logger gets a warning if a round or a list is overdue, if an opener fails, if a worker lies, or if a bid is stored
	// in a round that is marked as incomplete. The default is slog.Default.
	Logger *slog.Logger
}

// Client is a connection to one market of one network. One client serves any
// number of trader keys.
type Client struct {
	genesis *network.Genesis
	options Options
	chain   atomic.Pointer[network.Chain]
	// isBound is set before Connect returns. From then on chain selects one market ID, and lists its gateways.
	isBound bool
	// warnedSecond is the Unix time of the last warning about an incomplete round.
	warnedSecond atomic.Int64
	// nodes carries small, urgent calls. bulkNodes has its own connections, so
	// that an opening round or a range of proofs never queues ahead of a bid.
	nodes, bulkNodes *endpointPool
	// watchNodes carries only the watches of openings, which the reset of a late bid's connection must not end.
	watchNodes     *endpointPool
	pinned         *endpoint
	schedule       scheduleCache
	sealers        sealerCache
	encapsulations encapsulationCache
	bidHashes      bidHashCache
	settlements    settlements
	auctions       auctionCache
	auctionWaits   auctionWaits
	triggers       triggerTracker
	cutoffs        cutoffTracker
	latency        submitLatencies
	submissions    chan *submission
	distances      *distanceMeter
	// getKeyPool starts the threads that compute bid keys, which only the exchange needs.
	getKeyPool     func() *keypool.Pool
	keyConnections keyConnections

	lifetime context.Context
	stop     context.CancelCauseFunc
	tasks    sync.WaitGroup
}

// New is Connect with a timeout of 10 seconds.
func New(genesis *network.Genesis, options Options) (*Client, error) {
	ctx, cancel := context.WithTimeout(context.Background(), attemptTimeout)
	defer cancel()
	return Connect(ctx, genesis, options)
}

// Connect returns a client of the network that genesis defines. It asks the network only to look up a named market,
// which ctx bounds, and otherwise connects on first use. Call Close to release its connections and goroutines.
func Connect(ctx context.Context, genesis *network.Genesis, options Options) (*Client, error) {
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	if err := checkOpeners(options.Openers); err != nil {
		return nil, err
	}
	chain := network.NewChain(genesis)
	for _, change := range options.RosterChanges {
		var err error
		if chain, err = chain.Extend(change); err != nil {
			return nil, fmt.Errorf("roster changes: %w", err)
		}
	}
	if options.Dial == nil {
		options.Dial = newDefaultDial() // All pools of connections share its addresses.
	}
	c := &Client{genesis: genesis, options: options, submissions: make(chan *submission, maxQueuedBids)}
	c.triggers.querying, c.triggers.sendMargin = semaphore.NewWeighted(1), options.getSendMargin()
	c.schedule.fetching, c.cutoffs.querying = semaphore.NewWeighted(1), semaphore.NewWeighted(1)
	c.auctionWaits.polls, c.auctionWaits.queries = semaphore.NewWeighted(maxAuctionPolls), semaphore.NewWeighted(maxAuctionQueries)
	c.auctionWaits.retries = semaphore.NewWeighted(maxAuctionQueries)
	c.latency.gateways = map[*endpoint]gatewayLatency{}
	c.sealers.sealers = map[bid.Target]func() (*bid.Sealer, error){}
	c.getKeyPool = sync.OnceValue(c.startKeyPool)
	c.keyConnections.requested = make(chan struct{}, 1)
	c.chain.Store(chain.SelectMarket(options.Market))
	c.nodes, c.bulkNodes = newEndpointPool(c.GetChain, options), newEndpointPool(c.GetChain, options)
	c.watchNodes = newEndpointPool(c.GetChain, options)
	c.distances = newDistanceMeter(c.nodes)
	if options.ReleaseURL != "" {
		if err := network.CheckURL(options.ReleaseURL); err != nil {
			return nil, err
		}
		c.pinned = c.nodes.getEndpoint(network.Member{Name: options.ReleaseURL, URL: options.ReleaseURL})
	}
	c.lifetime, c.stop = context.WithCancelCause(context.Background())
	if err := c.resolveMarket(ctx); err != nil {
		c.Close()
		return nil, err
	}
	c.isBound = true
	for _, task := range []func(context.Context){c.followRosters, c.dispatchBatches, c.encapsulations.expireEntries,
		c.nodes.probeFailedGateways, c.bulkNodes.probeFailedGateways, c.distances.measureOnRequest, c.maintainKeyConnections} {
		c.tasks.Go(func() { task(c.lifetime) })
	}
	return c, nil
}

// Close ends all calls in progress with ErrClosed.
func (c *Client) Close() {
	c.stop(ErrClosed)
	c.tasks.Wait()
	c.nodes.httpClient.CloseIdleConnections()
	c.bulkNodes.httpClient.CloseIdleConnections()
	c.watchNodes.httpClient.CloseIdleConnections()
}

// GetChain returns the genesis with the roster versions verified so far.
func (c *Client) GetChain() *network.Chain { return c.chain.Load() }

// bindContext returns a context that also ends when the client is closed.
func (c *Client) bindContext(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	unregister := context.AfterFunc(c.lifetime, func() { cancel(context.Cause(c.lifetime)) })
	return ctx, func() {
		unregister()
		cancel(nil)
	}
}

// LoadKey reads a trader's or the exchange's key file (PEM, PKCS #8, Ed25519).
func LoadKey(path string) (ed25519.PrivateKey, error) { return keyfile.Load(path) }

func checkKey(key ed25519.PrivateKey) error {
	if len(key) != ed25519.PrivateKeySize {
		return fmt.Errorf("private key has %d bytes, expected %d", len(key), ed25519.PrivateKeySize)
	}
	return nil
}
