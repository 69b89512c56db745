package nodesim

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// maxAuctionCount is that of one seed. A seed without auctions shows that rounds need none.
	maxAuctionCount    = 3
	lastAuctionOffset  = 30 * time.Second
	auctionCallTimeout = 8 * time.Second
	auctionViewDelay   = 1500 * time.Millisecond
	// attestationTimeout is how long after the healing and the opening every keyper has to attest.
	attestationTimeout = 30 * time.Second
)

// commandRefusals are the errors after which a command has changed nothing.
var commandRefusals = []error{client.ErrTooLate, client.ErrAgainstTerms, client.ErrAuctionConflict, client.ErrUnknownAuction}

// auctionRun plays the exchange, a trader and the observers of one auction.
type auctionRun struct {
	*simulation
	gateways   *group
	random     *rand.Rand
	connection *client.Client
	exchange   *client.Exchange
	record     *checker.Auction
}

// runAuctions starts the seed's auctions, which are judged once all have ended.
func (s *simulation) runAuctions(random *rand.Rand) {
	var runs sync.WaitGroup
	var started []*auctionRun
	for index := range random.IntN(maxAuctionCount + 1) {
		run := &auctionRun{
			simulation: s, gateways: drawElement(random, s.cluster.markets...), random: rand.New(rand.NewPCG(random.Uint64(), 0)),
			record: &checker.Auction{Name: fmt.Sprint("auction-", index)},
		}
		run.gateways.auctions, started = append(run.gateways.auctions, run.record), append(started, run)
		runs.Go(func() {
			time.Sleep(time.Duration(run.random.Int64N(int64(lastAuctionOffset))))
			s.requireProgress(s.useMarket(run.gateways, run.play))
		})
	}
	s.finalChecks = append(s.finalChecks, func() (err error) {
		runs.Wait()
		for _, run := range started {
			err = errors.Join(err, run.recordFinalKey())
		}
		return err
	})
}

// checkAuctions completes the histories again, because an auction can outlast the load.
func (s *simulation) checkAuctions(histories []*checker.History) {
	for _, history := range histories {
		s.completeHistory(history)
	}
	defaultMarket := histories[slices.IndexFunc(histories, func(history *checker.History) bool { return history.Market == "" })]
	for _, history := range histories {
		s.violations = append(s.violations, checker.CheckAuctions(history, defaultMarket, s.cluster.findMarket(history.Market).auctions)...)
	}
}

func (r *auctionRun) drawRoundAfter(round network.Round, minimum, maximum time.Duration) network.Round {
	return r.cluster.genesis.GetDueRound(r.cluster.genesis.GetTriggerTime(round).Add(drawDuration(r.random, minimum, maximum))) + 1
}

func (r *auctionRun) play(ctx context.Context, connection *client.Client, exchange *client.Exchange) error {
	r.connection, r.exchange = connection, exchange
	now := r.cluster.genesis.GetDueRound(time.Now())
	options := client.AuctionOptions{ClosingRound: r.drawRoundAfter(now, 4*time.Second, 20*time.Second), IsCancellable: r.random.IntN(4) > 0}
	options.OpeningRound = max(options.ClosingRound, r.drawRoundAfter(now, 14*time.Second, 25*time.Second))
	options.LatestRound = r.drawRoundAfter(options.OpeningRound, 10*time.Second, 20*time.Second)
	// With the default terms, an auction is locked before its close.
	if r.random.IntN(3) == 0 {
		options.ClosingRound, options.LatestRound = options.OpeningRound, r.drawRoundAfter(options.OpeningRound, time.Second, 3*time.Second)
	}
	var watchers sync.WaitGroup
	defer watchers.Wait()
	watchContext, stopWatchers := context.WithCancel(ctx)
	defer stopWatchers()
	watchers.Go(func() { r.watchGateways(watchContext) })

	created := r.sendCommand(ctx, "create", 1, func(ctx context.Context) (*client.Auction, error) {
		return exchange.CreateAuction(ctx, r.record.Name, options)
	})
	if created == nil {
		// An attempt with an unknown outcome may have created it.
		if err := retryUntilDone(ctx, func() (err error) {
			if created, err = connection.GetAuction(ctx, r.record.Name); errors.Is(err, client.ErrUnknownAuction) {
				return nil
			}
			return err
		}); created == nil {
			return err
		}
	}
	r.record.PublicKey, r.record.EarliestRound, r.record.LatestRound = created.PublicKey, created.Terms.EarliestRound, created.Terms.LatestRound
	r.record.BeforeClose, r.record.AfterClose = encodePermissions(created.Terms.BeforeClose), encodePermissions(created.Terms.AfterClose)
	watchers.Go(func() { r.submitBids(watchContext, created) })
	r.changeAuction(ctx, created)
	return r.finishAuction(ctx, created)
}

