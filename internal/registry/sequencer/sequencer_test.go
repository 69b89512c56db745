package sequencer_test

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/auctionlog"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const period = 100 * time.Millisecond

type testNode = devnettest.InProcessNode

// fixture has 4 keypers with threshold 3 and 3 registry nodes. Each of its 2 gateways is a bare copy of the log.
type fixture struct {
	wait.Waiter
	*devnettest.InProcessCluster
	t                   *testing.T
	ctx                 context.Context
	keypers, registries []*testNode
	logs                [2]*auctionlog.Log
	publicKey           network.G1
}

func startFixture(t *testing.T) *fixture {
	f := startFixtureWithoutKey(t)
	key, err := f.logs[0].WaitKey(f.ctx)
	require.NoError(t, err)
	f.publicKey = key.Record.PublicKey
	return f
}

func startFixtureWithoutKey(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{t: t, ctx: devnettest.NewContext(t)}
	f.Waiter = wait.Waiter{Test: t, Timeout: wait.Timeout, Context: f.ctx}
	f.InProcessCluster = devnettest.OpenInProcess(f.ctx, t, devnet.Options{KeyperCount: 4, RegistryCount: 3, GatewayCount: len(f.logs), Period: period})
	f.keypers, f.registries = f.GetNodes(network.RoleKeyper), f.GetNodes(network.RoleRegistry)
	for _, member := range f.GetNodes() {
		member.Environment.FS = faultfs.NewCrashFS(1)
	}
	for index, gateway := range f.GetNodes(network.RoleGateway) {
		gateway.Setup = func(runtime *node.Runtime) error {
			follower, err := registrysync.New(registrysync.NewConfig(runtime))
			if err == nil {
				f.logs[index], err = auctionlog.New(runtime.GetHost(), runtime.Data, follower)
			}
			return err
		}
	}
	f.StartNodes()
	// Copies of the disks from before the promotions would need a recovery.
	for _, registry := range f.registries {
		f.WaitUntil("the vote of "+registry.Name, func() bool {
			readMetric := func(name string) float64 { return devnettest.RequireRuntimeMetric(t, registry.Server.Runtime, name) }
			return readMetric("tuvalo_replication_voting") == 1 && int(readMetric("tuvalo_replication_voters")) == len(f.registries)
		})
	}
	return f
}

func getDisk(member *testNode) *faultfs.CrashFS { return member.Environment.FS.(*faultfs.CrashFS) }

// copyDisks returns the function that restarts members with their present disks.
func copyDisks(members ...*testNode) (restore func()) {
	var disks []*faultfs.CrashFS
	for _, member := range members {
		disks = append(disks, getDisk(member).LosePowerKeeping(0))
	}
	return func() {
		devnettest.StopNodes(members...)
		for index, member := range members {
			member.Environment.FS = disks[index]
			member.Start()
		}
	}
}

func (f *fixture) newCreate(name string, delay time.Duration) auction.Command {
	opening := f.Genesis.GetDueRound(time.Now().Add(delay))
	terms := auction.Terms{EarliestRound: opening, LatestRound: opening + 100_000, BeforeClose: auction.AllPermissions, AfterClose: auction.AllPermissions}
	return auction.Command{
		Definition: auction.Definition{MarketID: f.Genesis.ComputeID(), Name: name, PublicKey: f.publicKey, Terms: terms},
		Version:    1, Action: auction.ActionCreate, ClosingRound: opening, OpeningRound: opening, LastRound: terms.LatestRound,
	}
}

func newChange(previous auction.Command, action auction.Action) auction.Command {
	return auction.Command{Definition: previous.Definition, Version: previous.Version + 1, Action: action, LastRound: previous.LastRound}
}

// submit returns the auction that the acknowledgement proves.
func (f *fixture) submit(ctx context.Context, command auction.Command) (*auction.Auction, error) {
	chain := network.NewChain(f.Genesis)
	signed, err := command.Sign(chain.ID, credential.Credential{Key: f.ExchangeKey})
	if err != nil {
		return nil, err
	}
	excerpts, err := f.logs[0].Submit(ctx, signed)
	if err != nil {
		return nil, err
	}
	return auction.VerifyHistory(chain, command.Name, excerpts)
}

func (f *fixture) requireRecorded(command auction.Command) auction.Command {
	f.t.Helper()
	recorded, err := f.submit(f.ctx, command)
	require.NoError(f.t, err)
	require.GreaterOrEqual(f.t, recorded.Version, command.Version)
	return command
}

