// Package registry is the registry server. It has two halves that share no lock:
// the clock, which ticks and answers probes without Raft or the disk, and the
// replicated log, which holds the rosters, the DKG boards and the schedule.
//
// The decisions of both halves are in packages trigger and schedule. This
// package only connects them to the mesh, the clock and the Raft group.
package registry

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/auctionlog"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/releaserelay"
	"github.com/tuvalo-exchange/tuvalo/internal/node/releaseseries"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/registry/sequencer"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/replicaadmin"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// GroupName names the registry's Raft group.
const GroupName = "registry"

// proposeTimeout bounds one proposal. Every command is idempotent, so the caller retries.
const proposeTimeout = 5 * time.Second

type server struct {
	keypers  *quorum.Client
	runtime  *node.Runtime
	follower *registrysync.Follower
	auctions *auctionlog.Log
	machine  *machine
	group    *replication.Group
	clock    *clock
	// getMarketFormat is that of the witness of generations.
	getMarketFormat func(marketID network.Hash) uint32
	// current is closed once the node holds what was confirmed before its start, or when it stops.
	current    chan struct{}
	confirmer  *confirmer
	termChecks termChecks
	// boardHead is the last head that was announced, or nil.
	boardHead atomic.Pointer[peerpb.BoardHead]
	// postBudgets maps a keyper's network.Identity to its *rate.Limiter.
	postBudgets   sync.Map
	boardPacer    *pacer
	coverageQueue *fairQueue
	// releasedLock is the lock through which a threshold of the keypers has synced every release.
	releasedLock  atomic.Uint64
	isLogReplayed atomic.Bool
	// boardCopyResults has the last result of copyBoard for each epoch whose board the log lacks.
	boardCopyResults atomic.Pointer[map[uint64]error]
	boardCopyDue     chan struct{}
	peerLevels       *peerLevels
	// remoteKeypers holds the keypers of the other registry nodes, while this one leads and reaches too few.
	remoteKeypers atomic.Pointer[keyperRoutes]
}

// Setup builds a registry node on runtime.
func Setup(runtime *node.Runtime) error {
	epochsAhead := runtime.Config.Registry.EpochsAhead
	if epochsAhead > schedule.MaxEpochsAhead {
		return fmt.Errorf("registry.epochs_ahead is %d, expected 1 to %d", epochsAhead, schedule.MaxEpochsAhead)
	} else if epochsAhead == 0 {
		epochsAhead = schedule.DefaultEpochsAhead
	}
	source, err := registrysync.New(registrysync.NewConfig(runtime))
	if err != nil {
		return err
	}
	s := &server{runtime: runtime, follower: source, boardPacer: newPacer(), coverageQueue: newCoverageQueue()}
	if s.auctions, err = auctionlog.New(runtime.GetHost(), runtime.Data, source); err != nil {
		return err
	}
	relay := newKeyperRelay(s)
	s.auctions.SetCaller(relay)
	s.peerLevels = newPeerLevels(runtime.Mesh)
	s.auctions.KeepCommittees(func() auction.LockNumber { return auction.LockNumber(s.releasedLock.Load()) }, source.KeepKeypers)
	s.current, s.boardCopyDue = make(chan struct{}), make(chan struct{}, 1)
	// A replica that reports itself caught up must already serve every roster and entry that it has applied.
	if s.machine, err = newMachine(runtime.Chain, s.publishSchedule); err != nil {
		return err
	}
	// An assignment cannot be withdrawn, and delays every later change of the keypers. A short schedule is easily extended.
	horizon := &replicaadmin.Setting{
		Key: "epochs_ahead", Rule: "the lowest value applies", Value: epochsAhead,
		FormatValue: func(value uint64) string { return fmt.Sprint(value) },
	}
	s.group, err = replication.Open(replication.Config{
		Settings: horizon.Encode(),
		Name:     GroupName, Directory: runtime.Data, Mesh: runtime.Mesh, Self: runtime.Self, Machine: s.machine, Log: runtime.Log, Metrics: runtime.Metrics,
		InitialMembers: replicaadmin.ListMembers(runtime.Chain, &runtime.Chain.Genesis.Roster, network.RoleRegistry),
		Bootstrap:      runtime.Config.Bootstrap,
		MaxFormat:      replication.CurrentFormat,
		// An entry that a later leader replaced may contradict what was published, and all of that is imported again.
		RebuildsFromCommit: true,
		RetriesOpen:        true,
	})
	if err != nil {
		return err
	}
	runtime.OnClose(s.group.Close)
	// The clock needs no disk, so a node whose writes wait for space still ticks, answers probes and countersigns.
	// They must wait from before the first task starts.
	retryContext, stopRetries := context.WithCancel(context.Background())
	runtime.Data.RetryWhileFull(retryContext)
	runtime.OnClose(func() error { stopRetries(); return nil })
	runtime.Go("disk space", func(ctx context.Context) error {
		<-ctx.Done()
		stopRetries()
		return nil
	})
	s.keypers = quorum.NewClient(runtime, source)
	registerMinimumService(runtime, s.keypers)
	horizon.Register(runtime, source, s.group)
	runtime.Go("replication", s.group.Run)
	replicaadmin.Register(runtime, source, s.group)
	replicaadmin.RegisterRecovery(runtime, source, s.group, s, nil)
	generations, err := witness.NewServer(runtime, source, s.group, s.keypers)
	if err != nil {
		return err
	}
	s.getMarketFormat = generations.GetMarketFormat
	s.clock = newClock(runtime, source, s.machine.assignmentCount.Load, generations.IsFenced)
	if err := registerAnchorService(s.clock, generations, s.auctions); err != nil {
		return err
	}

	sequencer.Start(sequencer.Config{
		Host: runtime.GetHost(), Key: runtime.Keys.Identity, Auctions: s.auctions, Follower: source, Group: s.group,
		Caller: relay, Keypers: quorum.NewRelayedClient(runtime, source, relay),
		ReadClock: s.clock.readTimeAndRound, ListSharings: s.listSharings, RequestKey: s.requestLongTermKey, IsRevoked: generations.IsCredentialRevoked,
		RecordsErasures: s.canDraftErasure, CheckPeersUpgraded: func() error { return s.checkPeersUpgraded(network.Roles...) },
	})
	source.SetSource(s)
	s.publishSchedule()
	runtime.Mesh.HandleCall(transport.KindBoardFetch, s.serveBoardFetch)
	runtime.Mesh.HandleCall(transport.KindBoardPost, s.serveBoardPost)
	runtime.Mesh.HandleCall(transport.KindConnectedKeypers, s.serveConnectedKeypers)
	releaserelay.Register(runtime.Mesh, source, releaseseries.NewRounds(source))
	releaserelay.Register(runtime.Mesh, source, releaseseries.StartLocks(runtime.GetHost(), s.auctions, source).GetSeries())
	runtime.Mesh.HandleConnect(s.sendBoardHead)
	runtime.Public.Handle(tuvalov1connect.NewRosterServiceHandler(s, node.BulkHandlerOptions))
	runtime.Admin.Handle(tuvalov1connect.NewRegistryAdminServiceHandler(s, node.HandlerOptions))
	s.confirmer = &confirmer{follower: source, keypers: s.keypers}
	source.SetLiftSource(s.keypers.IsLifted)
	scheduleChanges := source.Subscribe()
	runtime.Go("schedule confirmation", func(ctx context.Context) error { return s.confirmer.run(ctx, scheduleChanges) })
	runtime.Go("schedule survey", s.runFirstSurvey)
	runtime.Go("approval restorer", s.runApprovalRestorer)
	runtime.Go("proposal handover", s.runProposalHandover)
	keyperWitness, removals := s.newGroupWitness(), s.group.RequireConfirmedMemberships()
	runtime.Go("registry witness", keyperWitness.run)
	runtime.Go("removal confirmations", func(ctx context.Context) error { return keyperWitness.runRemovalConfirmations(ctx, removals) })
	runtime.Go("schedule publisher", s.runPublisher)
	runtime.Go("assignment signer", s.runSigner)
	runtime.Go("schedule planner", func(ctx context.Context) error { return s.runPlanner(ctx, horizon) })
	runtime.Go("release survey", s.runReleaseSurvey)
	runtime.Go("board copies", s.runBoardCopies)
	runtime.Go("keyper connectivity", s.runConnectivitySurvey)
	runtime.OnStatus(s.fillStatus)
	s.registerMetrics()
	return nil
}

