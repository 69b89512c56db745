package openingbench

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	cutoffMargin = 200 * time.Millisecond
	// keyDuration is that of 8 cores which take 140 µs per pairing.
	keyDuration = 140 * time.Microsecond / 8
	// These follow the format in bid/sealed.go.
	traderOffset, pointOffset, nonceOffset, headerSize = 17, 65, 113, 125
	lengthSize, tagSize, signatureSize                 = 2, 16, 64
)

// mockRound holds a round's sealed bids, whose signatures and points are random bytes.
type mockRound struct {
	bids    [][]byte
	set     proof.BidSet
	release network.Release
	anchor  *tuvalov1.Anchor
}

// drawPayloadSize follows the scenarios' default distribution, and also returns the padded size.
func drawPayloadSize(random *rand.Rand) (size, paddedSize int) {
	index, _ := slices.BinarySearch([]float64{0.7, 0.9, 0.98, 0.995}, random.Float64())
	maxSize := 64 << (2 * index)
	return maxSize - random.IntN(maxSize/2), max(maxSize, 256)
}

func sealMockBid(b *testing.B, source *rand.ChaCha8, round network.Round, epoch network.Epoch) []byte {
	size, paddedSize := drawPayloadSize(rand.New(source))
	data := make([]byte, headerSize+lengthSize+paddedSize+tagSize+signatureSize)
	binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(data[:0], 1), uint64(round)), uint64(epoch))
	_, _ = source.Read(data[traderOffset:headerSize]) // It never fails.
	plaintext := data[headerSize:][:lengthSize+paddedSize]
	binary.BigEndian.PutUint16(plaintext, uint16(size))
	block, err := aes.NewCipher(data[pointOffset:][:keypool.KeySize])
	require.NoError(b, err)
	sealer, err := cipher.NewGCM(block)
	require.NoError(b, err)
	sealer.Seal(plaintext[:0], data[nonceOffset:headerSize], plaintext, data[:headerSize])
	return data
}

func newMockRound(b *testing.B, round network.Round, epoch network.Epoch, bidCount int) *mockRound {
	mock, hashes, source := &mockRound{}, make([]network.Hash, bidCount), rand.NewChaCha8([32]byte{byte(round)})
	for index := range hashes {
		sealed, err := bid.Parse(sealMockBid(b, source, round, epoch))
		require.NoError(b, err)
		mock.bids, hashes[index] = append(mock.bids, sealed.Bytes()), sealed.ComputeHash()
	}
	mock.set = proof.NewBidTree(hashes).ComputeBidSet(round)
	return mock
}

// mockNetwork is what its workers share.
type mockNetwork struct {
	*networktest.Network
	workload
	rounds map[uint64]*mockRound
	// link is the client's. It limits sealed bids only after an outage, because the time before a key is compressed.
	link *rate.Limiter
}

// getTriggerTime returns the time from which the key and the release of round are delayed.
func (m *mockNetwork) getTriggerTime(round uint64) time.Time {
	if m.isBacklog {
		const backlogKeyInterval = 2 * time.Millisecond
		return m.Genesis.GetTriggerTime(network.Round(m.roundCount)).Add(time.Duration(round) * backlogKeyInterval)
	}
	return m.Genesis.GetTriggerTime(network.Round(round))
}

// mockWorker serves the calls of both a gateway and an opener.
type mockWorker struct {
	tuvalov1connect.UnimplementedOpenerServiceHandler
	tuvalov1connect.UnimplementedScheduleServiceHandler
	tuvalov1connect.UnimplementedExchangeServiceHandler
	tuvalov1connect.UnimplementedOpeningServiceHandler
	network *mockNetwork
	node    networktest.Node

	// cores has capacity 1, and admits the waiting requests in order.
	cores  chan struct{}
	idleAt time.Time
	// roundKeys maps a round to a *keypool.KeyFuture that the client's call resolves.
	roundKeys      sync.Map
	servedBidCount atomic.Int64
}