func (f *fixture) getStatus(log *auctionlog.Log, name string) (status auction.Status) {
	log.View(func(state *auction.State) {
		if found := state.FindAuction(f.Genesis.ComputeID(), name); found != nil {
			status = found.Status
		}
	})
	return status
}

func (f *fixture) waitForLeaderWarning() {
	f.WaitUntil("the leader's warning", func() bool {
		return slices.ContainsFunc(f.registries, func(member *testNode) bool {
			return strings.Contains(strings.Join(member.Server.Runtime.GetStatus().GetWarnings(), "\n"), "no auction can be changed or locked")
		})
	})
}

func TestConcurrentCommandsAreRecordedOnceOrRefusedWithTheirCause(t *testing.T) {
	f := startFixture(t)
	const auctionCount = 60
	var calls sync.WaitGroup
	for index := range auctionCount {
		create := f.newCreate(fmt.Sprint("lot-", index), time.Hour+time.Duration(index)*period)
		for range 2 {
			calls.Go(func() {
				_, err := f.submit(f.ctx, create)
				assert.NoError(t, err)
			})
		}
	}
	calls.Wait()
	require.NoError(t, f.logs[1].WaitCurrent(f.ctx))
	f.logs[1].View(func(state *auction.State) { assert.Len(t, slices.Collect(state.ListAuctions(0)), auctionCount) })

	create := f.requireRecorded(f.newCreate("tender", 2*time.Hour))
	f.requireRecorded(newChange(create, auction.ActionCancel))
	f.requireRecorded(create)
	// A later call signs a later LastRound.
	repeated := newChange(create, auction.ActionCancel)
	repeated.LastRound++
	f.requireRecorded(repeated)
	_, err := f.submit(f.ctx, newChange(create, auction.ActionHalt))
	require.ErrorIs(t, err, auction.ErrTooLate)
	_, err = f.submit(f.ctx, f.newCreate("tender", 3*time.Hour))
	require.ErrorIs(t, err, auction.ErrConflict)
	_, err = f.submit(f.ctx, newChange(f.newCreate("absent", time.Hour), auction.ActionHalt))
	require.ErrorIs(t, err, auction.ErrUnknown)
}

func TestCancellationAfterTheDeadlineIsRefusedDespiteAnOutage(t *testing.T) {
	f := startFixture(t)
	f.requireRecorded(f.newCreate("distant", time.Hour))
	var create auction.Command
	// On a slow machine the deadline can pass before the creation.
	for attempt, isCreated := 1, false; !isCreated; attempt++ {
		create = f.newCreate("tender", auction.ChangeLead+time.Duration(attempt)*time.Second)
		_, err := f.submit(f.ctx, create)
		if isCreated = err == nil; !isCreated {
			require.ErrorIs(t, err, auction.ErrTooLate)
		}
	}
	devnettest.StopNodes(f.registries...)
	f.WaitUntil("the deadline", func() bool {
		return f.Genesis.GetDueRound(time.Now()) >= auction.GetChangeDeadline(f.Genesis, create.OpeningRound)
	})
	countOverdueLocks := func() float64 {
		return devnettest.RequireRuntimeMetric(t, f.GetNodes(network.RoleGateway)[0].Server.Runtime, "tuvalo_auction_overdue_locks")
	}
	// On a slow machine the lock can precede the outage.
	require.True(t, countOverdueLocks() == 1 || f.getStatus(f.logs[0], "tender") == auction.StatusLocked)
	f.registries[1].Start()
	f.registries[2].Start()
	_, err := f.submit(f.ctx, newChange(create, auction.ActionCancel))
	require.ErrorIs(t, err, auction.ErrTooLate)
	f.WaitUntil("the lock", func() bool { return f.getStatus(f.logs[1], "tender") == auction.StatusLocked })
	f.WaitUntil("no overdue lock", func() bool { return countOverdueLocks() == 0 })
}

