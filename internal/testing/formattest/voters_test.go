package formattest

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/replicaadmin"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// votersArchiveName is a devnet with three voters in each group, in which
// addedRegistryName has replaced registry-0.
const (
	votersArchiveName = "voters.tar.gz"
	addedRegistryName = "registry-3"
	// receiverName is a non-voting gateway that was stopped in a snapshot transfer.
	receiverName = "gateway-3"
)

var (
	votingRegistryNames = []string{"registry-1", "registry-2", addedRegistryName}
	votingGatewayNames  = []string{"gateway-0", "gateway-1", "gateway-2"}
)

// votersRecord is the record of votersArchiveName.
type votersRecord struct {
	StoppedAt time.Time      `json:"stopped_at"`
	Calls     []recordedCall `json:"calls"`
	// Cursor is the attestation puller's checkpoint of the only keyper.
	Cursor network.Round `json:"cursor"`
	// OpenedRound is the first round with bids.
	OpenedRound network.Round `json:"opened_round"`
	// SurplusBid was refused, because its trader had used all reserved bids of its round.
	// It is nil from format 2 on, where a full round needs a segment of a million real bids.
	SurplusBid []byte `json:"surplus_bid,omitempty"`
	// BehindCursor is a round whose bids were stored after the receiver had copied past their keys.
	// It is nil in an archive without receiverName.
	BehindCursor *recordedRound `json:"behind_cursor,omitempty"`
}

func forEachVotersFixture(t *testing.T, check func(*testing.T, *fixture, votersRecord)) {
	forEachArchive(t, votersArchiveName, func(t *testing.T, f *fixture) {
		var recorded votersRecord
		readJSON(t, f.join(recordFileName), &recorded)
		check(t, f, recorded)
	})
}

// A replica that cannot read its files would rejoin, which its peers would hide.
func TestVotersResumeWithoutRejoining(t *testing.T) {
	forEachVotersFixture(t, func(t *testing.T, f *fixture, recorded votersRecord) {
		env := newEnvironment(recorded.StoppedAt)
		var servers []*server
		for _, name := range append(votingRegistryNames, votingGatewayNames...) {
			runCommand(t, "", "store", "verify", "--config", f.join("nodes", name, "config.toml"))
			servers = append(servers, f.startServer(t, env, name))
		}
		for _, s := range servers {
			wait.Until(t, func() error {
				if devnettest.RequireRuntimeMetric(t, s.runtime, "tuvalo_replication_voting") != 1 {
					return fmt.Errorf("%s does not vote: %v", s.name, s.runtime.GetStatus().GetProblems())
				}
				return nil
			})
			s.checkCalls(t, recorded.Calls)
			if rejoinCount, _ := devnettest.FindRuntimeMetric(s.runtime, "tuvalo_replication_rejoins_total"); rejoinCount != 0 || s.initialAppliedIndex == 0 {
				t.Errorf("%s started at index %v and rejoined %v times", s.name, s.initialAppliedIndex, rejoinCount)
			}
		}
	})
}

// The receiver's staging database lacks the bids behind its cursor, so it must start over.
func TestPartlyReceivedSnapshotIsReplaced(t *testing.T) {
	forEachVotersFixture(t, func(t *testing.T, f *fixture, recorded votersRecord) {
		if recorded.BehindCursor == nil {
			t.Skip("this version had no snapshot cursor")
		}
		env := newEnvironment(recorded.StoppedAt)
		runCommand(t, "", "store", "verify", "--config", f.join("nodes", receiverName, "config.toml"))
		for _, name := range append(votingRegistryNames, votingGatewayNames...) {
			f.startServer(t, env, name)
		}
		receiver := f.startServer(t, env, receiverName)
		receiver.checkCalls(t, recorded.Calls)
		receiver.checkPlaintexts(t, *recorded.BehindCursor)
		require.NotZero(t, devnettest.RequireRuntimeMetric(t, receiver.runtime, "tuvalo_replication_snapshots_installed_total"))
	})
}

// The two nodes are a majority of the new roster but not of the old one, for
// which the added node would wait without its registry-joined file.
func TestAddedRegistryNodeTicksWithoutTheOldRoster(t *testing.T) {
	forEachVotersFixture(t, func(t *testing.T, f *fixture, recorded votersRecord) {
		env := newEnvironment(recorded.StoppedAt)
		f.startServer(t, env, addedRegistryName)
		other := f.startServer(t, env, votingRegistryNames[0])
		wait.Until(t, func() error {
			if other.runtime.GetStatus().GetTriggeredRound() == 0 {
				return errors.New("no round is triggered")
			}
			return nil
		})
	})
}