func encodePermissions(permissions proof.AuctionPermissions) (encoded uint8) {
	for bit, isSet := range []bool{permissions.Postpone, permissions.Halt, permissions.Cancel} {
		if isSet {
			encoded |= 1 << bit
		}
	}
	return encoded
}

// sendCommand repeats a command until it is acknowledged or refused. It returns nil unless it is acknowledged.
func (r *auctionRun) sendCommand(ctx context.Context, action string, version uint64, send func(context.Context) (*client.Auction, error)) (changed *client.Auction) {
	// After a short timeout, the repetition meets the first attempt before that holds.
	timeout := drawElement(r.random, auctionCallTimeout, drawDuration(r.random, time.Millisecond, time.Second))
	_ = retryUntilDone(ctx, func() (err error) { // finishAuction reports a network that makes no progress.
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		timeout = auctionCallTimeout
		change := checker.AuctionChange{Version: version, IsHalt: action == "halt", SentAt: checker.Now()}
		changed, err = send(ctx)
		r.printEvent("exchange: %s of %s returns %.150q", action, r.record.Name, fmt.Sprint(err))
		switch change.AnsweredAt = checker.Now(); {
		case err == nil:
			if change.Outcome = checker.OutcomeAcknowledged; changed.Status != proof.AuctionCancelled {
				change.OpeningRound = changed.OpeningRound
			}
		case slices.ContainsFunc(commandRefusals, func(refusal error) bool { return errors.Is(err, refusal) }):
			change.Outcome, err = checker.OutcomeRefused, nil
		}
		r.record.Changes = append(r.record.Changes, change)
		return err
	})
	return changed
}

// changeAuction makes random changes until one is refused. Some are sent around the change deadline.
func (r *auctionRun) changeAuction(ctx context.Context, current *client.Auction) {
	name := r.record.Name
	for remaining := 1 + r.random.IntN(3); remaining > 0 && current != nil && current.IsPending(); remaining-- {
		untilDeadline := time.Until(r.cluster.genesis.GetTriggerTime(current.ChangeDeadline))
		time.Sleep(drawElement(r.random, 0, drawDuration(r.random, time.Second, 8*time.Second), untilDeadline+drawDuration(r.random, 100*time.Millisecond, 3*time.Second)-2*time.Second))
		// A halted auction's opening round is its latest.
		opening := min(r.drawRoundAfter(current.OpeningRound, time.Second, 8*time.Second), current.Terms.LatestRound)
		closing := drawElement(r.random, current.GetClosingRound(), min(r.drawRoundAfter(current.GetClosingRound(), time.Second, 8*time.Second), opening))
		action := drawElement(r.random, "postpone", "postpone", "halt", "cancel", "cancel")
		if current.Status == proof.AuctionHalted && action != "cancel" {
			action = "resume"
		}
		// At the latest round a postponement can repeat the last one. The SDK then returns the auction without a new version.
		if last := current.Changes[len(current.Changes)-1]; last.Action == action && last.ClosingRound == closing && last.OpeningRound == opening {
			continue
		}
		current = r.sendCommand(ctx, action, current.Version+1, func(ctx context.Context) (*client.Auction, error) {
			switch action {
			case "postpone":
				return r.exchange.PostponeAuction(ctx, name, closing, opening)
			case "resume":
				return r.exchange.ResumeAuction(ctx, name, closing, opening)
			case "halt":
				return r.exchange.HaltAuction(ctx, name)
			}
			return r.exchange.CancelAuction(ctx, name)
		})
	}
}

