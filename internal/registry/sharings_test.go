package registry_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// lockReleases implements epochkeys.LockReleases for all keypers of a fixture.
type lockReleases struct {
	durableThrough atomic.Uint64
	// CheckDurable fails while lacksRelease is set, and CheckArchived while lacksAttestations is. refusedCheckCount counts those calls.
	lacksRelease, lacksAttestations atomic.Bool
	refusedCheckCount               atomic.Int64
}

func (l *lockReleases) GetDurableThrough() network.Round {
	return network.Round(l.durableThrough.Load())
}

func (l *lockReleases) CheckDurable(lock network.Round) error {
	return l.refuseIf(&l.lacksRelease, lock)
}

func (l *lockReleases) CheckArchived(_ context.Context, lock network.Round) error {
	return l.refuseIf(&l.lacksAttestations, lock)
}

func (l *lockReleases) refuseIf(isRefused *atomic.Bool, lock network.Round) error {
	if !isRefused.Load() {
		return nil
	}
	l.refusedCheckCount.Add(1)
	return fmt.Errorf("lock %d is not handed over", lock)
}

func (c *fixture) waitForLongTermKey() *network.VerifiedEpoch {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	key, err := c.gateways[0].auctions.WaitKey(ctx)
	require.NoError(c.t, err)
	return key
}

// createAuction records an auction under key that opens after delay.
func (c *fixture) createAuction(name string, key *network.VerifiedEpoch, delay time.Duration) {
	c.t.Helper()
	chain, round := c.gateways[0].follower.GetChain(), c.Genesis.GetDueRound(time.Now().Add(delay))
	command := auction.Command{
		Definition: auction.Definition{
			MarketID: chain.MarketID, Name: name, PublicKey: key.Record.PublicKey, Terms: auction.Terms{EarliestRound: round, LatestRound: round},
		},
		Version: 1, Action: auction.ActionCreate, ClosingRound: round, OpeningRound: round, LastRound: round,
	}
	signed, err := command.Sign(chain.ID, credential.Credential{Key: c.ExchangeKey})
	require.NoError(c.t, err)
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	_, err = c.gateways[0].auctions.Submit(ctx, signed)
	require.NoError(c.t, err)
}

func (c *fixture) readSharings() (sharings *auction.Sharings) {
	c.gateways[0].auctions.View(func(state *auction.State) { sharings = state.GetSharings(0) })
	return sharings
}

// waitForHandover returns the sharings once the log's committee is that of the latest roster.
func (c *fixture) waitForHandover(rosterVersion uint64) (sharings *auction.Sharings) {
	c.t.Helper()
	c.WaitUntil(fmt.Sprintf("the long-term keys are handed over to roster version %d", rosterVersion), func() bool {
		sharings = c.readSharings()
		return sharings.Successor.Version == rosterVersion && len(sharings.Unshared) == 0
	})
	return sharings
}

func asEntry(sharing *network.VerifiedEpoch) *network.ScheduleEntry {
	entry := &network.ScheduleEntry{Epoch: sharing}
	entry.Assignment.Epoch = sharing.Record.Epoch
	return entry
}

func (n *testNode) hasFilesOf(sharing *network.VerifiedEpoch) bool {
	_, err := keystore.NewBoardStore(n.runtime.Data).LoadBoard(sharing.Record.Epoch)
	return !errors.Is(err, datadir.ErrNotFound) || slices.Contains(n.listStoredShares(), sharing.Record.Epoch)
}