// startBidLog runs a gateway's replica and none of the tasks that propose commands.
func (f *fixture) startBidLog(t *testing.T, env node.Environment, name string, wrapMesh func(replication.Mesh) replication.Mesh) (log *bidlog.Log) {
	role, config := f.loadNode(t, name)
	f.startNode(t, env, name, role, config, func(runtime *node.Runtime) error {
		store, err := segment.Open(segment.Config{Directory: runtime.Data, Period: runtime.Chain.Genesis.GetPeriod(), Log: runtime.Log})
		if err != nil {
			return err
		}
		runtime.OnClose(store.Close)
		runtime.Go("segment store", store.Run)
		machine := bidlog.NewMachine(store)
		members := replicaadmin.ListMembers(runtime.Chain, &runtime.Chain.Genesis.Roster, role)
		group, err := replication.Open(replication.Config{
			Name: "gateway", Directory: runtime.Data, Mesh: wrapMesh(runtime.Mesh), Self: runtime.Self, Machine: machine, Log: runtime.Log, Metrics: runtime.Metrics,
			InitialMembers: members, MaxFormat: replication.CurrentFormat,
		})
		if err == nil {
			// The fixture's roster 1 has the same gateways. A leader that knows only an older one activates no format.
			group.SetMembers(1, members)
			log = bidlog.NewLog(machine, group)
			runtime.OnClose(group.Close)
			runtime.Go("bid log", group.Run)
		}
		return err
	})
	return log
}

// startBidLogs runs startBidLog for the voters, and returns one replica's log once it is current.
func (f *fixture) startBidLogs(t *testing.T, env node.Environment) (log *bidlog.Log) {
	for _, name := range votingGatewayNames {
		log = f.startBidLog(t, env, name, func(mesh replication.Mesh) replication.Mesh { return mesh })
	}
	wait.Until(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		return log.WaitCurrent(ctx)
	})
	return log
}

// No call shows these three keys. They were flushed to the state database, so no replay writes them.
func TestBidLogKeepsItsCursorsOpeningTimesAndReservedCounts(t *testing.T) {
	forEachVotersFixture(t, func(t *testing.T, f *fixture, recorded votersRecord) {
		log := f.startBidLogs(t, newEnvironment(recorded.StoppedAt))
		if cursor, err := log.ReadCursor(f.chain.Genesis.Roster.Keypers[0].Identity); err != nil || cursor != recorded.Cursor {
			t.Errorf("the keyper's cursor is %d, %v, expected %d", cursor, err, recorded.Cursor)
		}
		// Only a round that opened before the flush is this old.
		age := uint64(log.GetProgress().ClosedThrough-recorded.OpenedRound) / 2
		firstExpected, lastExpected := network.Round(1), recorded.OpenedRound
		if progress := log.GetProgress(); path.Base(t.Name()) > "v3" {
			// These fixtures have settled the round, so one step expires it with the later ones that are due.
			require.GreaterOrEqual(t, progress.SettledThrough, recorded.OpenedRound)
			firstExpected, lastExpected = recorded.OpenedRound, progress.ClosedThrough-network.Round(age)
		}
		if steps, err := log.PlanExpiry(age, math.MaxUint64, 1); err != nil || len(steps) == 0 || steps[0].Round < firstExpected || steps[0].Round > lastExpected {
			t.Errorf("the first expiry step is %v, %v, expected a round from %d to %d", steps, err, firstExpected, lastExpected)
		}
		if recorded.SurplusBid == nil {
			return
		}
		sealed, err := bid.Parse(recorded.SurplusBid)
		require.NoError(t, err)
		points, _ := bid.DecodePoints([]*bid.Sealed{sealed})
		var verdicts []bidlog.Verdict
		wait.Until(t, func() (err error) {
			verdicts, err = log.Submit(t.Context(), []*bidlog.Submission{{Sealed: sealed, Hash: sealed.ComputeHash(), Point: points[0]}})
			return err
		})
		if verdicts[0] != bidlog.VerdictRoundFull {
			t.Errorf("the surplus bid has verdict %v, expected %v", verdicts[0], bidlog.VerdictRoundFull)
		}
	})
}