// abandonBeforeVotes cancels submit once the registry has signed its record. No keyper can save a vote before unblock.
func (f *fixture) abandonBeforeVotes(submit func(context.Context) error) (unblock func()) {
	var blockedCount atomic.Int32
	blocked := make(chan struct{})
	unblock = sync.OnceFunc(func() { close(blocked) })
	f.t.Cleanup(unblock)
	for _, keyper := range f.keypers {
		f.WaitUntil("a synced copy", func() bool { return countStoredRecords(f.t, keyper) == f.logs[0].GetIndex() })
		getDisk(keyper).SetHook(func(operation errorfs.Op) error {
			if faultfs.IsSync(operation) && path.Base(path.Dir(operation.Path)) == auctionlog.Subdirectory {
				blockedCount.Add(1)
				<-blocked
			}
			return nil
		})
	}
	submitContext, cancel := context.WithCancel(f.ctx)
	var call sync.WaitGroup
	call.Go(func() { assert.ErrorIs(f.t, submit(submitContext), context.Canceled) })
	f.WaitUntil("the votes", func() bool { return int(blockedCount.Load()) >= len(f.keypers) })
	cancel()
	call.Wait()
	return unblock
}

// Only the proposal at the keypers remembers the cancellation: the registry has signed it, and no keyper has saved its vote.
func TestRestoredRegistryFinishesTheRecordThatItHasSigned(t *testing.T) {
	f := startFixture(t)
	create := f.requireRecorded(f.newCreate("tender", time.Hour))
	restoreRegistry := copyDisks(f.registries...)
	unblock := f.abandonBeforeVotes(func(ctx context.Context) error {
		_, err := f.submit(ctx, newChange(create, auction.ActionCancel))
		return err
	})
	devnettest.StopNodes(f.registries...)
	restoreKeypers := copyDisks(f.keypers...)
	unblock()
	restoreKeypers()
	restoreRegistry()

	_, err := f.submit(f.ctx, newChange(create, auction.ActionHalt))
	require.ErrorIs(t, err, auction.ErrTooLate)
	// Nobody has acknowledged the cancellation, so WaitCurrent need not include it.
	f.WaitUntil("the decision", func() bool { return f.isDecided("tender") })
	require.Equal(t, auction.StatusCancelled, f.getStatus(f.logs[1], "tender"))
}

// The restored registry has no long-term epoch, so nothing but the keypers' proposal calls for a record.
func TestRestoredRegistryFinishesTheFirstRecord(t *testing.T) {
	f := startFixtureWithoutKey(t)
	require.NoError(t, f.logs[0].WaitCurrent(f.ctx))
	restoreRegistry := copyDisks(f.registries...)
	unblock := f.abandonBeforeVotes(func(ctx context.Context) error {
		_, err := f.logs[0].WaitKey(ctx)
		return err
	})
	devnettest.StopNodes(f.registries...)
	unblock()
	restoreRegistry()

	require.NoError(t, f.logs[0].WaitIndex(f.ctx, 1))
	key, err := f.logs[0].WaitKey(f.ctx)
	require.NoError(t, err)
	f.publicKey = key.Record.PublicKey
	f.requireRecorded(f.newCreate("tender", time.Hour))
}

// countStoredRecords returns the head that member would have after a power loss.
func countStoredRecords(t *testing.T, member *testNode) uint64 {
	data, err := datadir.OpenStopped(getDisk(member).LosePowerKeeping(0), member.Config.DataDirectory)
	require.NoError(t, err)
	defer data.Close()
	stored, err := auctionlog.Open(data, func() *network.Chain { return member.Server.Runtime.Chain })
	require.NoError(t, err)
	require.NoError(t, stored.Replay(t.Context()))
	return stored.GetIndex()
}

func TestRestoredRegistryDoesNotHideAnAcknowledgedCancellation(t *testing.T) {
	f := startFixture(t)
	create := f.requireRecorded(f.newCreate("tender", time.Hour))
	gateways := f.GetNodes(network.RoleGateway)
	restoreRegistry := copyDisks(f.registries...)
	gateways[1].Stop()
	f.requireRecorded(newChange(create, auction.ActionCancel))
	gateways[0].Stop()
	f.Links.Block(func(from, to string) bool {
		return from == gateways[1].PeerAddress && slices.ContainsFunc(f.keypers, func(keyper *testNode) bool { return keyper.PeerAddress == to })
	})
	devnettest.StopNodes(f.keypers...)
	restoreRegistry()
	gateways[1].Start()
	shortContext, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	require.ErrorIs(t, f.logs[1].WaitCurrent(shortContext), context.DeadlineExceeded)

	for _, keyper := range f.keypers {
		keyper.Start()
	}
	require.NoError(t, f.logs[1].WaitCurrent(f.ctx))
	require.Equal(t, auction.StatusCancelled, f.getStatus(f.logs[1], "tender"))
}

