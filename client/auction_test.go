package client_test

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/client/session"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction/auctiontest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/proxyerror"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// mockAuctions serves an auction log at every node of a mockNetwork. Its BidService is that of a gateway without auctions.
type mockAuctions struct {
	tuvalov1connect.UnimplementedAuctionServiceHandler
	tuvalov1connect.UnimplementedBidServiceHandler
	*mockNetwork

	mutex sync.Mutex
	log   *auctiontest.Log
	// wrongAnswers replace the next answers. A command that gets one is not recorded.
	wrongAnswers [][][]byte
	// lookupCount counts the calls of LookupBid, of which the first is answered about the rounds.
	lookupCount int
	// answerCommand, if set, replaces SubmitAuctionCommand.
	answerCommand func(context.Context) *tuvalov1.AuctionRefusal
	isUndecided   bool
	cutoffMargin  time.Duration
	// lostKeyName is the auction whose key is lost.
	lostKeyName atomic.Value
	// queryCount counts the calls of GetAuction and ListAuctions. Each waits for beforeQuery, if that is set.
	queryCount  atomic.Int32
	beforeQuery atomic.Pointer[func(_ context.Context, knownVersion uint64)]
}

// startMockAuctions has the auctions "bridge" and "tunnel". Both close at round 1,000 and open at round 1,100, which have passed.
func startMockAuctions(t *testing.T) *mockAuctions {
	return serveMockAuctions(t, startMockNetwork(t, nil, 0))
}

func serveMockAuctions(t *testing.T, served *mockNetwork) *mockAuctions {
	m := &mockAuctions{mockNetwork: served}
	m.log = auctiontest.New(t, m.Network)
	m.log.CommitCommands(2, m.log.NewCreate("bridge", 1000, 1100), m.log.NewCreate("tunnel", 1000, 1100))
	mux := http.NewServeMux()
	mux.Handle(tuvalov1connect.NewAuctionServiceHandler(m))
	mux.Handle(tuvalov1connect.NewBidServiceHandler(m))
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		isOwn := strings.Contains(request.URL.Path, "AuctionService") || request.URL.Path == tuvalov1connect.BidServiceLookupBidProcedure
		if isOwn {
			proxyerror.MarkResponses(mux).ServeHTTP(writer, request)
		}
		return isOwn
	}))
	return m
}

func (m *mockAuctions) encodeHistory(name string) (excerpts [][]byte) {
	state := m.log.FindAuction(name)
	for _, index := range state.RecordIndexes {
		excerpts = append(excerpts, m.log.Records[index-1].MakeExcerpt(state.Number).Encode())
	}
	return excerpts
}

func (m *mockAuctions) updateLog(update func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	update()
}

func (m *mockAuctions) takeAnswer(name string) [][]byte {
	if len(m.wrongAnswers) == 0 {
		return m.encodeHistory(name)
	}
	answer := m.wrongAnswers[0]
	m.wrongAnswers = m.wrongAnswers[1:]
	return answer
}

func (m *mockAuctions) recordQuery(ctx context.Context, knownVersion uint64) {
	m.queryCount.Add(1)
	if beforeQuery := m.beforeQuery.Load(); beforeQuery != nil {
		(*beforeQuery)(ctx, knownVersion)
	}
}

func (m *mockAuctions) ListAuctions(ctx context.Context, request *connect.Request[tuvalov1.ListAuctionsRequest],
) (*connect.Response[tuvalov1.ListAuctionsResponse], error) {
	m.recordQuery(ctx, 0)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	response := &tuvalov1.ListAuctionsResponse{}
	for listed := range m.log.State.ListAuctions(auction.Number(request.Msg.GetAfterNumber())) {
		if listed.IsPending() || !request.Msg.GetOnlyPending() {
			response.Auctions = append(response.Auctions, &tuvalov1.AuctionSummary{
				Name: listed.Name, Number: uint64(listed.Number), Identity: listed.Identity[:], Version: listed.Version,
				Status: tuvalov1.AuctionStatus_AUCTION_STATUS_SCHEDULED, ClosingRounds: []uint64{uint64(listed.GetClosingRound())},
				KeyLost: m.lostKeyName.Load() == listed.Name,
			})
		}
	}
	return connect.NewResponse(response), nil
}