// spendKeyTime returns once the worker would have computed keys and the client's link would have carried them.
func (w *mockWorker) spendKeyTime(ctx context.Context, keys []byte) error {
	readyAt := time.Now()
	w.cores <- struct{}{}
	if ctx.Err() == nil {
		// Counting from idleAt keeps the timers' lateness from adding up.
		w.idleAt = readyAt.Add(max(w.idleAt.Sub(readyAt), 0) + time.Duration(len(keys)/keypool.KeySize)*keyDuration)
		if !wakeup.Sleep(ctx, time.Until(w.idleAt)) {
			w.idleAt = time.Now()
		}
	}
	<-w.cores
	return w.network.link.WaitN(ctx, len(keys))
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
	sendAt := func(instant time.Time, bidCount uint64, response *tuvalov1.WatchOpeningResponse) {
		response.BidCount, response.ByteCount = bidCount, bidCount*meanSealedSize
		if wakeup.Sleep(ctx, time.Until(instant)) {
			_ = stream.Send(response) // It fails only once the client has left.
		}
	}
	for elapsed := time.Duration(0); elapsed < m.biddingDuration; elapsed += reportInterval {
		bidCount := round.set.BidCount * uint64(elapsed) / uint64(m.biddingDuration)
		sendAt(closedAt.Add(elapsed-m.biddingDuration), bidCount, &tuvalov1.WatchOpeningResponse{})
	}
	root := round.set.GetRoot()
	root.Sign(w.node.Key, m.Chain.ID, 0)
	set, encodedRoot := proof.SignBidSet(round.set, w.node.Key, m.Chain.ID, 0), convert.EncodeBidRoot(root)
	sendAt(closedAt, set.BidCount, &tuvalov1.WatchOpeningResponse{BidSet: convert.EncodeSignedBidSet(set)})
	sendAt(triggerTime.Add(m.keyDelay), set.BidCount,
		&tuvalov1.WatchOpeningResponse{RoundKey: round.release.Key[:], Root: encodedRoot, Anchor: round.anchor})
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
	if !w.network.isBacklog || time.Now().Before(w.network.getTriggerTime(1)) {
		return response, nil
	}
	for packets := range slices.Chunk(response.Msg.SealedBids, 64<<10) {
		if err := w.network.link.WaitN(ctx, len(packets)); err != nil {
			return nil, err
		}
	}
	return response, nil
}

func (w *mockWorker) GetBidKeys(ctx context.Context, request *connect.Request[tuvalov1.GetBidKeysRequest],
) (*connect.Response[tuvalov1.GetBidKeysResponse], error) {
	round, response := request.Msg.GetRound(), &tuvalov1.GetBidKeysResponse{}
	for _, index := range request.Msg.GetIndexes() {
		response.Keys = append(response.Keys, w.network.rounds[round].bids[index][pointOffset:][:keypool.KeySize]...)
	}
	wakeup.Sleep(ctx, time.Until(w.network.getTriggerTime(round).Add(w.network.keyDelay)))
	return connect.NewResponse(response), w.spendKeyTime(ctx, response.Keys)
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

func (w *mockWorker) DeriveBidKeys(ctx context.Context, request *connect.Request[tuvalov1.DeriveBidKeysRequest],
) (*connect.Response[tuvalov1.DeriveBidKeysResponse], error) {
	response := &tuvalov1.DeriveBidKeysResponse{}
	for encapsulation := range slices.Chunk(request.Msg.GetEncapsulations(), keypool.EncapsulationSize) {
		response.Keys = append(response.Keys, encapsulation[len(network.Identity{}):][:keypool.KeySize]...)
	}
	if _, err := w.addRound(request.Msg.GetRound()).WaitOpener(ctx); err != nil {
		return nil, err
	}
	return connect.NewResponse(response), w.spendKeyTime(ctx, response.Keys)
}