func TestLongTermKeyIsResharedToAWhollyNewCommittee(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, 20)
	c.startAll()
	c.waitForSecondEpoch()
	require.Zero(t, c.registries[0].readMetric("tuvalo_dkg_long_term_boards"), "nobody has asked for a key")
	key := c.waitForLongTermKey()
	c.waitForShares(asEntry(key), c.keypers...)
	c.createAuction("tender", key, time.Hour)

	// Of the three dealers that are needed, one is down and one has to derive its share again.
	old, successors := c.keypers, c.addNodes(network.RoleKeyper, 4)
	wipeNodes(old[1])
	stopNodes(old[0])
	startNodes(old[1])
	startNodes(successors[1:]...)
	c.changeRoster(c.registries[0], successors, c.registries)
	sharings := c.waitForHandover(1)

	require.Len(t, sharings.Needed, 2)
	fresh, reshared := sharings.Needed[0].VerifiedEpoch, sharings.Needed[1].VerifiedEpoch
	require.NotEqual(t, key.Record.PublicKey, fresh.Record.PublicKey)
	require.Equal(t, key.Record.PublicKey, reshared.Record.PublicKey)
	for _, n := range old[1:] {
		c.WaitUntil(n.Name+" has erased the old sharing", func() bool { return !n.hasFilesOf(key) })
	}
	c.WaitUntil("the old board is pruned", func() bool { return c.registries[0].readMetric("tuvalo_dkg_long_term_boards") == 2 })
	c.waitForErasure(c.waitForTakeover())

	stopNodes(old[1:]...)
	wipeNodes(successors[1])
	startNodes(successors[:2]...)
	c.waitForShares(asEntry(fresh), successors...)
	c.waitForShares(asEntry(reshared), successors...)
	c.createAuction("next", fresh, time.Hour)
}

func TestStalledResharingDelaysTheRetirementButNoHourlyKey(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, 20)
	c.startAll()
	c.waitForSecondEpoch()
	key := c.waitForLongTermKey()
	// Its lock is due after 3 s.
	c.createAuction("early", key, 13*time.Second)
	c.createAuction("tender", key, time.Hour)
	c.WaitUntil("the lock", func() bool { return c.readSharings().Needed[0].LastLock == 1 })

	// These keypers vote on the log, but do not deal.
	old, successors := c.keypers, c.addNodes(network.RoleKeyper, 4)
	restartDealers := func(isPassive bool) {
		stopNodes(old[:2]...)
		old[0].isPassive, old[1].isPassive = isPassive, isPassive
		startNodes(old[:2]...)
	}
	restartDealers(true)
	startNodes(successors...)
	c.changeRoster(c.registries[0], successors, c.registries)
	lastRound := c.waitForTakeover()
	requireNoRetirement := func() {
		c.waitForTriggers(successors[0])
		round := max(lastRound, successors[0].getTriggeredRound()) + 3*network.Round(c.Genesis.EpochRounds)
		c.WaitUntil("three further epochs", func() bool { return successors[0].getTriggeredRound() >= round })
		c.waitForEpochAfter(c.gateways[0].getLastEntry().Assignment.Epoch)
		require.Less(t, c.gateways[0].follower.GetErasure().LastRound, lastRound)
	}
	c.WaitUntil("the handover has begun", func() bool { return len(c.readSharings().Unshared) == 1 })
	c.lockReleases.durableThrough.Store(1)
	requireNoRetirement()

	c.lockReleases.durableThrough.Store(0)
	restartDealers(false)
	c.waitForHandover(1)
	requireNoRetirement()
	c.waitForShares(asEntry(key), old...)

	c.lockReleases.durableThrough.Store(1)
	c.waitForErasure(lastRound)
}

func TestErasureWaitsForNoAttestationOfARetiredCommittee(t *testing.T) {
	t.Parallel()
	// The 56 epochs that end any wait for the auctions must outlast waitTimeout.
	c := newFixture(t, 1, 4, 30)
	c.startAll()
	c.waitForSecondEpoch()
	// Its lock is due after 3 s.
	c.createAuction("early", c.waitForLongTermKey(), 13*time.Second)
	c.WaitUntil("the lock", func() bool { return c.readSharings().Needed[0].LastLock == 1 })
	locks := &c.lockReleases
	locks.durableThrough.Store(1)

	// replaceKeypers requires that the erasure of the replaced keypers' last epoch waits until isRefused is cleared.
	replaceKeypers := func(isRefused *atomic.Bool) {
		isRefused.Store(true)
		successors := c.addNodes(network.RoleKeyper, 4)
		startNodes(successors...)
		c.changeRoster(c.registries[0], successors, c.registries)
		lastRound := c.waitForTakeover()
		locks.refusedCheckCount.Store(0)
		c.WaitUntil("refused checks", func() bool { return locks.refusedCheckCount.Load() >= 3*int64(len(successors)) })
		require.Less(t, c.gateways[0].follower.GetErasure().LastRound, lastRound)
		isRefused.Store(false)
		c.waitForErasure(lastRound)
	}
	replaceKeypers(&locks.lacksAttestations)

	// A restore of the gateways has lost the first committee's attestations. The third committee still needs the lock's release.
	locks.lacksAttestations.Store(true)
	replaceKeypers(&locks.lacksRelease)
}

