package cli

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/client/evidence"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// These bound the rounds that wait in memory beside their exports: 32 of them hold at most 530 MB of bids and payloads.
const (
	maxSmallRoundBids = 500
	// A round that is late by backlogAge may have more bids, up to maxBacklogRoundBytes.
	backlogAge           = time.Second
	maxBacklogRoundBytes = 16 << 20
	// A sealed bid is padded to at most twice its payload, and its other fields and its result take at most openedBidOverhead.
	openedBidOverhead = 1 << 10
)

// delivery decides when the cursor passes a round.
type delivery interface {
	// startRound precedes the round's first byte.
	startRound(round network.Round, isLast bool)
	// finishRound follows the round's last byte and its export.
	finishRound(ctx context.Context, round network.Round, isLast bool) error
}

// roundStream is one run of "round stream".
type roundStream struct {
	*session
	from, cursorPath, exportPath string
	adminAddress, consumerName   string
	isEarly, isAcknowledged      bool
	isReaderFinal                bool
	recomputeRound               func(*session, *client.OpenedRound) error
	isLast                       func() bool

	selector roundSelector
	cursor   cursor
	// lease replaces cursor with --consumer.
	lease    *client.ConsumerLease
	delivery delivery
	// exports is nil without --export-dir.
	exports *evidence.Directory
}

func newRoundStreamCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "stream", Short: "Print every opened round in order, resuming from a cursor", Args: cobra.NoArgs,
		Long: "Prints each round with its bids, also empty rounds, and waits through any outage. The cursor is saved after a round\n" +
			"is printed and, if the output is a file, synced. A crash or power loss repeats at most one round and skips none.\n" +
			"A cursor or consumer into a pipe or socket needs --acknowledge, or --reader-is-final if no tee, jq or ssh passes the rounds on.\n" +
			"With the latter, the cursor passes a round once the reader has read the next one, so a restart repeats up to two.\n" +
			"With --consumer the gateways keep the position, and every round from it on. A second stream with that name is a standby.\n" +
			"When the credential expires or is revoked, the stream continues with the one that the --key file then holds.",
	}
	r, flags := &roundStream{recomputeRound: addRecomputeFlag(command), isLast: addCountFlag(command)}, command.Flags()
	flags.StringVar(&r.from, "from", "latest", "the first `ROUND` unless the cursor file has one: N, +N, latest or a time")
	flags.StringVar(&r.cursorPath, "cursor", "", "resume from and update this `FILE`, which one stream at a time can use")
	flags.StringVar(&r.consumerName, "consumer", "", "resume from and update the position of the consumer `NAME`, once no other stream holds it")
	command.MarkFlagsMutuallyExclusive("consumer", "cursor")
	command.MarkFlagsMutuallyExclusive("consumer", "from")
	flags.BoolVar(&r.isAcknowledged, "acknowledge", false, "move the cursor past a round only once the standard input has a line with its number, or a later one")
	flags.BoolVar(&r.isReaderFinal, "reader-is-final", false,
		"state that the one process that reads the output's pipe or Unix socket finishes each round before it reads on")
	flags.BoolVar(&r.isEarly, "early", false, "print a round's bids ahead of the keypers' signature, which follows on its own line")
	flags.StringVar(&r.adminAddress, "admin-listen", "", "serve /metrics, which count each worker's wrong results, at this `HOST:PORT`")
	flags.StringVar(&r.exportPath, "export-dir", "",
		"also export each round below `DIRECTORY`, 10,000 per subdirectory: round 12345 to 0000010000/round-12345.jsonl")
	attachSession(command, sessionFlags{key: exchangeKey, timeout: noTimeout, readsBids: true, printsRounds: true, savesEvidence: true, outlastsOutages: true, beforeConnect: r.openCursor},
		func(*session, []string) error { return r.run() })
	runSession := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		defer r.cursor.close()
		return ignoreInterrupt(command, runSession(command, arguments))
	}
	return command
}

// openCursor needs no network, so that a stream that is killed while it waits for one resumes from its first start.
func (r *roundStream) openCursor(s *session) (err error) {
	r.session = s
	if r.selector, err = parseRoundSelector(r.from); err != nil {
		return err
	}
	if r.command.Flags().Changed("consumer") {
		if err := network.CheckConsumerName(r.consumerName); err != nil {
			return err
		}
	}
	if r.isAcknowledged && !r.savesPosition() {
		return errors.New("--acknowledge needs --cursor or --consumer")
	} else if !r.isAcknowledged && r.savesPosition() {
		if err := checkObservable(r.command.OutOrStdout(), r.isReaderFinal); err != nil {
			return err
		}
	}
	if err := r.cursor.open(r.ctx, r.cursorPath, r.genesis); err != nil || !r.selector.dependsOnNow() {
		return err
	}
	return r.cursor.saveStart(r.genesis, time.Now())
}