// errRefused marks a command that the state machine refused when it was applied.
var errRefused = errors.New("refused")

// propose returns nil once command is applied at the leader or is redundant.
func (s *server) propose(ctx context.Context, command *peerpb.RegistryCommand) error {
	encoded, err := proto.Marshal(command)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, proposeTimeout)
	defer cancel()
	refusal, err := s.group.Propose(ctx, encoded)
	if err == nil && len(refusal) > 0 {
		return fmt.Errorf("%w: %s", errRefused, refusal)
	}
	return err
}

// submit proposes a command from outside the registry, unless the local state
// already refuses it. That keeps invalid and repeated requests out of the log.
func (s *server) submit(ctx context.Context, command *peerpb.RegistryCommand, verify func() error) error {
	check := func(state *schedule.State) error { return state.Check(command) }
	err := readState(s.machine, check)
	// A command for a phase that this node has not reached looks redundant too, and its sender would not repeat it.
	if errors.Is(err, schedule.ErrRedundant) {
		if err := s.waitReadIndex(ctx); err != nil {
			return err
		}
		err = readState(s.machine, check)
	}
	if err == nil && verify != nil {
		err = verify()
	}
	if errors.Is(err, schedule.ErrRedundant) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%w: %w", errRefused, err)
	}
	return s.propose(ctx, command)
}

func (s *server) fillStatus(status *tuvalov1.NodeStatus) {
	if err := s.follower.CheckCurrent(); err != nil {
		status.Problems = append(status.Problems, err.Error())
	}
	if readState(s.machine, (*schedule.State).IsRestoring) {
		status.Problems = append(status.Problems, schedule.ErrRestoring.Error())
	}
	if problem, warning := s.checkBoardCopies(); problem != nil {
		status.Problems = append(status.Problems, problem.Error())
	} else if warning != nil {
		status.Warnings = append(status.Warnings, warning.Error())
	}
	_, isListed := s.follower.GetChain().GetLatestRoster().FindMember(network.RoleRegistry, s.runtime.Self)
	if isListed && status.GetRaftState() != "learner" && s.group.GetCommitPath().IsLagging {
		status.Problems = append(status.Problems, "the replica lags behind its leader; check its disk and its links")
	}
	if s.runtime.Data.IsFull() {
		status.Problems = append(status.Problems, "the disk is full; free some bytes or inodes")
	}
	// A rolling restart stops the next node once this one is ready, and an anchor needs all but one.
	if s.clock.getUptime() <= anchor.Abstention {
		status.Problems = append(status.Problems, fmt.Sprintf("the node countersigns no bid set for %s after its start", anchor.Abstention))
	}
	if _, ok := s.clock.getAgreedTime(); !ok {
		status.Problems = append(status.Problems, "the node has not sampled the clocks of a registry majority")
	}
}