// The cancellation is at two registry nodes. One of them returns with an old disk, and the other is down.
func TestRestoredRegistryNodeCopiesAPeerOfEveryMajorityInAKeyperOutage(t *testing.T) {
	f := startFixture(t)
	create := f.requireRecorded(f.newCreate("tender", time.Hour))
	lagging, restored, holder, gateways := f.registries[0], f.registries[1], f.registries[2], f.GetNodes(network.RoleGateway)
	restore := copyDisks(restored)
	require.NoError(t, f.logs[1].WaitCurrent(f.ctx))
	callAs := func(caller, peer *testNode, kind transport.Kind) error {
		_, err := caller.Server.Runtime.Mesh.Call(f.ctx, peer.Identity, kind, nil)
		return err
	}
	for _, registry := range f.registries {
		wait.Until(t, func() error { return callAs(holder, registry, transport.KindAuctionCoverage) })
	}
	gateways[1].Stop()
	f.Links.Block(func(from, _ string) bool { return from == lagging.PeerAddress })
	f.requireRecorded(newChange(create, auction.ActionCancel))
	devnettest.StopNodes(append(slices.Clone(f.keypers), gateways[0])...)
	f.Links.Block(func(from, _ string) bool { return from == holder.PeerAddress })
	restore()
	gateways[1].Start()
	f.WaitUntil("the attempt to copy the lagging node", func() bool {
		return strings.Contains(fmt.Sprint(callAs(lagging, restored, transport.KindAuctionReadIndex)), "1 of the 3 registry nodes have caught up")
	})

	f.Links.Block(func(string, string) bool { return false })
	wait.Until(t, func() error { return callAs(lagging, restored, transport.KindAuctionReadIndex) })
	holder.Stop()
	require.NoError(t, f.logs[1].WaitCurrent(f.ctx))
	require.Equal(t, auction.StatusCancelled, f.getStatus(f.logs[1], "tender"))
}

func TestRecordNeedsTheThresholdAndWipedKeyperVotesAgain(t *testing.T) {
	f := startFixture(t)
	create := f.requireRecorded(f.newCreate("tender", time.Hour))
	devnettest.StopNodes(f.keypers[:2]...)
	shortContext, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	_, err := f.submit(shortContext, newChange(create, auction.ActionHalt))
	require.ErrorIs(t, err, context.DeadlineExceeded)
	f.waitForLeaderWarning()

	f.keypers[0].Environment.FS = faultfs.NewCrashFS(2)
	f.keypers[0].Start()
	halt := f.requireRecorded(newChange(create, auction.ActionHalt))
	f.requireRecorded(newChange(halt, auction.ActionCancel))
}

// The gateway of this test checks no revocation, like one that lies.
func TestLeaderRefusesTheCommandOfARevokedCredential(t *testing.T) {
	f := startFixture(t)
	networkID := f.Genesis.ComputeID()
	delegate, err := credential.Issue(f.ExchangeKey, networkID, networkID, "desk", time.Hour, credential.ScopeManageAuctions)
	require.NoError(t, err)
	submitAsDelegate := func(command auction.Command) error {
		signed, err := command.Sign(networkID, delegate)
		require.NoError(t, err)
		_, err = f.logs[0].Submit(f.ctx, signed)
		return err
	}
	create := f.newCreate("tender", time.Hour)
	require.NoError(t, submitAsDelegate(create))

	id, mesh := network.GetIdentity(delegate.Key), f.GetNodes(network.RoleGateway)[0].Server.Runtime.Mesh
	revocations, err := proto.Marshal(&peerpb.Revocations{Revocations: []*peerpb.Revocation{{Subject: id[:], IsCredential: true}}})
	require.NoError(t, err)
	for _, registry := range f.registries {
		wait.Until(t, func() error {
			_, err := mesh.Call(f.ctx, registry.Identity, transport.KindRevocations, revocations)
			return err
		})
	}
	require.ErrorIs(t, submitAsDelegate(newChange(create, auction.ActionCancel)), auction.ErrUnauthorized)
	require.NoError(t, submitAsDelegate(create), "a recorded command stays valid")
}