// submitBids repeats the enrolment after a refusal, since a recovery may lose it.
func (r *auctionRun) submitBids(ctx context.Context, target *client.Auction) {
	_, trader, _ := ed25519.GenerateKey(nil) // It never fails.
	closingRound := target.GetClosingRound()
	for isEnrolled := false; wakeup.Sleep(ctx, rand.N(2*time.Second)); {
		isEnrolled = isEnrolled || r.exchange.EnrollTraders(ctx, client.Trader{Identity: network.GetIdentity(trader)}) == nil
		payload := fmt.Append(nil, r.record.Name, len(r.record.Bids))
		// The SDK refuses a halted or cancelled auction itself, but the gateways must do so too.
		if found, err := target.FindClosingRound(ctx); err == nil {
			closingRound = found
		}
		sealed, err := target.SealToRound(ctx, trader, closingRound, payload)
		if err != nil {
			continue
		}
		index := len(r.record.Bids)
		r.record.Bids = append(r.record.Bids, checker.Bid{
			Trader: sealed.Trader, ID: sealed.ID, Round: sealed.Round, PayloadHash: sha256.Sum256(payload), SentAt: checker.Now(),
		})
		submitContext, cancel := context.WithTimeout(ctx, auctionCallTimeout)
		_, err = r.connection.Submit(submitContext, sealed)
		r.record.Bids[index].AnsweredAt = checker.Now()
		if cancel(); err == nil {
			r.record.Bids[index].Outcome = checker.OutcomeAcknowledged
		} else if !errors.As(err, new(*client.UnknownOutcomeError)) {
			r.record.Bids[index].Outcome, isEnrolled = checker.OutcomeRefused, !errors.Is(err, client.ErrNotEnrolled)
		}
	}
}

// watchGateways asks every gateway directly, so that no failover hides a wrong answer.
func (r *auctionRun) watchGateways(ctx context.Context) {
	direct := &http.Client{Transport: &http.Transport{DialContext: r.cluster.clientHost.DialContext}}
	var calls sync.WaitGroup
	defer calls.Wait()
	for wakeup.Sleep(ctx, rand.N(2*auctionViewDelay)) {
		for _, gateway := range r.gateways.listMembers() {
			calls.Go(func() { r.recordView(ctx, direct, gateway) })
		}
	}
}

func (r *auctionRun) recordView(ctx context.Context, direct *http.Client, gateway *machine) {
	ctx, cancel := context.WithTimeout(ctx, auctionCallTimeout)
	defer cancel()
	view := checker.AuctionView{Node: gateway.Name, SentAt: checker.Now()}
	response, err := tuvalov1connect.NewAuctionServiceClient(direct, gateway.URL).GetAuction(ctx, connect.NewRequest(&tuvalov1.GetAuctionRequest{Name: r.record.Name}))
	if view.AnsweredAt = checker.Now(); err != nil {
		if connect.CodeOf(err) == connect.CodeNotFound {
			r.record.Views = append(r.record.Views, view)
		}
		return
	}
	summary := response.Msg.GetAuction()
	view.Version, view.OpeningRound = summary.GetVersion(), network.Round(summary.GetOpeningRound())
	view.Status = strings.ToLower(strings.TrimPrefix(summary.GetStatus().String(), "AUCTION_STATUS_"))
	r.record.Views = append(r.record.Views, view)
}

// finishAuction waits for the cancellation or the opening, and verifies its evidence.
func (r *auctionRun) finishAuction(ctx context.Context, created *client.Auction) error {
	var ended *client.Auction
	if err := retryUntilDone(ctx, func() (err error) {
		for ended = created; err == nil && ended.IsPending(); {
			ended, err = ended.WaitChange(ctx)
		}
		return err
	}); err != nil {
		return fmt.Errorf("wait for the end of %s: %w", r.record.Name, err)
	}
	r.printEvent("%s is %s, with the closing rounds %v and the opening round %d", r.record.Name, ended.Status, ended.ClosingRounds, ended.OpeningRound)
	r.record.Views = append(r.record.Views, checker.AuctionView{
		Node: "the SDK", SentAt: checker.Now(), AnsweredAt: checker.Now(), Version: ended.Version, Status: string(ended.Status), OpeningRound: ended.OpeningRound,
	})
	if ended.Status == proof.AuctionLocked {
		var tasks errgroup.Group
		tasks.Go(func() error { return retryUntilDone(ctx, func() error { return r.recordKey(ctx, ended) }) })
		tasks.Go(func() error { return r.openAuction(ctx) })
		return tasks.Wait()
	}
	saved, err := json.Marshal(ended)
	if err == nil {
		err = proof.VerifyEvidence(ctx, r.connection.GetChain().Rewind(), bytes.NewReader(saved), func(proof.Finding) error { return nil })
	}
	if err != nil {
		r.record.EvidenceError = err.Error()
	}
	// The watchers would see a lock that follows all the same.
	wakeup.Sleep(ctx, time.Until(r.cluster.genesis.GetTriggerTime(ended.OpeningRound)))
	return nil
}