// saveFirstRound returns the round at which this run starts.
func (r *roundStream) saveFirstRound() (first network.Round, err error) {
	if first = r.cursor.saved.NextRound; first == 0 {
		if first, err = r.resolveStart(r.selector, r.cursor.saved.StartedAt); err != nil {
			return 0, err
		}
	}
	// A round that does not exist must not be saved.
	err = r.waitForNetwork(func(ctx context.Context) error {
		_, err := r.client.GetScheduleEntry(ctx, first)
		return err
	})
	if isBeforeSchedule(err) || r.ctx.Err() != nil {
		return 0, errors.Join(err, r.ctx.Err())
	}
	return first, r.saveCursor(first)
}

func (r *roundStream) savesPosition() bool { return r.cursorPath != "" || r.consumerName != "" }

func (r *roundStream) saveCursor(next network.Round) error {
	if r.lease != nil {
		r.lease.Advance(next)
		return nil
	}
	return r.cursor.saveRound(r.client.GetChain(), next)
}

func (r *roundStream) run() error {
	if err := r.cursor.checkMarket(r.client.GetChain()); err != nil {
		return err
	}
	service, err := r.connectService()
	if err == nil && r.exportPath != "" {
		r.exports, err = evidence.OpenDirectory(r.ctx, r.client, r.exportPath, func(message string) { printNote(r.command, "warning: %s", message) })
	}
	if err != nil {
		return err
	}
	if err := r.streamRounds(service); err != nil || r.exports == nil {
		return err
	}
	defer time.AfterFunc(defaultTimeout, func() { printNote(r.command, "waiting for the proofs of the last rounds, to export them") }).Stop()
	return r.exports.Flush(r.command.Context())
}

// streamRounds finds the first round, which a standby knows only once it has taken over.
func (r *roundStream) streamRounds(service *serviceExchange) error {
	if r.consumerName == "" {
		first, err := r.saveFirstRound()
		if err != nil {
			return err
		}
		return r.streamFrom(service, first)
	}
	return r.holdConsumer(service, r.consumerName, client.LeaseDuration, func(leaseContext context.Context, lease *client.ConsumerLease) error {
		ctx, cancel := context.WithCancel(r.ctx)
		defer cancel()
		defer context.AfterFunc(leaseContext, cancel)()
		r.ctx, r.lease = ctx, lease
		return r.streamFrom(service, lease.GetNextRound())
	})
}

// streamFrom runs deliverRounds beside its background tasks, and ends with the first of them that fails.
func (r *roundStream) streamFrom(service *serviceExchange, first network.Round) error {
	if err := endTornLine(r.command.OutOrStdout()); err != nil {
		return err
	}
	r.announceWait(first)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	var fail context.CancelCauseFunc
	r.ctx, fail = context.WithCancelCause(r.ctx)
	defer fail(nil)
	if r.adminAddress != "" {
		listener, err := net.Listen("tcp", r.adminAddress)
		if err != nil {
			return fmt.Errorf("--admin-listen: %w", err)
		}
		printNote(r.command, "metrics are at http://%s/metrics", listener.Addr())
		registry := prometheus.NewRegistry()
		registry.MustRegister(newWorkerCollector(service))
		tasks.Go(func() { fail(node.ServeAdmin(r.ctx, listener, registry, slog.Default())) })
	}
	switch {
	case r.isAcknowledged:
		received := newAcknowledgements(first, r.saveCursor)
		r.delivery = received
		tasks.Go(func() {
			if err := received.readLines(newCancellableReader(r.ctx, r.command.InOrStdin())); err != nil {
				fail(err)
			}
		})
	case r.savesPosition():
		r.delivery = observedOutput{r.command.OutOrStdout(), r.saveCursor}
	default:
		r.delivery = observedOutput{saveCursor: r.saveCursor}
	}
	if r.exports != nil {
		tasks.Go(func() { fail(r.exports.Run(r.ctx)) })
	}
	if err := r.deliverRounds(service, first); err != nil {
		fail(err)
		return context.Cause(r.ctx)
	}
	return nil
}

// queuedRound is an opened round that waits for its turn in the output.
type queuedRound struct {
	opened *client.EarlyRound
	isLast bool
	// saveExport starts the export unless it is under way, and returns its result.
	saveExport func() error
	// isDelivered is closed once the cursor may pass the round.
	isDelivered chan struct{}
}

// deliverRounds prints and passes one round at a time, so that a crash repeats at most one. Only the exports overlap.
func (r *roundStream) deliverRounds(service *serviceExchange, first network.Round) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	queue := make(chan queuedRound, evidence.MaxConcurrentExports)
	var openError error
	tasks.Go(func() {
		defer close(queue)
		openError = r.queueRounds(ctx, service.openRounds(ctx, first), queue, &tasks)
	})
	for queued := range queue {
		if err := r.deliverRound(queued); err != nil {
			return err
		}
		close(queued.isDelivered)
	}
	return openError
}

