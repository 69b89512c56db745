package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	defaultTimeout = 10 * time.Second
	// dueTimeout is how long past a round's trigger time a command waits for it by default.
	dueTimeout = time.Minute
	// clockQueryTimeout bounds the query by which a command that waits for a round finds a fast local clock.
	clockQueryTimeout = time.Second

	noTimeout time.Duration = -1
)

// openingGarbagePercent lets the largest round fit in 4 GiB, which Go's default would not. A lower
// value makes the collections delay the decryption. See journal/large-rounds.md.
const openingGarbagePercent = 30

// With openingGarbagePercent alone, a stream of small rounds would collect after almost every round. The ballast
// raises the heap goal, and is never written, so it is not resident.
const heapBallastSize = 128 << 20

// session is what a command that talks to a network gets from its common flags.
type session struct {
	command   *cobra.Command
	startedAt time.Time
	// clockLead is how far the local clock is ahead of the triggers. clockQuery sets it.
	clockLead  time.Duration
	clockQuery sync.Once
	// ctx ends on a signal or after --timeout.
	ctx     context.Context
	client  *client.Client
	genesis *network.Genesis
	key     ed25519.PrivateKey
	// credential replaces key in the exchange's commands.
	credential client.Credential
	timeout    time.Duration
	// auction is nil without --auction.
	auction *client.Auction
	// savedAuctionNumber is that of the bid of "bid send", whose auction may be unknown while the gateways are down.
	savedAuctionNumber uint64
	// auctionWaits maps an auctionWait to the function that returns its auction.
	auctionWaits sync.Map
}

// sessionFlags selects the common flags of a command.
type sessionFlags struct {
	// key describes the required --key. There is no such flag if it is empty.
	key string
	// timeout is the default of --timeout. 0 leaves the deadline to waitForRound.
	timeout time.Duration
	// sendsBids adds --send-margin.
	sendsBids bool
	// takesAuction adds --auction.
	takesAuction bool
	// pinnable adds --node.
	pinnable bool
	// readsBids adds --accept-incomplete, --openers and --trust-gateway-keys.
	readsBids bool
	// printsRounds adds --accept-unwitnessed.
	printsRounds bool
	// savesEvidence adds --include-denials.
	savesEvidence bool
	// archivesRounds sets --accept-incomplete and --include-denials, and omits both flags: the evidence shows a round's state.
	archivesRounds bool
	// spansMarkets omits --market.
	spansMarkets bool
	// concernsEarlierBid makes a failure to reach the market an unknown outcome, because that bid may be stored.
	concernsEarlierBid bool
	// outlastsOutages makes the lookup of a named market wait for the network without a timeout, as --follow does.
	outlastsOutages bool
	// beforeConnect, if set, runs before the session has its client.
	beforeConnect func(*session) error
}

const (
	traderKey   = "the trader's key `FILE`"
	exchangeKey = "the `FILE` of a credential of the exchange, or of its root key"
)

const includeDenialsFlag = "include-denials"

func addNetworkFlag(command *cobra.Command) *string {
	path := command.Flags().String("network", "", "the network `FILE` (genesis)")
	requireFlags(command, "network")
	return path
}

func addMarketFlag(command *cobra.Command, market *string) {
	command.Flags().StringVar(market, "market", "", "the `NAME` or ID of the market (default: the default market)")
}

// addChainFlags adds --network and --market to an offline command, and returns the function that loads them.
// The expected market always comes from the caller: a file that named its own could be one of several alternatives.
func addChainFlags(command *cobra.Command) (loadChain func() (*network.Chain, error)) {
	var market string
	networkPath := addNetworkFlag(command)
	addMarketFlag(command, &market)
	return func() (*network.Chain, error) {
		genesis, err := network.LoadGenesis(*networkPath)
		if err != nil {
			return nil, err
		}
		return network.NewChain(genesis).SelectMarket(market), nil
	}
}

