package quorum

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxAnswerSize is the limit of transport.KindRegister.
const maxAnswerSize = 4 << 20

func (n *testNetwork) setAnswer(liar *testKeyper, answer []byte) {
	n.setHandler([]*testKeyper{liar}, func(context.Context, network.Identity, []byte) ([]byte, error) { return answer, nil })
}

func (n *testNetwork) setEntries(liar *testKeyper, entries ...*entry) {
	answer, err := proto.Marshal(&peerpb.QuorumResponse{Entries: entries})
	require.NoError(n.t, err)
	require.LessOrEqual(n.t, len(answer), maxAnswerSize)
	n.setAnswer(liar, answer)
}

// countingTopology counts the calls of IsMember, of which one precedes each signature check.
type countingTopology struct {
	topology
	count *int
}

func (c countingTopology) IsMember(group Group, identity network.Identity) bool {
	*c.count++
	return c.topology.IsMember(group, identity)
}

func padEntry(original *entry, size int) *entry {
	padded := proto.CloneOf(original)
	padded.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, size)))
	return padded
}

func TestAnswerOfEmptyEntriesAllocatesLittle(t *testing.T) {
	runNetwork(t, 4, 3, func(n *testNetwork) {
		n.setAnswer(n.keypers[0], bytes.Repeat([]byte{0x0a, 0}, maxAnswerSize/2))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		n.requireBits(0)
		runtime.ReadMemStats(&after)
		require.Less(n.t, after.TotalAlloc-before.TotalAlloc, uint64(16*maxAnswerSize))
	})
}

func TestLiarCostsAtMostOneSignatureCheck(t *testing.T) {
	const liarCount = 2
	for _, kind := range []string{"forged", "replayed"} {
		t.Run(kind, func(t *testing.T) {
			runNetwork(t, 7, 5, func(n *testNetwork) {
				earlier, member := n.newMember(), n.newMember()
				for _, liar := range n.keypers[:liarCount] {
					var entries []*entry
					for range maxEntryCount {
						signed, err := earlier.signValue(&bitSet{Value: earlier.Get().GetValue() + 1 | 1<<20})
						require.NoError(n.t, err)
						if earlier.hasNewSession = true; kind == "forged" {
							signed = proto.CloneOf(signed)
							signed.Version.Session += signed.GetVersion().GetSequence()
						}
						entries = append(entries, signed)
					}
					n.setEntries(liar, entries...)
				}
				n.disconnectKeypers(n.keypers[5:])
				var checkCount int
				member.client.topology = countingTopology{n, &checkCount}
				n.writeBits(member, 1, Synced)
				require.Zero(n.t, checkCount, "no entry has a higher fence")
				_, err := member.Fetch(n.t.Context())
				require.NoError(n.t, err)
				require.LessOrEqual(n.t, checkCount, liarCount)
			})
		})
	}
}

func TestForgedEntryHidesNoOtherKeypersCopy(t *testing.T) {
	runNetwork(t, 7, 5, func(n *testNetwork) {
		genuine, err := n.newMember().signValue(&bitSet{Value: 1})
		require.NoError(n.t, err)
		forged := proto.CloneOf(genuine)
		forged.Version.Sequence++
		n.setEntries(n.keypers[0], forged, genuine)
		n.setEntries(n.keypers[1], genuine)
		n.requireBits(1)
	})
}

func TestRefillStoresNoPadding(t *testing.T) {
	runNetwork(t, 4, 3, func(n *testNetwork) {
		replayed, err := n.newMember().signValue(&bitSet{Value: 1})
		require.NoError(n.t, err)
		n.setEntries(n.keypers[0], padEntry(replayed, maxAnswerSize-1024))
		n.restartKeypers(n.keypers[1:2], killProcess)
		n.waitForRefills()
		held := n.keypers[1].store.storage.findEntries(&peerpb.QuorumQuery{Group: testGroup[:]})
		require.Len(n.t, held, 1)
		require.Equal(n.t, proto.Size(replayed), proto.Size(held[0]))
	})
}

func TestReplayedEntriesKeepARefilledKeyperReadable(t *testing.T) {
	runNetwork(t, 7, 5, func(n *testNetwork) {
		writer := n.newMember()
		n.writeBits(writer, 1, Synced)
		for _, liar := range n.keypers[:2] {
			var entries []*entry
			for range 15 {
				value := &bitSet{}
				value.ProtoReflect().SetUnknown(padEntry(&entry{}, MaxValueSize-16).ProtoReflect().GetUnknown())
				earlier := n.newMember()
				earlier.config.Merge = func(_, b *bitSet) *bitSet { return b }
				signed, err := earlier.signValue(value)
				require.NoError(n.t, err)
				entries = append(entries, signed)
			}
			n.setEntries(liar, entries...)
		}
		n.restartKeypers(n.keypers[2:3], wipeDisk)
		n.waitForRefills()
		held := n.keypers[2].store.storage.findEntries(&peerpb.QuorumQuery{Group: testGroup[:]})
		require.Less(n.t, proto.Size(&peerpb.QuorumResponse{Entries: held}), maxAnswerSize/maxRegisterCount)
		require.True(n.t, slices.ContainsFunc(held, func(e *entry) bool { return proto.Equal(e, writer.signed) }), "the confirmed entry is refilled")
	})
}