func (m *mockAuctions) GetAuction(ctx context.Context, request *connect.Request[tuvalov1.GetAuctionRequest],
) (*connect.Response[tuvalov1.GetAuctionResponse], error) {
	if request.Msg.GetKnownVersion() > 0 && m.lostKeyName.Load() == request.Msg.GetName() {
		refusal := connect.NewError(connect.CodeFailedPrecondition, auction.ErrKeyLost)
		refusal.AddDetail(check(connect.NewErrorDetail(&tuvalov1.AuctionKeyLost{})))
		return nil, refusal
	}
	m.recordQuery(ctx, request.Msg.GetKnownVersion())
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return connect.NewResponse(&tuvalov1.GetAuctionResponse{
		Excerpts: m.takeAnswer(request.Msg.GetName()), Undecided: m.isUndecided, CutoffMarginMs: uint32(m.cutoffMargin.Milliseconds()),
	}), nil
}

func (m *mockAuctions) SubmitAuctionCommand(ctx context.Context, request *connect.Request[tuvalov1.SubmitAuctionCommandRequest],
) (*connect.Response[tuvalov1.SubmitAuctionCommandResponse], error) {
	var answerCommand func(context.Context) *tuvalov1.AuctionRefusal
	if m.updateLog(func() { answerCommand = m.answerCommand }); answerCommand != nil {
		return connect.NewResponse(&tuvalov1.SubmitAuctionCommandResponse{Refusal: answerCommand(ctx)}), nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	command, err := auction.ParseCommand(request.Msg.GetCommand())
	if err != nil {
		return nil, err
	}
	if len(m.wrongAnswers) == 0 && m.log.FindAuction(command.Name).Version < command.Version {
		m.log.Commit(3, func(draft *auction.Draft) error { return draft.AddCommand(command) })
	}
	return connect.NewResponse(&tuvalov1.SubmitAuctionCommandResponse{Excerpts: m.takeAnswer(command.Name)}), nil
}

func (m *mockAuctions) LookupBid(context.Context, *connect.Request[tuvalov1.LookupBidRequest]) (*connect.Response[tuvalov1.LookupBidResponse], error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.lookupCount++; m.lookupCount == 1 {
		return connect.NewResponse(&tuvalov1.LookupBidResponse{ClosedRound: 5000}), nil
	}
	return connect.NewResponse(&tuvalov1.LookupBidResponse{ClosedRound: 7, AuctionIdentity: m.log.FindAuction("bridge").Identity[:]}), nil
}

func TestAuctionIsReadFromAnotherGatewayAfterAWrongHistory(t *testing.T) {
	m := startMockAuctions(t)
	m.updateLog(func() { m.wrongAnswers = [][][]byte{m.encodeHistory("tunnel"), nil, {{1, 2, 3}}} })
	first, err := m.client.GetAuction(t.Context(), "bridge")
	require.NoError(t, err)
	require.Equal(t, "bridge", first.Name)

	m.updateLog(func() {
		m.wrongAnswers = [][][]byte{m.encodeHistory("bridge")}
		m.log.CommitCommands(3, m.log.NewChange("bridge", auction.ActionCancel, 0, 0))
	})
	next, err := first.WaitChange(t.Context())
	require.NoError(t, err)
	require.Equal(t, proof.AuctionCancelled, next.Status)
	_, err = first.WaitProof(t.Context())
	require.ErrorIs(t, err, client.ErrAuctionCancelled)
}

func TestCancellationIsAcknowledgedOnlyByItsFinalRecord(t *testing.T) {
	m := startMockAuctions(t)
	// The first answer is to GetAuction, and the second acknowledges a command that it has dropped.
	m.updateLog(func() { m.wrongAnswers = [][][]byte{m.encodeHistory("bridge"), m.encodeHistory("bridge")} })
	cancelled, err := m.exchange.CancelAuction(t.Context(), "bridge")
	require.NoError(t, err)
	require.Equal(t, proof.AuctionCancelled, cancelled.Status)
}

func TestPostponementKeepsTheOpeningsDistanceUpToTheLatestRound(t *testing.T) {
	m := startMockAuctions(t)
	for _, step := range []struct{ closingRound, expectedOpening network.Round }{{1500, 1600}, {1500, 1600}, {2050, 2100}} {
		postponed, err := m.exchange.PostponeAuction(t.Context(), "bridge", step.closingRound, 0)
		require.NoError(t, err)
		require.Equal(t, step.expectedOpening, postponed.OpeningRound)
	}
	m.updateLog(func() {
		require.EqualValues(t, 3, m.log.FindAuction("bridge").Version, "the repetition has changed nothing")
	})
}

func TestSealingFollowsAPostponementOnceTheKnownCloseIsNear(t *testing.T) {
	m := startMockAuctions(t)
	tender, err := m.client.GetAuction(t.Context(), "bridge")
	require.NoError(t, err)
	m.updateLog(func() { m.log.CommitCommands(3, m.log.NewChange("bridge", auction.ActionPostpone, 1500, 1600)) })
	require.Eventually(t, func() bool {
		sealed, err := tender.Seal(t.Context(), m.trader, []byte("price"))
		return err == nil && sealed.Round == 1500 && sealed.VerifySignature(tender.Identity) == nil
	}, time.Minute, 50*time.Millisecond)
}

func TestLookupAboutTheRoundsIsNoAnswerAboutAnAuction(t *testing.T) {
	m := startMockAuctions(t)
	tender, err := m.client.GetAuction(t.Context(), "bridge")
	require.NoError(t, err)
	lookup, err := tender.LookupBid(t.Context(), m.trader, bid.NewID())
	require.NoError(t, err)
	require.EqualValues(t, 7, lookup.ClosedRound)
}

func TestHaltOutlastsTheLock(t *testing.T) {
	m := startMockAuctions(t)
	m.updateLog(func() {
		m.log.CommitCommands(3, m.log.NewChange("bridge", auction.ActionHalt, 0, 0))
		m.log.CommitLocks(2100)
	})
	tender, err := m.client.GetAuction(t.Context(), "bridge")
	require.NoError(t, err)
	require.Equal(t, proof.AuctionLocked, tender.Status)
	_, err = tender.Seal(t.Context(), m.trader, []byte("price"))
	require.ErrorIs(t, err, client.ErrAuctionHalted)
}

func TestRefusalThatCanPassIsNoAnswerWhileAnotherGatewayHasTheCommand(t *testing.T) {
	for reason, expected := range map[tuvalov1.AuctionRefusalReason]error{
		tuvalov1.AuctionRefusalReason_AUCTION_REFUSAL_REASON_LIMIT:    client.ErrUnknownOutcome,
		tuvalov1.AuctionRefusalReason_AUCTION_REFUSAL_REASON_TOO_LATE: client.ErrTooLate,
	} {
		m := startMockAuctions(t)
		var callCount atomic.Int32
		m.updateLog(func() {
			m.answerCommand = func(ctx context.Context) *tuvalov1.AuctionRefusal {
				if callCount.Add(1) == 1 {
					<-ctx.Done() // The first gateway is paused.
				}
				return &tuvalov1.AuctionRefusal{Reason: reason}
			}
		})
		_, err := m.exchange.PostponeAuction(t.Context(), "bridge", 1500, 0)
		require.ErrorIs(t, err, expected)
		require.NotErrorIs(t, err, client.ErrAuctionLimit)
	}
}

func TestRepeatedHaltIsNotAcknowledgedWhileALaterCommandIsUndecided(t *testing.T) {
	m := startMockAuctions(t)
	m.updateLog(func() {
		m.log.CommitCommands(3, m.log.NewChange("bridge", auction.ActionHalt, 0, 0))
		m.isUndecided = true
	})
	tender, err := m.client.GetAuction(t.Context(), "bridge")
	require.NoError(t, err)
	require.True(t, tender.IsUndecided)
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	_, err = m.exchange.HaltAuction(ctx, "bridge")
	require.Error(t, err)

	m.updateLog(func() { m.isUndecided = false })
	_, err = m.exchange.HaltAuction(t.Context(), "bridge")
	require.NoError(t, err)
}

// createAuction returns an auction that closes after delay by the local clock.
func (m *mockAuctions) createAuction(t *testing.T, delay time.Duration) *client.Auction {
	now, closingRound := m.Genesis.GetDueRound(time.Now()), m.Genesis.GetDueRound(time.Now().Add(delay))
	m.updateLog(func() { m.log.CommitCommands(now, m.log.NewCreate("tender", closingRound, closingRound+100)) })
	tender, err := m.client.GetAuction(t.Context(), "tender")
	require.NoError(t, err)
	return tender
}

func (m *mockAuctions) changeTender(action auction.Action, closingRound, openingRound network.Round) {
	m.updateLog(func() {
		m.log.CommitCommands(m.log.State.GetRound(), m.log.NewChange("tender", action, closingRound, openingRound))
	})
}

func TestNoBidIsRefusedAsHaltedAfterTheResumption(t *testing.T) {
	m := startMockAuctions(t)
	tender := m.createAuction(t, time.Hour)
	m.changeTender(auction.ActionHalt, 0, 0)
	_, err := tender.WaitChange(t.Context())
	require.NoError(t, err)
	_, err = tender.FindClosingRound(t.Context())
	require.ErrorIs(t, err, client.ErrAuctionHalted)
	m.changeTender(auction.ActionResume, tender.GetClosingRound(), tender.OpeningRound)
	_, err = tender.FindClosingRound(t.Context())
	require.NoError(t, err)
}

func TestSealingFollowsAPostponementAtOnceAfterTheKnownCutoff(t *testing.T) {
	m := startMockAuctions(t)
	m.updateLog(func() { m.cutoffMargin = network.MaxCutoffMargin })
	tender := m.createAuction(t, network.MaxCutoffMargin-time.Second)
	m.changeTender(auction.ActionPostpone, tender.GetClosingRound()+500, tender.OpeningRound+500)
	closingRound, err := tender.FindClosingRound(t.Context())
	require.NoError(t, err)
	require.Equal(t, tender.GetClosingRound()+500, closingRound)
}

func TestConcurrentBidsShareTheirQueriesOfTheAuction(t *testing.T) {
	const callCount = 1000
	m := startMockAuctions(t)
	m.updateLog(func() { m.cutoffMargin = network.MaxCutoffMargin })
	tender := m.createAuction(t, network.MaxCutoffMargin-time.Second)
	m.changeTender(auction.ActionHalt, 0, 0)
	var started, calls sync.WaitGroup
	started.Add(callCount)
	m.beforeQuery.Store(new(func(context.Context, uint64) { started.Wait() }))
	for range callCount {
		calls.Go(func() {
			started.Done()
			_, err := tender.FindClosingRound(t.Context())
			assert.ErrorIs(t, err, client.ErrAuctionHalted)
		})
	}
	calls.Wait()
	require.Less(t, int(m.queryCount.Load()), callCount/10)
}

func TestQueuedBidsOfASessionShareTheirQueriesOfAHaltedAuction(t *testing.T) {
	const bidCount = 500
	m := startMockAuctions(t)
	tender := m.createAuction(t, time.Hour)
	m.changeTender(auction.ActionHalt, 0, 0)
	halted, err := tender.WaitChange(t.Context())
	require.NoError(t, err)
	bids, err := session.Open(m.client, m.trader, session.Options{Auction: halted})
	require.NoError(t, err)
	defer bids.Close()
	queued := make(chan struct{})
	m.beforeQuery.Store(new(func(context.Context, uint64) { <-queued }))
	var waits []func() (session.Result, error)
	for range bidCount {
		waits = append(waits, bids.Submit(t.Context(), session.Bid{}).Wait)
	}
	close(queued)
	for _, waitForResult := range waits {
		_, err := waitForResult()
		require.ErrorIs(t, err, client.ErrAuctionHalted)
	}
	require.Less(t, int(m.queryCount.Load()), bidCount/10)

	m.changeTender(auction.ActionCancel, 0, 0)
	_, err = bids.Submit(t.Context(), session.Bid{}).Wait()
	require.ErrorIs(t, err, client.ErrAuctionCancelled, "a later bid needs a later query")
}

func TestManyWaitsForAnAuctionHoldFewLongPolls(t *testing.T) {
	const waitCount = 200
	m := startMockAuctions(t)
	tender := m.createAuction(t, time.Hour)
	changed := make(chan struct{})
	var pollCount, listCount atomic.Int32
	m.beforeQuery.Store(new(func(ctx context.Context, knownVersion uint64) {
		if knownVersion == 0 {
			listCount.Add(1)
			return
		}
		pollCount.Add(1)
		defer pollCount.Add(-1)
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}))
	var waits sync.WaitGroup
	for range waitCount {
		waits.Go(func() {
			_, err := tender.WaitLock(t.Context())
			assert.ErrorIs(t, err, client.ErrAuctionCancelled)
		})
	}
	wait.Until(t, wait.NewCheck("two lists, or a poll of each wait", func() bool { return listCount.Load() >= 4 || pollCount.Load() >= waitCount }))
	assert.Less(t, int(pollCount.Load()), waitCount/2)
	m.changeTender(auction.ActionCancel, 0, 0)
	close(changed)
	waits.Wait()
}

func TestWaitWithoutALongPollFailsOnceTheKeyIsLost(t *testing.T) {
	t.Parallel()
	const maxPollCount = 8
	m := startMockAuctions(t)
	tender := m.createAuction(t, time.Hour)
	m.updateLog(func() {
		m.log.CommitCommands(m.log.State.GetRound(), m.log.NewCreate("keyless", tender.OpeningRound, tender.OpeningRound+100))
	})
	ctx, cancel := context.WithCancel(devnettest.NewContext(t))
	var waits sync.WaitGroup
	defer waits.Wait()
	defer cancel()
	keyless := check(m.client.GetAuction(ctx, "keyless"))
	var pollCount atomic.Int32
	m.beforeQuery.Store(new(func(ctx context.Context, knownVersion uint64) {
		if knownVersion > 0 {
			pollCount.Add(1)
			<-ctx.Done()
		}
	}))
	for range maxPollCount {
		waits.Go(func() { _, _ = tender.WaitChange(ctx) })
	}
	wait.Until(t, wait.NewCheck("all long polls", func() bool { return pollCount.Load() >= maxPollCount }))
	m.lostKeyName.Store("keyless")
	_, err := keyless.WaitChange(ctx)
	require.ErrorIs(t, err, client.ErrAuctionKeyLost)
}

// The mock network has triggered round 7, an hour before the local clock would.
func TestSlowClockDoesNotDelayTheCheckOfAClosedAuction(t *testing.T) {
	m := serveMockAuctions(t, startMockNetworkAt(t, time.Now().Add(time.Hour), nil, 0))
	m.updateLog(func() { m.log.CommitCommands(3, m.log.NewCreate("tender", 6, 1100)) })
	ctx := devnettest.NewContext(t)
	tender, err := m.client.GetAuction(ctx, "tender")
	require.NoError(t, err)
	closed, err := tender.WaitClose(ctx, 6)
	require.NoError(t, err)
	require.Equal(t, tender.Version, closed.Version)
}