// attachSession adds the common flags to command and makes it call run with a connected client.
func attachSession(command *cobra.Command, flags sessionFlags, run func(s *session, arguments []string) error) *cobra.Command {
	var keyPath, openersPath, rosterPath, auctionName string
	var options client.Options
	var timeout time.Duration
	networkPath := addNetworkFlag(command)
	command.Flags().StringVar(&rosterPath, "rosters", "",
		"start from the nodes in this `FILE` of \"committee export\", if those of the network file are gone")
	if !flags.spansMarkets {
		addMarketFlag(command, &options.Market)
	}
	if flags.key != "" {
		command.Flags().StringVar(&keyPath, "key", "", flags.key)
		requireFlags(command, "key")
	}
	if flags.sendsBids {
		command.Flags().DurationVar(&options.SendMargin, "send-margin", client.DefaultSendMargin,
			"send no bid this close to its trigger time, so that a delayed one does not arrive after its key")
	}
	if flags.takesAuction {
		command.Flags().StringVar(&auctionName, "auction", "", "the `NAME` of the auction that the bids are for, instead of a round")
	}
	if flags.pinnable {
		command.Flags().StringVar(&options.ReleaseURL, "node", "", "read releases only from the keyper or gateway at `URL`")
	}
	if flags.readsBids && flags.key == exchangeKey {
		command.Flags().StringVar(&openersPath, "openers", "", "also use the openers that this JSON `FILE` lists")
	}
	if flags.readsBids && flags.key == exchangeKey && !flags.archivesRounds {
		command.Flags().Bool("trust-gateway-keys", false, "deprecated and without effect: the gateways always help, and their results are verified")
	}
	if flags.archivesRounds {
		options.AcceptIncomplete, options.IncludeDenials = true, true
	} else if flags.readsBids {
		command.Flags().BoolVar(&options.AcceptIncomplete, "accept-incomplete", false,
			"also read rounds that may lack acknowledged bids after a recovery of the gateways")
	}
	if flags.printsRounds {
		command.Flags().BoolVar(&options.AcceptUnwitnessed, "accept-unwitnessed", false,
			"also read rounds whose close no keyper has confirmed, which a restore of the gateways and the registry can change without a mark")
	}
	if flags.savesEvidence {
		command.Flags().BoolVar(&options.IncludeDenials, includeDenialsFlag, false,
			"let the evidence prove that a round is unanchored; verifiers from before denials refuse such evidence")
	}
	switch flags.timeout {
	case noTimeout:
	case 0:
		command.Flags().DurationVar(&timeout, "timeout", 0, "fail after this time (default: 1m after the round is due)")
	default:
		command.Flags().DurationVar(&timeout, "timeout", flags.timeout, "fail after this time")
	}
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if given, _ := command.Flags().GetDuration("timeout"); command.Flags().Changed("timeout") && given <= 0 {
			return fmt.Errorf("--timeout is %s, expected a positive duration", given)
		}
		if options.SendMargin < 0 {
			return fmt.Errorf("--send-margin is %s, expected at least 0", options.SendMargin)
		} else if flags.sendsBids {
			options.SendMargin = cmp.Or(options.SendMargin, client.NoSendMargin)
		}
		s := &session{command: command, ctx: command.Context(), timeout: timeout}
		s.startedAt = time.Now()
		if s.genesis, err = network.LoadGenesis(*networkPath); err != nil {
			return err
		}
		if rosterPath != "" {
			chain, err := descriptor.ExtendChainFromFile(network.NewChain(s.genesis), rosterPath)
			if err != nil {
				return err
			}
			options.RosterChanges = chain.GetChangesAfter(0)
		}
		if flags.key == exchangeKey {
			s.credential, err = client.LoadCredential(keyPath)
		} else if flags.key != "" {
			s.key, err = loadSigningKey(keyPath)
		}
		if err != nil {
			return err
		}
		if command.Flags().Changed("openers") {
			if options.Openers, err = client.LoadOpeners(openersPath); err != nil {
				return err
			}
		}
		if flags.readsBids && flags.key == exchangeKey {
			client.ReserveCores()
		}
		if flags.readsBids && os.Getenv("GOGC") == "" {
			defer debug.SetGCPercent(debug.SetGCPercent(openingGarbagePercent))
			defer runtime.KeepAlive(make([]byte, heapBallastSize))
		}
		if flags.beforeConnect != nil {
			if err := flags.beforeConnect(s); err != nil {
				return err
			}
		}
		follows, _ := command.Flags().GetBool("follow") // It is false for a command without that flag.
		outlastsOutages := flags.outlastsOutages || follows
		if err := s.connectClient(options, outlastsOutages); err != nil {
			if outlastsOutages {
				return ignoreInterrupt(command, err)
			}
			if flags.concernsEarlierBid && !errors.Is(err, network.ErrUnknownMarket) {
				return unknownOutcomeError{fmt.Errorf("an earlier call may have stored the bid: %w", err)}
			}
			return err
		}
		defer s.client.Close()
		if timeout > 0 {
			var cancel context.CancelFunc
			s.ctx, cancel = withTimeout(s.ctx, timeout)
			defer cancel()
		}
		if command.Flags().Changed("auction") {
			if s.auction, err = s.fetchAuction(auctionName); flags.concernsEarlierBid && err != nil && !errors.Is(err, client.ErrUnknownAuction) {
				return unknownOutcomeError{fmt.Errorf("an earlier call may have stored the bid: %w", err)}
			} else if err != nil {
				return err
			}
		}
		return run(s, arguments)
	}
	return command
}

func (s *session) connectClient(options client.Options, outlastsOutages bool) error {
	connect := func(ctx context.Context) (err error) {
		s.client, err = client.Connect(ctx, s.genesis, options)
		return err
	}
	if outlastsOutages {
		return s.waitForNetwork(connect)
	}
	ctx, cancel := withTimeout(s.ctx, cmp.Or(s.timeout, defaultTimeout))
	defer cancel()
	return connect(ctx)
}

func withTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, timeout, fmt.Errorf("timeout after %s", timeout.Round(time.Millisecond)))
}

// getWaitLimit returns how long to wait for round without --timeout.
func (s *session) getWaitLimit(round network.Round) time.Duration {
	s.clockQuery.Do(func() {
		ctx, cancel := withTimeout(s.ctx, clockQueryTimeout)
		defer cancel()
		// Without an answer, the local clock counts as correct.
		if progress, err := s.client.GetProgress(ctx); err == nil {
			s.clockLead = max(time.Since(s.genesis.GetTriggerTime(progress.CutoffRound+1)), 0)
		}
	})
	return dueTimeout + max(time.Until(s.genesis.GetTriggerTime(round).Add(s.clockLead)), 0)
}

// waitForRound returns the context in which to wait for round.
func (s *session) waitForRound(round network.Round) (context.Context, context.CancelFunc) {
	s.announceWait(round)
	if s.timeout > 0 {
		return context.WithCancel(s.ctx)
	}
	return withTimeout(s.ctx, s.getWaitLimit(round))
}

func (s *session) announceWait(round network.Round) {
	if due := s.genesis.GetTriggerTime(round); time.Until(due) > defaultTimeout {
		printNote(s.command, "waiting for round %d, which is due at %s", round, formatTime(due))
	}
}
