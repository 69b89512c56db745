package registry_test

import (
	"fmt"
	"math"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// hourRounds makes epochs so long that no key change happens unless a test asks for one.
const hourRounds = 72_000

func (n *testNode) listStoredShares() []network.Epoch {
	store, err := keystore.OpenSecretStore(n.runtime.Data, n.keys)
	require.NoError(n.fixture.t, err)
	epochs, err := store.List()
	require.NoError(n.fixture.t, err)
	return epochs
}

func TestSharesAreErasedOnlyAfterAThresholdHoldsTheReleases(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, 10)
	c.holdErasure()
	c.startAll()
	first := c.waitForEpochAfter(0)
	c.waitForShares(first, c.keypers...)
	for _, n := range c.keypers[:2] {
		n.durableLimit.Store(math.MaxUint64)
	}
	c.waitForShares(c.waitForEpochAfter(first.Assignment.Epoch+3), c.keypers...)
	for _, n := range c.keypers {
		if !n.hasShare(first) {
			t.Fatalf("%s erased epoch %d after 2 votes, threshold 3", n.Name, first.Assignment.Epoch)
		}
	}
	c.keypers[2].durableLimit.Store(math.MaxUint64)
	for _, n := range c.keypers {
		c.WaitUntil("the share is erased", func() bool {
			return !n.hasShare(first) && !slices.Contains(n.listStoredShares(), first.Assignment.Epoch)
		})
	}
}

func TestAbsentAndWipedKeypersDeriveTheirShares(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, hourRounds)
	startNodes(slices.Concat(c.registries, c.keypers[:3], c.gateways)...)
	entry := c.waitForSecondEpoch()
	wipeNodes(c.keypers[:3]...)
	// One registry node is enough, although it has no leader.
	stopNodes(c.registries[:2]...)
	startNodes(c.keypers...)
	c.waitForShares(entry, c.keypers...)

	stopNodes(slices.Concat(c.registries, c.keypers, c.gateways)...)
	startNodes(c.keypers[0])
	c.waitForShares(entry, c.keypers[0])
}

func TestScheduleSurvivesAWipedAndThenARestartedRegistry(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, 10)
	c.startAll()
	before := c.waitForEpochAfter(2)
	wipeNodes(c.registries[0])
	startNodes(c.registries[0])
	c.WaitUntil("the wiped node votes", func() bool { return c.registries[0].runtime.GetStatus().GetRaftState() == "follower" })

	wipeNodes(c.gateways...)
	stopNodes(c.registries...)
	startNodes(slices.Concat(c.registries, c.gateways)...)
	c.waitForShares(c.waitForEpochAfter(c.keypers[0].getLastEntry().Assignment.Epoch+1), c.keypers[0])
	after, err := c.gateways[0].follower.FetchEntry(t.Context(), before.Assignment.FirstRound)
	if err != nil || after.Assignment.Assignment != before.Assignment.Assignment {
		t.Fatalf("assignment %+v became %+v, error %v", before.Assignment, after, err)
	}
}

func TestEpochIsExtendedBelowTheThresholdAndTheDKGResumes(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, 10)
	c.startAll()
	c.waitForEpochAfter(0)
	stopNodes(c.keypers[2:]...)
	outageEnd := c.gateways[0].getLastEntry().Assignment.LastRound + 30
	c.WaitUntil("the schedule is extended", func() bool { return c.gateways[0].getLastEntry().Assignment.LastRound > outageEnd })
	extended := c.gateways[0].getLastEntry().Assignment.Epoch
	c.holdErasure()
	startNodes(c.keypers[2])
	c.waitForShares(c.waitForEpochAfter(extended), c.keypers[:3]...)
}

func TestRequestedDKGStartsAfterTheLastScheduledRound(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	c.startAll()
	before := c.waitForSecondEpoch()
	server := httptest.NewServer(c.registries[0].runtime.Admin)
	defer server.Close()
	response, err := tuvalov1connect.NewRegistryAdminServiceClient(server.Client(), server.URL).RequestDkg(t.Context(), connect.NewRequest(&tuvalov1.RequestDkgRequest{}))
	require.NoError(t, err)
	after := c.waitForEpochAfter(before.Assignment.Epoch).Assignment
	if uint64(after.Epoch) < response.Msg.GetEpoch() || uint64(after.FirstRound) != response.Msg.GetFirstRound() || after.FirstRound != before.Assignment.LastRound+1 {
		t.Fatalf("assignment %+v does not match the response %v", after.Assignment, response.Msg)
	}

	public := httptest.NewServer(c.registries[0].runtime.Public)
	defer public.Close()
	_, err = tuvalov1connect.NewRegistryAdminServiceClient(public.Client(), public.URL).RequestDkg(t.Context(), connect.NewRequest(&tuvalov1.RequestDkgRequest{}))
	if connect.CodeOf(err) != connect.CodeUnimplemented {
		t.Fatalf("an operator call on the public listener gave %v, expected unimplemented", err)
	}
}

