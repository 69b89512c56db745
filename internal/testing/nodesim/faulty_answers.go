package nodesim

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// inflatedSize is within the response limit of every kind.
	inflatedSize      = 120 << 10
	falseHeadInterval = 500 * time.Millisecond
)

// answerFault turns a correct answer into the one that a lying keyper sends. ctx ends with the call or the fault.
type answerFault func(ctx context.Context, answer []byte) []byte

var answerFaults = map[string]answerFault{
	"stalled": func(ctx context.Context, answer []byte) []byte {
		<-ctx.Done()
		return answer
	},
	"padded": func(_ context.Context, answer []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(slices.Clone(answer), 1000, protowire.BytesType), make([]byte, max(0, inflatedSize-len(answer))))
	},
	// The concatenation of protobuf messages repeats the elements of their lists.
	"repeated": func(_ context.Context, answer []byte) []byte {
		return bytes.Repeat(answer, max(2, inflatedSize/max(1, len(answer))))
	},
}

// lie is an answerFault that lasts until ctx ends.
type lie struct {
	ctx   context.Context
	fault answerFault
}

// corruptAnswers makes as many keypers lie as are tolerated, or fewer.
func (s *simulation) corruptAnswers(current *step) {
	keypers := s.cluster.keypers
	targets := keypers.listMembers().shuffle(current.random)[:min(keypers.countTolerated(), 1+current.random.IntN(2))]
	if len(targets) == 0 || slices.ContainsFunc(s.cluster.machines, func(member *machine) bool { return member.lie != nil }) {
		return
	}
	name := drawElement(current.random, slices.Sorted(maps.Keys(answerFaults))...)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for _, member := range targets {
		member.lie = &lie{ctx, answerFaults[name]}
	}
	s.holdFault(current, fmt.Sprintf("%s answers and false heads of %s", name, targets), targets)
	for _, member := range targets {
		member.lie = nil
	}
}

// wrapAnswers applies the machine's lie to every kind of call that its node serves, and announces heads that attract the fetches.
func (m *machine) wrapAnswers(runtime *node.Runtime) {
	for kind := range transport.Kind(math.MaxUint8) {
		serve := runtime.Mesh.GetCallHandler(kind)
		if serve == nil {
			continue
		}
		runtime.Mesh.HandleCall(kind, func(ctx context.Context, from network.Identity, request []byte) ([]byte, error) {
			answer, err := serve(ctx, from, request)
			if current := m.lie; current != nil {
				ctx, cancel := context.WithCancel(ctx)
				defer cancel()
				defer context.AfterFunc(current.ctx, cancel)()
				answer = current.fault(ctx, answer)
			}
			return answer, err
		})
	}
	var peers []network.Identity
	for _, role := range network.Roles {
		for _, member := range runtime.Chain.Genesis.Roster.ListAllMembers(role) {
			peers = append(peers, member.Identity)
		}
	}
	runtime.Go("false heads", func(ctx context.Context) error {
		for wakeup.Sleep(ctx, falseHeadInterval) {
			if m.lie != nil {
				runtime.GetHost().Broadcast(peers, transport.KindAuctionHead, &peerpb.AuctionHead{Index: math.MaxUint64})
				runtime.GetHost().Broadcast(peers, transport.KindScheduleHead, &peerpb.ScheduleHead{EntryCount: math.MaxUint32})
			}
		}
		return nil
	})
}
