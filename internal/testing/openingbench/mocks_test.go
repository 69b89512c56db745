package openingbench

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	cutoffMargin = 200 * time.Millisecond
	// backlogKeyInterval releases 6,000 rounds in 3 s.
	backlogKeyInterval = 500 * time.Microsecond
	// defaultKeyDuration is that of 8 cores which take 140 µs per pairing.
	defaultKeyDuration = 140 * time.Microsecond / 8
	// A later round interrupts a request after maxTaskValues, as it does 8 threads.
	maxTaskValues = 192
)

// mockNetwork is what its workers share.
type mockNetwork struct {
	*networktest.Network
	workload
	rounds map[uint64]*mockRound
	// bidIndexes is the same in every round.
	bidIndexes map[network.G1]uint64
	// yCoordinates has those of the points of every round.
	yCoordinates []byte
	// link is the client's. It limits sealed bids only after an outage, because the time before a key is compressed.
	link *rate.Limiter
}

// getTriggerTime returns the time from which the key and the release of round are delayed.
func (m *mockNetwork) getTriggerTime(round uint64) time.Time {
	if m.isBacklog {
		return m.Genesis.GetTriggerTime(network.Round(m.roundCount)).Add(time.Duration(round) * backlogKeyInterval)
	}
	return m.Genesis.GetTriggerTime(network.Round(round))
}

// mockWorker serves the calls of both a gateway and an opener.
type mockWorker struct {
	tuvalov1connect.UnimplementedOpenerServiceHandler
	tuvalov1connect.UnimplementedScheduleServiceHandler
	tuvalov1connect.UnimplementedOpeningServiceHandler
	network *mockNetwork
	node    networktest.Node

	// cores has one thread, which owns idleAt.
	cores  *keypool.Pool
	idleAt time.Time
	// roundKeys maps a round to a *keypool.KeyFuture that the client's call resolves.
	roundKeys      sync.Map
	servedBidCount atomic.Int64
	isSlow         atomic.Bool
}

// spendKeyTime returns once the worker would have computed values and the client's link would have carried them.
func (w *mockWorker) spendKeyTime(ctx context.Context, round uint64, sequence uint32, values []byte) error {
	readyAt, count := time.Now(), len(values)/keypool.ValueSize
	keyDuration := cmp.Or(w.network.keyDuration, defaultKeyDuration)
	priority := keypool.NewPriority(network.Round(round), !w.network.isBacklog, count, readyAt).WithSequence(sequence)
	err := w.cores.RunRanges(ctx, priority, count, maxTaskValues, func(first, end int) {
		// Counting from idleAt keeps the timers' lateness from adding up.
		w.idleAt = readyAt.Add(max(w.idleAt.Sub(readyAt), 0) + time.Duration(end-first)*keyDuration)
		time.Sleep(time.Until(w.idleAt))
	})
	if w.isSlow.Load() && rand.IntN(10) == 0 {
		wakeup.Sleep(ctx, 300*time.Millisecond)
	}
	return cmp.Or(err, w.network.link.WaitN(ctx, len(values)))
}

func (w *mockWorker) GetStatus(context.Context, *connect.Request[tuvalov1.GetStatusRequest],
) (*connect.Response[tuvalov1.GetStatusResponse], error) {
	status := &tuvalov1.NodeStatus{Identity: w.node.Member.Identity[:], NetworkId: w.network.Chain.ID[:]}
	return connect.NewResponse(&tuvalov1.GetStatusResponse{Status: status}), nil
}

func (w *mockWorker) GetRosterChanges(context.Context, *connect.Request[tuvalov1.GetRosterChangesRequest],
) (*connect.Response[tuvalov1.GetRosterChangesResponse], error) {
	return connect.NewResponse(&tuvalov1.GetRosterChangesResponse{}), nil
}

func (w *mockWorker) GetAssignment(_ context.Context, request *connect.Request[tuvalov1.GetAssignmentRequest],
) (*connect.Response[tuvalov1.GetAssignmentResponse], error) {
	entry := w.network.GetEntry(network.Round(request.Msg.GetRound()))
	return connect.NewResponse(&tuvalov1.GetAssignmentResponse{
		Assignment: convert.EncodeAssignment(entry.Assignment), Epoch: convert.EncodeEpoch(entry.Epoch.EndorsedEpoch),
	}), nil
}