func TestCheatedKeypersDeriveLongTermSharesFromARegistryThatHasLostTheBoard(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	registry, victim, present := c.registries[0], c.keypers[0], c.keypers[1:]
	present[0].isBadDealer = true
	startNodes(slices.Concat(c.registries, c.gateways, present)...)
	before := c.waitForSecondEpoch()
	restoreBackup := c.backUpNodes(registry)
	startNodes(registry)
	entry := asEntry(c.waitForLongTermKey())
	c.requestEpochAfter(before)
	c.waitForBoardCopies(entry, present...)

	restoreBackup()
	startNodes(registry)
	c.waitForBoardCopies(entry, registry)
	// The registry's file is now the only copy of the coverage proof that holds the victim's share.
	stopNodes(present...)
	startNodes(victim)
	c.waitForShares(entry, victim)
}

func TestRegistryRefusesADealingThatNamesNoRecordOfTheLog(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	c.startAll()
	c.waitForSecondEpoch()
	key := c.waitForLongTermKey()
	c.waitForShares(asEntry(key), c.keypers...)
	c.createAuction("tender", key, time.Hour)
	dealer := c.keypers[0]
	share, _ := dealer.manager.GetSecretShare(key.Record.Epoch)
	c.restartKeypers(true)
	var head atomic.Pointer[peerpb.BoardHead]
	dealer.runtime.Mesh.Handle(transport.KindBoardHead, func(_ network.Identity, payload []byte) {
		if received := new(peerpb.BoardHead); proto.Unmarshal(payload, received) == nil {
			head.Store(received)
		}
	})
	successors := c.addNodes(network.RoleKeyper, 4)
	startNodes(successors...)
	c.changeRoster(c.registries[0], successors, c.registries)

	postDealing := func(logHead dkg.LogHead) error {
		boards := head.Load().GetSharings()
		if len(boards) == 0 || boards[len(boards)-1].GetPreviousEpoch() == 0 {
			return errors.New("no resharing is running")
		}
		board, chain := boards[len(boards)-1], dealer.follower.GetChain()
		session, err := schedule.NewSession(chain.ID, network.Epoch(board.GetEpoch()), chain.GetLatestRoster(), board.GetCoverage(), key)
		require.NoError(t, err)
		step, err := session.Reshare(dealer.keys.Identity, share, logHead, rand.Reader, func() {})
		require.NoError(t, err)
		encoded, err := proto.Marshal(schedule.NewEntryCommand(step.Entry, step.CoverageProof))
		require.NoError(t, err)
		_, err = dealer.runtime.Mesh.Call(t.Context(), c.registries[0].Identity, transport.KindBoardPost, encoded)
		return err
	}
	c.WaitUntil("the handover has begun", func() bool { return len(c.readSharings().Unshared) == 1 })
	log := c.readSharings()
	for _, logHead := range []dkg.LogHead{{Index: log.HeadIndex, Hash: network.Hash{1}}, {Index: log.HeadIndex + 1, Hash: log.HeadHash}} {
		c.WaitUntil(fmt.Sprintf("the refusal of head %v", logHead), func() bool {
			return strings.Contains(fmt.Sprint(postDealing(logHead)), "which this node does not have")
		})
	}
	c.WaitUntil("a dealing is accepted", func() bool { return postDealing(dkg.LogHead{Index: log.HeadIndex, Hash: log.HeadHash}) == nil })
}