func TestKeyperCannotPostTheLeadersCommands(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	c.startAll()
	entry := c.waitForSecondEpoch()
	keyper, target, epoch := c.keypers[0].runtime, c.registries[0].Identity, entry.Assignment.Epoch
	c.WaitUntil("the keyper is connected", func() bool { return keyper.Mesh.IsConnected(target) })
	for _, command := range []*peerpb.RegistryCommand{
		{Kind: &peerpb.RegistryCommand_BoardEntry{BoardEntry: dkg.NewSession(keyper.Chain.ID, epoch, entry.Epoch.Roster).NewLeaderEntry(dkg.KindAbort).Bytes()}},
		{Kind: &peerpb.RegistryCommand_StartDkg{StartDkg: uint64(epoch + 1)}},
		{Kind: &peerpb.RegistryCommand_RequestDkg{RequestDkg: uint64(epoch + 1)}},
		{Kind: &peerpb.RegistryCommand_Assign{Assign: &peerpb.RegistryAssign{Epoch: uint64(epoch), FirstRound: uint64(entry.Assignment.LastRound + 1), LastRound: 1 << 30}}},
	} {
		encoded, err := proto.Marshal(command)
		require.NoError(t, err)
		if _, err := keyper.Mesh.Call(t.Context(), target, transport.KindBoardPost, encoded); err == nil {
			t.Errorf("the registry accepted %v from a keyper", command)
		}
	}
}

// To a node that is still in the dealing phase, an endorsement is in the wrong phase, like one that comes too late.
func TestLaggingNodeDoesNotCallAPostRedundant(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, hourRounds)
	for _, n := range c.keypers {
		n.isPassive = true
	}
	c.startAll()
	keyper, lagging := c.keypers[0].runtime, c.registries[2]
	c.WaitUntil("a DKG", func() bool { return lagging.runtime.GetStatus().GetDkg().GetPhase() == dkg.PhaseDealing.String() })
	c.blockLinks(lagging, c.registries[:2]...)
	epoch := network.Epoch(lagging.runtime.GetStatus().GetDkg().GetEpoch())
	header := slices.Clone(dkg.NewSession(keyper.Chain.ID, epoch, &c.Genesis.Roster).NewLeaderEntry(dkg.KindAbort).Bytes())
	header[1] = byte(dkg.KindEndorsement)
	const authorSize = 2
	body := make([]byte, authorSize+len(network.Hash{})+2*len(network.Signature{}))
	encoded, err := proto.Marshal(&peerpb.RegistryCommand{Kind: &peerpb.RegistryCommand_BoardEntry{BoardEntry: append(header, body...)}})
	require.NoError(t, err)
	post := func(target *testNode) error {
		_, err := keyper.Mesh.Call(t.Context(), target.Identity, transport.KindBoardPost, encoded)
		return err
	}
	c.WaitUntil("a current node drops the post", func() bool { return post(c.registries[0]) == nil })
	c.WaitUntil("the keyper is connected", func() bool { return keyper.Mesh.IsConnected(lagging.Identity) })
	require.Error(t, post(lagging))
}

// The threshold equals the committee size, so no DKG completes without the keyper whose disk fails.
func TestDiskFailureAtEveryWriteOfAKeyperEndsWithAUsableEpoch(t *testing.T) {
	t.Parallel()
	for failingIndex, isReached := int64(1), true; isReached && !t.Failed(); failingIndex++ {
		t.Run(fmt.Sprint(failingIndex), func(t *testing.T) {
			c := newFixture(t, 1, 2, hourRounds)
			faulty, disk := c.keypers[0], faultfs.NewCrashFS(uint64(failingIndex))
			faulty.Environment.FS = disk
			startNodes(faulty)
			var operationCount atomic.Int64
			disk.SetHook(func(errorfs.Op) error {
				if operationCount.Add(1) >= failingIndex {
					return syscall.EIO
				}
				return nil
			})
			startNodes(c.registries[0], c.keypers[1], c.gateways[0])
			c.WaitUntil("the keyper has failed or finished", func() bool { return faulty.Server.HasExited() || faulty.follower.GetEntryCount() > 0 })
			_ = faulty.Server.Stop() // The injected failure may have stopped it.
			isReached = operationCount.Load() >= failingIndex

			faulty.Environment.FS = disk.LosePowerKeeping(0)
			c.blockLinks(faulty, c.nodes...)
			startNodes(faulty)
			if entry := c.gateways[0].getLastEntry(); entry != nil && !slices.Contains(faulty.listStoredShares(), entry.Assignment.Epoch) {
				t.Fatalf("the keyper endorsed epoch %d without a durable share", entry.Assignment.Epoch)
			}
			c.restoreLinks()
			c.waitForShares(c.waitForEpochAfter(0), c.keypers...)
		})
	}
}

func TestRegistryStopsCheckingAFloodOfPosts(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	c.startAll()
	// A late complaint of epoch 1 that is as long as 100 complaints.
	entry := append([]byte{1, byte(dkg.KindLateComplaint), 9: 1}, make([]byte, 100*258)...)
	encoded, err := proto.Marshal(&peerpb.RegistryCommand{Kind: &peerpb.RegistryCommand_BoardEntry{BoardEntry: entry}})
	require.NoError(t, err)
	c.waitForEpochAfter(0)
	c.WaitUntil("a post is refused for its rate", func() bool {
		_, err := c.keypers[0].runtime.Mesh.Call(t.Context(), c.registries[0].Identity, transport.KindBoardPost, encoded)
		return err != nil && strings.Contains(err.Error(), "rate limit")
	})
}