// WatchOpening reports bids that arrive at an even rate until the cutoff, then the close, the key and the release.
func (w *mockWorker) WatchOpening(ctx context.Context, request *connect.Request[tuvalov1.WatchOpeningRequest],
	stream *connect.ServerStream[tuvalov1.WatchOpeningResponse],
) error {
	const meanSealedSize, reportInterval = 660, 50 * time.Millisecond
	m := w.network
	round, triggerTime := m.rounds[request.Msg.GetRound()], m.getTriggerTime(request.Msg.GetRound())
	if round == nil {
		<-ctx.Done()
		return nil
	}
	closedAt := m.Genesis.GetTriggerTime(round.set.Round).Add(m.closeDelay - cutoffMargin)
	biddingDuration := m.biddingDuration
	if int(round.set.Round) == m.closingRound {
		biddingDuration = closedAt.Sub(m.Genesis.GetTriggerTime(1))
	}
	sendAt := func(instant time.Time, bidCount uint64, response *tuvalov1.WatchOpeningResponse) {
		response.BidCount, response.ByteCount, response.ServesPairingValues = bidCount, bidCount*meanSealedSize, true
		if wakeup.Sleep(ctx, time.Until(instant)) {
			_ = stream.Send(response) // It fails only once the client has left.
		}
	}
	for elapsed := time.Duration(0); elapsed < biddingDuration; elapsed += reportInterval {
		bidCount := round.set.BidCount * uint64(elapsed) / uint64(biddingDuration)
		if instant := closedAt.Add(elapsed - biddingDuration); time.Since(instant) < reportInterval {
			sendAt(instant, bidCount, &tuvalov1.WatchOpeningResponse{})
		}
	}
	root := round.set.GetRoot()
	root.Sign(w.node.Key, m.Chain.ID, 0)
	set, encodedRoot := proof.SignBidSet(round.set, w.node.Key, m.Chain.ID, 0), convert.EncodeBidRoot(root)
	sendAt(closedAt, set.BidCount, &tuvalov1.WatchOpeningResponse{BidSet: convert.EncodeSignedBidSet(set)})
	if !m.isBacklog || time.Now().Before(triggerTime.Add(m.releaseDelay)) {
		sendAt(triggerTime.Add(m.keyDelay), set.BidCount,
			&tuvalov1.WatchOpeningResponse{RoundKey: round.release.Key[:], Root: encodedRoot, Anchor: round.anchor})
	}
	summary := &tuvalov1.RoundSummary{Release: convert.EncodeRelease(round.release), Root: encodedRoot, Anchor: round.anchor}
	sendAt(triggerTime.Add(m.releaseDelay), set.BidCount, &tuvalov1.WatchOpeningResponse{Summary: summary})
	return nil
}

func (w *mockWorker) GetSealedBids(ctx context.Context, request *connect.Request[tuvalov1.GetSealedBidsRequest],
) (*connect.Response[tuvalov1.GetSealedBidsResponse], error) {
	bids := w.network.rounds[request.Msg.GetRound()].bids[request.Msg.GetFirstIndex():][:request.Msg.GetCount()]
	w.servedBidCount.Add(int64(len(bids)))
	sizes := convert.Map(bids, func(data []byte) uint32 { return uint32(len(data)) })
	response := connect.NewResponse(&tuvalov1.GetSealedBidsResponse{SealedBids: slices.Concat(bids...), Sizes: sizes})
	if request.Msg.GetWithYCoordinates() {
		response.Msg.YCoordinates = w.network.yCoordinates[int(request.Msg.GetFirstIndex())*keypool.CoordinateSize:][:len(bids)*keypool.CoordinateSize]
	}
	if !w.network.isBacklog || time.Now().Before(w.network.getTriggerTime(1)) {
		return response, nil
	}
	for packets := range slices.Chunk(slices.Concat(response.Msg.SealedBids, response.Msg.YCoordinates), 64<<10) {
		if err := w.network.link.WaitN(ctx, len(packets)); err != nil {
			return nil, err
		}
	}
	return response, nil
}

func (w *mockWorker) GetPairingValues(ctx context.Context, request *connect.Request[tuvalov1.GetPairingValuesRequest],
) (*connect.Response[tuvalov1.GetPairingValuesResponse], error) {
	round, response := request.Msg.GetRound(), &tuvalov1.GetPairingValuesResponse{}
	for _, index := range request.Msg.GetIndexes() {
		response.Values = append(response.Values, w.network.rounds[round].getValue(index)...)
	}
	wakeup.Sleep(ctx, time.Until(w.network.getTriggerTime(round).Add(w.network.keyDelay)))
	return connect.NewResponse(response), w.spendKeyTime(ctx, round, request.Msg.GetSequence(), response.Values)
}

func (w *mockWorker) addRound(round *tuvalov1.OpenerRound) *keypool.KeyFuture {
	value, _ := w.roundKeys.LoadOrStore(round.GetRound(), keypool.NewKeyFuture())
	future := value.(*keypool.KeyFuture)
	if round.GetRoundKey() != nil {
		future.Resolve(keypool.RoundKey{})
	}
	return future
}

func (w *mockWorker) SetRoundKey(_ context.Context, request *connect.Request[tuvalov1.SetRoundKeyRequest],
) (*connect.Response[tuvalov1.SetRoundKeyResponse], error) {
	w.addRound(request.Msg.GetRound())
	return connect.NewResponse(&tuvalov1.SetRoundKeyResponse{}), nil
}

func (w *mockWorker) ComputePairingValues(ctx context.Context, request *connect.Request[tuvalov1.ComputePairingValuesRequest],
) (*connect.Response[tuvalov1.ComputePairingValuesResponse], error) {
	round, response := w.network.rounds[request.Msg.GetRound().GetRound()], &tuvalov1.ComputePairingValuesResponse{}
	for point := range slices.Chunk(request.Msg.GetPoints(), keypool.PointSize) {
		response.Values = append(response.Values, round.getValue(w.network.bidIndexes[network.G1(point)])...)
	}
	if _, err := w.addRound(request.Msg.GetRound()).WaitOpener(ctx); err != nil {
		return nil, err
	}
	return connect.NewResponse(response), w.spendKeyTime(ctx, uint64(round.set.Round), request.Msg.GetSequence(), response.Values)
}
