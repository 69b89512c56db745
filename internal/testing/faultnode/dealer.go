package faultnode

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/dkgtest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// A head that exceeds headQueueLength is dropped. Registry nodes repeat theirs every second.
	headQueueLength = 256
	postTimeout     = 10 * time.Second
)

type receivedHead struct {
	from    network.Identity
	payload []byte
}

// AddBadDealer makes a keyper of the genesis roster cheat those that it is not connected to, while isEnabled
// returns true. Call it after the keyper's setup. It posts a bad dealing before the keyper's own code learns
// of a DKG. Only a member's first dealing counts, and the keyper then reviews and endorses as usual.
func AddBadDealer(runtime *node.Runtime, isEnabled func() bool) {
	deliver, heads := runtime.Mesh.GetHandler(transport.KindBoardHead), make(chan receivedHead, headQueueLength)
	runtime.Mesh.Handle(transport.KindBoardHead, func(from network.Identity, payload []byte) {
		if !isEnabled() {
			deliver(from, payload)
			return
		}
		select {
		case heads <- receivedHead{from, payload}:
		default:
		}
	})
	runtime.Go("bad dealer", func(ctx context.Context) error {
		for hasDealt := map[uint64]bool{}; ; {
			select {
			case <-ctx.Done():
				return nil
			case received := <-heads:
				var head peerpb.BoardHead
				if err := proto.Unmarshal(received.payload, &head); err != nil {
					return err
				}
				if err := postBadDealings(ctx, runtime, received.from, &head, hasDealt); err != nil {
					runtime.Log.Warn("a bad dealing will be posted again", "error", err)
					continue
				}
				deliver(received.from, received.payload)
			}
		}
	})
}

// postBadDealings deals in the running hourly and long-term DKGs that are not in hasDealt, and adds them.
func postBadDealings(ctx context.Context, runtime *node.Runtime, registry network.Identity, head *peerpb.BoardHead, hasDealt map[uint64]bool) error {
	for _, board := range slices.Concat(head.GetBoards(), head.GetSharings()) {
		if dkg.Phase(board.GetPhase()) != dkg.PhaseDealing || board.GetPreviousEpoch() != 0 || hasDealt[board.GetEpoch()] {
			continue
		}
		if err := postBadDealing(ctx, runtime, registry, board); err != nil {
			return err
		}
		hasDealt[board.GetEpoch()] = true
	}
	return nil
}

func postBadDealing(ctx context.Context, runtime *node.Runtime, registry network.Identity, board *peerpb.BoardSummary) error {
	roster, err := runtime.Chain.GetRoster(board.GetRosterVersion())
	if err != nil {
		return err
	}
	step, err := dkgtest.Dealer{
		NetworkID: runtime.Chain.ID, Epoch: network.Epoch(board.GetEpoch()), Roster: roster, Coverage: board.GetCoverage(),
		Identity: runtime.Keys.Identity, DecryptionSeed: runtime.Keys.DecryptionSeed,
	}.BuildBadDealing(rand.Reader, func(member network.Identity) bool { return !runtime.Mesh.IsConnected(member) })
	if err != nil {
		return err
	}
	request, err := proto.Marshal(schedule.NewEntryCommand(step.Entry, step.CoverageProof))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, postTimeout)
	defer cancel()
	_, err = runtime.Mesh.Call(ctx, registry, transport.KindBoardPost, request)
	return err
}