// queueRounds starts the exports of small rounds, and of most in a backlog, ahead of their turn, because each mostly waits for its proof and its syncs.
// Any other round is delivered before the next one is taken, and is printed before its export competes for the cores.
func (r *roundStream) queueRounds(ctx context.Context, rounds iter.Seq2[*client.EarlyRound, error], queue chan<- queuedRound, tasks *sync.WaitGroup) error {
	for opened, err := range rounds {
		if err = errors.Join(err, ctx.Err()); err == nil {
			err = r.recomputeRound(r.session, &opened.OpenedRound)
		}
		if err != nil {
			return err
		}
		queued := queuedRound{opened: opened, isLast: r.isLast(), isDelivered: make(chan struct{}), saveExport: sync.OnceValue(func() error {
			if r.exports == nil {
				return nil
			}
			return r.exports.Add(ctx, &opened.OpenedRound)
		})}
		select {
		case queue <- queued:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if r.exports != nil && mayExportAhead(opened.Bids, time.Since(r.genesis.GetTriggerTime(opened.Release.Round))) {
			tasks.Go(func() { _ = queued.saveExport() }) // deliverRound gets the error.
		} else {
			select {
			case <-queued.isDelivered:
			case <-ctx.Done():
			}
		}
		if queued.isLast {
			break
		}
	}
	return nil
}

// mayExportAhead takes the time since the trigger of the round that has bids.
func mayExportAhead(bids []client.OpenedBid, age time.Duration) bool {
	if len(bids) <= maxSmallRoundBids || age < backlogAge {
		return len(bids) <= maxSmallRoundBids
	}
	byteCount := 0
	for index := range bids {
		// The size of an invalid bid is not known.
		if byteCount += openedBidOverhead + 2*len(bids[index].Payload); bids[index].Invalid {
			byteCount += bid.MaxPayloadSize
		}
	}
	return byteCount <= maxBacklogRoundBytes
}

func (r *roundStream) deliverRound(queued queuedRound) error {
	err := r.ctx.Err()
	if err == nil && r.lease != nil {
		err = r.lease.WaitValid(r.ctx)
	}
	if err != nil {
		return err
	}
	round := queued.opened.Release.Round
	r.delivery.startRound(round, queued.isLast)
	if err := r.printOpenedRound(queued.opened, r.isEarly); err != nil {
		return err
	}
	if err := queued.saveExport(); err != nil {
		return err
	}
	return r.delivery.finishRound(r.ctx, round, queued.isLast)
}

func isBeforeSchedule(err error) bool {
	refusal, refused := errors.AsType[*client.RefusalError](err)
	return refused && refusal.LastScheduledRound == 0
}

// openedRoundOutput is a line of "round stream --json" without its last field, the list "bids".
type openedRoundOutput struct {
	releaseOutput
	// Signature replaces that of the release, so that --early can omit it.
	Signature       network.G2         `json:"signature,omitzero"`
	BidRoot         network.Hash       `json:"bid_root"`
	Anchored        bool               `json:"anchored"`
	AnchorStatus    proof.AnchorStatus `json:"anchor_status"`
	MayBeIncomplete bool               `json:"may_be_incomplete,omitzero"`
	IsUnwitnessed   bool               `json:"is_unwitnessed,omitzero"`
}

// printOpenedRound prints the round with its signature or, if isEarly is set, first the round and then its release.
func (s *session) printOpenedRound(early *client.EarlyRound, isEarly bool) (err error) {
	opened := early.OpenedRound
	if isEarly {
		if err := s.printRoundWithBids(&opened); err != nil {
			return err
		}
	}
	if opened.Release, err = early.WaitRelease(s.ctx); err != nil {
		return err
	}
	if isEarly {
		return s.printReceivedRelease(opened.Release)
	}
	return s.printRoundWithBids(&opened)
}

func (s *session) printRoundWithBids(opened *client.OpenedRound) error {
	header := openedRoundOutput{
		releaseOutput: s.describeRelease(opened.Release), Signature: opened.Release.Signature,
		BidRoot: opened.Root.Root, Anchored: opened.Anchor != nil, AnchorStatus: opened.AnchorStatus, MayBeIncomplete: opened.Root.MayBeIncomplete,
		IsUnwitnessed: opened.Root.IsUnwitnessed,
	}
	header.ReceivedAt = time.Now().UTC()
	warnIfIncomplete(s.command, opened.Root)
	// A bufio.Writer keeps its first error for Flush.
	output := bufio.NewWriterSize(s.command.OutOrStdout(), outputBufferSize)
	if !isJSON(s.command) {
		anchoring := describeAnchor(header.AnchorStatus)
		fmt.Fprintf(output, "round %d  due %s  %d bids  %s\n", header.Round, formatTime(header.TriggerTime), len(opened.Bids), anchoring)
		printBids(s.command, output, opened.Bids, "  ", "\n", "")
		return output.Flush()
	}
	encoded, err := json.Marshal(header)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, `%s,"bids":[`, bytes.TrimSuffix(encoded, []byte("}")))
	printBids(s.command, output, opened.Bids, "", "", ",")
	fmt.Fprintln(output, "]}")
	return output.Flush()
}