func TestWaitingCommandsLeaveTheGatewayItsOtherCallsToTheRegistry(t *testing.T) {
	f := startFixture(t)
	devnettest.StopNodes(f.keypers...)
	ctx, cancel := context.WithCancel(f.ctx)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	for index := range 100 {
		calls.Go(func() { _, _ = f.submit(ctx, f.newCreate(fmt.Sprint("lot-", index), time.Hour)) })
	}
	f.waitForLeaderWarning()
	for _, registry := range f.registries {
		_, err := f.GetNodes(network.RoleGateway)[0].Server.Runtime.Mesh.Call(f.ctx, registry.Identity, transport.KindAuctionFetch, nil)
		require.NotContains(t, fmt.Sprint(err), "overloaded")
	}
}

// A refusal promises that the command is never recorded, but the keypers hold this one as the proposal.
func TestRevocationDoesNotRefuseACommandThatIsStillRecorded(t *testing.T) {
	f := startFixture(t)
	networkID := f.Genesis.ComputeID()
	desk, err := credential.Issue(f.ExchangeKey, networkID, networkID, "desk", time.Hour, credential.ScopeManageAuctions)
	require.NoError(t, err)
	submitAsDesk := func(ctx context.Context, command auction.Command) error {
		signed, err := command.Sign(networkID, desk)
		if err == nil {
			_, err = f.logs[0].Submit(ctx, signed)
		}
		return err
	}
	halt := newChange(f.requireRecorded(f.newCreate("tender", time.Hour)), auction.ActionHalt)
	unblock := f.abandonBeforeVotes(func(ctx context.Context) error { return submitAsDesk(ctx, halt) })

	id, mesh := network.GetIdentity(desk.Key), f.GetNodes(network.RoleGateway)[0].Server.Runtime.Mesh
	revoke := transport.NewCall[peerpb.GenerationResponse](mesh, transport.KindRevocations,
		&peerpb.Revocations{Revocations: []*peerpb.Revocation{{Subject: id[:], IsCredential: true}}})
	for _, registry := range f.Genesis.Roster.Registries {
		f.WaitUntil("the revocation", func() bool { _, err := revoke(f.ctx, registry.Identity); return err == nil })
	}
	shortContext, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	require.ErrorIs(t, submitAsDesk(shortContext, halt), context.DeadlineExceeded)

	unblock()
	require.NoError(t, submitAsDesk(f.ctx, halt))
	require.ErrorIs(t, submitAsDesk(f.ctx, newChange(halt, auction.ActionCancel)), auction.ErrUnauthorized)
}

func (f *fixture) isDecided(name string) bool {
	return f.logs[1].WaitDecided(f.ctx, f.Genesis.ComputeID(), name)
}

func TestCommandIsNotProposedWithoutAThresholdOfKeypers(t *testing.T) {
	f := startFixture(t)
	create := f.requireRecorded(f.newCreate("tender", time.Hour))
	devnettest.StopNodes(f.keypers[:2]...)
	cancellation := newChange(create, auction.ActionCancel)
	cancellation.LastRound = f.Genesis.GetDueRound(time.Now().Add(time.Second))
	shortContext, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	_, err := f.submit(shortContext, cancellation)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	f.WaitUntil("the command's last round", func() bool { return f.Genesis.GetDueRound(time.Now()) > cancellation.LastRound })

	f.keypers[0].Start()
	f.requireRecorded(f.newCreate("later", time.Hour))
	require.Equal(t, auction.StatusScheduled, f.getStatus(f.logs[0], "tender"))
}

func TestProposedCommandIsUndecidedUntilItIsFinal(t *testing.T) {
	f := startFixture(t)
	create := f.requireRecorded(f.newCreate("tender", time.Hour))
	f.requireRecorded(f.newCreate("other", time.Hour))
	f.WaitUntil("a decided auction", func() bool { return f.isDecided("tender") })
	unblock := f.abandonBeforeVotes(func(ctx context.Context) error {
		_, err := f.submit(ctx, newChange(create, auction.ActionCancel))
		return err
	})
	require.False(t, f.isDecided("tender"))
	f.WaitUntil("the other auction", func() bool { return f.isDecided("other") })

	// The next leader cannot read the proposal, and no registry node remembers the probe.
	devnettest.StopNodes(f.registries...)
	restartKeypers := copyDisks(f.keypers...)
	unblock()
	devnettest.StopNodes(f.keypers...)
	for _, registry := range f.registries {
		registry.Start()
	}
	require.False(t, f.isDecided("tender"))

	restartKeypers()
	f.WaitUntil("the decision", func() bool { return f.isDecided("tender") })
	require.Equal(t, auction.StatusCancelled, f.getStatus(f.logs[1], "tender"))
}