func (r *auctionRun) recordKey(ctx context.Context, locked *client.Auction) error {
	proven, err := locked.WaitProof(ctx)
	if err != nil {
		return fmt.Errorf("wait for the proof of %s: %w", r.record.Name, err)
	}
	committee, err := r.connection.GetChain().GetRoster(proven.Proof.Sharing.Record.RosterVersion)
	if err != nil {
		return err
	}
	r.record.Keys = append(r.record.Keys, checker.AuctionKey{
		Node: "the SDK", ReceivedAt: checker.Now(), Release: proven.Proof.Release, Attestations: proven.Proof.Attestations, Threshold: committee.Threshold,
		Keypers: convert.Map(committee.Keypers, func(keyper network.Member) network.Identity { return keyper.Identity }),
	})
	return nil
}

// recordFinalKey asks each gateway in turn for all attestations, until one has every keyper's.
func (r *auctionRun) recordFinalKey() (err error) {
	if len(r.record.Keys) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), attestationTimeout)
	defer cancel()
	direct, final := &http.Client{Transport: &http.Transport{DialContext: r.cluster.clientHost.DialContext}}, r.record.Keys[0]
	request := &tuvalov1.GetAuctionProofRequest{LockNumber: uint64(final.Release.Round)}
	for !final.IsFinal || len(final.Attestations) < len(final.Keypers) {
		if !wakeup.Sleep(ctx, pollInterval) {
			break
		}
		gateway := drawElement(r.random, r.gateways.rosters[len(r.gateways.rosters)-1]...)
		var response *connect.Response[tuvalov1.GetAuctionProofResponse]
		if response, err = tuvalov1connect.NewAuctionProofServiceClient(direct, gateway.URL).GetAuctionProof(ctx, connect.NewRequest(request)); err == nil {
			read := new(convert.Reader).ReadProof(response.Msg.GetProof())
			final.Node, final.ReceivedAt, final.IsFinal = gateway.Name, checker.Now(), true
			final.Attestations = slices.Concat(read.Attestations, read.LaterAttestations)
		}
	}
	if !final.IsFinal {
		return fmt.Errorf("get the final proof of %s: %w", r.record.Name, err)
	}
	r.record.Keys = append(r.record.Keys, final)
	return nil
}

func (r *auctionRun) openAuction(ctx context.Context) error {
	var opened *client.OpenedAuction
	var openedAt checker.Instant
	var exported bytes.Buffer
	if err := retryUntilDone(ctx, func() (err error) {
		if opened, err = r.exchange.OpenAuction(ctx, r.record.Name); err == nil {
			openedAt = cmp.Or(openedAt, checker.Now())
			exported.Reset()
			err = r.connection.ExportAuction(ctx, &exported, opened)
		}
		return err
	}); err != nil {
		return fmt.Errorf("open and export %s: %w", r.record.Name, err)
	}
	opening := &checker.AuctionOpening{ReceivedAt: openedAt, Bids: convert.Map(opened.ListBids(), func(bid client.OpenedBid) checker.OpenedBid {
		return checker.OpenedBid{Trader: bid.Trader, ID: bid.ID, Hash: bid.Hash, PayloadHash: sha256.Sum256(bid.Payload), Invalid: bid.Invalid}
	})}
	for _, set := range opened.Sets {
		if set.Root.MayBeIncomplete {
			opening.MarkedRounds = append(opening.MarkedRounds, set.Root.Round)
		}
	}
	r.record.Opening = opening
	r.printEvent("%s has opened with %d bids, and the marked closing rounds %v", r.record.Name, len(opening.Bids), opening.MarkedRounds)
	if _, err := proof.AuditAuction(ctx, r.connection.GetChain().Rewind(), &exported, func(proof.AuditedBid) error { return nil }); err != nil {
		r.record.EvidenceError = err.Error()
	}
	return nil
}
