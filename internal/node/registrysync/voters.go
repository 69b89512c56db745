package registrysync

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb/peerpbconnect"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A removed gateway keeps its vote until the others hold the history, which can take longer than the erasure of its
// roster's epochs. So each gateway reports the removed voters of its group, and every node keeps those as peers.
//
//   - A removed gateway is retired only after a complete report that omits it. Without reports nothing
//     changes, also across a restart, because its successor may be down or may never have started.
//   - Only the gateways of the latest roster report. A removed one's key may be stolen, and must not extend its own access.
//   - One without a vote also stays a peer until its market has committed an entry after the erasure; see retired_gateways.go.

const (
	voterFileName       = Subdirectory + "/voters"
	voterReportInterval = time.Second
	voterReportLifetime = 3 * voterReportInterval
	maxVoterReportSize  = 16 << 10
)

// removedGateway is one that the latest roster does not list, although it lists the gateway's market.
type removedGateway struct {
	member network.Member
	market network.Market
	// lastVersion is that of the newest roster that lists member.
	lastVersion uint64
	mayVote     bool
	// isNamed is true while a current report lists member.
	isNamed bool
	// awaitsCommit is true until the market is known to have committed an entry after the erasure of member's last epoch.
	awaitsCommit bool
}

func (g removedGateway) isNeeded() bool { return g.mayVote || g.awaitsCommit }

// GatewayGroup is the Raft group of a gateway's market.
type GatewayGroup interface {
	ListPossibleVoters() (voters []network.Identity, isComplete bool)
	// HasLeader reports whether the replica has caught up with a leader.
	HasLeader() bool
	// WaitReadIndex returns once the replica has applied every entry that was committed before the call.
	WaitReadIndex(context.Context) error
	GetAppliedIndex() uint64
}

type receivedVoterReport struct {
	*peerpb.VoterReport
	receivedAt time.Time
}

// voterTracker knows which removed gateways their markets may still need.
type voterTracker struct {
	follower *Follower
	// group is nil unless the node is a gateway with a replica.
	group GatewayGroup
	// committedOldestVersion is the value for VoterReport.CommittedOldestRosterVersion.
	committedOldestVersion atomic.Uint64
	// changed is signalled when the result of an isNeeded has changed.
	changed chan struct{}

	mutex sync.Mutex
	// chain is the one from which removed was computed.
	chain   *network.Chain
	removed map[network.Identity]removedGateway
	reports map[network.Identity]receivedVoterReport
}

func newVoterTracker(f *Follower) (*voterTracker, error) {
	t := &voterTracker{follower: f, changed: make(chan struct{}, 1), reports: map[network.Identity]receivedVoterReport{}}
	var file peerpb.VoterFile
	isFileLost := false
	if t.followChain(); len(t.removed) > 0 {
		err := f.store.readFile(voterFileName, &file)
		if isFileLost = datadir.IsLost(err); err != nil && !isFileLost {
			return nil, err
		}
	}
	for identity, gateway := range t.removed {
		gateway.mayVote = gateway.lastVersion >= f.GetOldestRosterVersion() || containsIdentity(file.GetRemovedVoters(), identity)
		gateway.awaitsCommit = gateway.mayVote || isFileLost || containsIdentity(file.GetGatewaysAwaitingCommit(), identity)
		t.removed[identity] = gateway
	}
	f.config.Mesh.HandleCall(transport.KindFetchRetiredGateways, t.serveRetirements)
	f.config.Mesh.Handle(transport.KindVoterReport, func(from network.Identity, payload []byte) {
		if report := (&peerpb.VoterReport{}); protolimit.Unmarshal(payload, report) == nil {
			t.recordReport(from, report)
		}
	})
	f.config.Go("removed voters", t.run)
	f.config.OnStatus(func(status *tuvalov1.NodeStatus) {
		if self := t.getRemovedGateway(f.config.Self); self.mayVote {
			status.Warnings = append(status.Warnings, "the gateway is removed from the roster, but may still vote; keep it running")
		} else if self.awaitsCommit && f.IsLastEpochErased() {
			status.Warnings = append(status.Warnings, "the gateway is removed from the roster, but a recovery of its market may need its data; keep it running")
		}
	})
	return t, nil
}

// ReportVoters makes a gateway tell its peers the voters of its group. It may be called only during setup.
func (f *Follower) ReportVoters(group GatewayGroup) {
	f.voters.group = group
	f.config.Go("gateway retirements", f.voters.runRetirements)
	f.config.Public.Handle(peerpbconnect.NewVoterServiceHandler(f.voters, node.HandlerOptions))
}

func containsIdentity(identities [][]byte, identity network.Identity) bool {
	return slices.ContainsFunc(identities, func(other []byte) bool { return bytes.Equal(other, identity[:]) })
}

// followChain requires the mutex. A gateway that has just been removed may vote.
func (t *voterTracker) followChain() {
	chain, config := t.follower.GetChain(), &t.follower.config
	if chain == t.chain {
		return
	}
	latest, removed := chain.GetLatestRoster(), map[network.Identity]removedGateway{}
	for roster, err := chain.GetRoster(0); err == nil; roster, err = chain.GetRoster(roster.Version + 1) {
		for _, market := range roster.ListMarkets() {
			current, isListed := latest.FindMarket(market.Name)
			if !isListed || current.CreatedVersion != market.CreatedVersion ||
				config.Role == network.RoleGateway && market.ComputeID(chain.ID) != chain.MarketID {
				continue
			}
			for _, member := range market.Gateways {
				if removed[member.Identity] = (removedGateway{member, current, roster.Version, true, false, true}); roster.Version == latest.Version {
					delete(removed, member.Identity)
				}
			}
		}
	}
	for identity, previous := range t.removed {
		if gateway, isRemoved := removed[identity]; isRemoved && gateway.lastVersion == previous.lastVersion {
			gateway.mayVote, gateway.isNamed, gateway.awaitsCommit = previous.mayVote, previous.isNamed, previous.awaitsCommit
			removed[identity] = gateway
		}
	}
	t.chain, t.removed = chain, removed
}

// getRemovedGateway returns the zero value for a node that is not a removed gateway.
func (t *voterTracker) getRemovedGateway(identity network.Identity) removedGateway {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.followChain()
	return t.removed[identity]
}

// CheckGateway fails for a removed gateway whose group works without it. Its key may be stolen.
// While the group has no leader it passes, because it may hold the data for a recovery.
func (f *Follower) CheckGateway(identity network.Identity) error {
	t := f.voters
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.followChain()
	gateway := t.removed[identity]
	for _, reporter := range gateway.market.Gateways {
		// A gateway that has just rebuilt the group is in the report before it is in mayVote.
		if report := t.reports[reporter.Identity]; report.GetHasLeader() && !gateway.mayVote && !containsIdentity(report.GetRemovedVoters(), identity) {
			return fmt.Errorf("gateway %s is removed, and its group has a leader", gateway.member.Name)
		}
	}
	return nil
}

// listVoterRosters returns a partial roster for each needed gateway that no roster from oldestVersion on lists.
func (t *voterTracker) listVoterRosters(oldestVersion uint64) (rosters []*network.Roster) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.followChain()
	for _, gateway := range t.removed {
		if !gateway.isNeeded() || gateway.lastVersion >= oldestVersion {
			continue
		}
		roster, market := &network.Roster{Version: gateway.lastVersion}, gateway.market
		if market.Gateways = []network.Member{gateway.member}; market.Name == "" {
			roster.Gateways = market.Gateways
		} else {
			roster.Markets = []network.Market{market}
		}
		rosters = append(rosters, roster)
	}
	return rosters
}

func (t *voterTracker) buildReport() *peerpb.VoterReport {
	chain := t.follower.GetChain()
	hasLeader := t.group.HasLeader()
	voters, isComplete := t.group.ListPossibleVoters()
	report := &peerpb.VoterReport{
		RosterVersion: chain.GetLatestRoster().Version, IsComplete: isComplete, HasLeader: hasLeader,
		CommittedOldestRosterVersion: t.committedOldestVersion.Load(),
	}
	for _, voter := range voters {
		_, isListed := chain.FindMember(chain.GetLatestRoster(), network.RoleGateway, voter)
		if !isListed && !containsIdentity(report.RemovedVoters, voter) {
			report.RemovedVoters = append(report.RemovedVoters, voter[:])
		}
	}
	return report
}

// GetVoterReport implements VoterService.
func (t *voterTracker) GetVoterReport(
	context.Context, *connect.Request[peerpb.GetVoterReportRequest],
) (*connect.Response[peerpb.VoterReport], error) {
	return connect.NewResponse(t.buildReport()), nil
}

func (t *voterTracker) recordReport(from network.Identity, report *peerpb.VoterReport) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.reports[from] = receivedVoterReport{report, time.Now()}
}

// fetchReport lets a removed gateway that the mesh refuses ask the gateway with the given index, modulo their number.
// The answer is not authenticated, so it never replaces a report from the mesh, and only changes this node's own view.
func (t *voterTracker) fetchReport(ctx context.Context, client *http.Client, index int) {
	gateways := t.follower.GetChain().GetGateways()
	if len(gateways) == 0 || slices.ContainsFunc(gateways, func(gateway network.Member) bool {
		return t.follower.config.Mesh.IsConnected(gateway.Identity)
	}) {
		return
	}
	gateway := gateways[index%len(gateways)]
	service := peerpbconnect.NewVoterServiceClient(client, gateway.URL, protolimit.ClientOption, connect.WithReadMaxBytes(maxVoterReportSize))
	if response, err := service.GetVoterReport(ctx, connect.NewRequest(&peerpb.GetVoterReportRequest{})); err == nil {
		t.recordReport(gateway.Identity, response.Msg)
	} else {
		t.follower.config.Log.Debug("fetch the voters from a public listener", "node", gateway.Name, "error", err)
	}
}

// applyReports returns the resulting file, or nil while no gateway has been removed.
func (t *voterTracker) applyReports() *peerpb.VoterFile {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.reports, func(_ network.Identity, report receivedVoterReport) bool {
		return time.Since(report.receivedAt) > voterReportLifetime
	})
	if t.followChain(); len(t.removed) == 0 {
		return nil
	}
	file := &peerpb.VoterFile{}
	for identity, gateway := range t.removed {
		wasNeeded, isNamed, isOmitted := gateway.isNeeded(), false, false
		for _, reporter := range gateway.market.Gateways {
			report := t.reports[reporter.Identity]
			isNamed = isNamed || containsIdentity(report.GetRemovedVoters(), identity)
			isOmitted = isOmitted || report.GetIsComplete() && report.GetRosterVersion() > gateway.lastVersion
			gateway.awaitsCommit = gateway.awaitsCommit && report.GetCommittedOldestRosterVersion() <= gateway.lastVersion
		}
		gateway.isNamed, gateway.mayVote = isNamed, isNamed || gateway.mayVote && !isOmitted
		if t.removed[identity] = gateway; gateway.isNeeded() != wasNeeded {
			wakeup.Signal(t.changed)
		}
		if gateway.awaitsCommit {
			file.GatewaysAwaitingCommit = append(file.GatewaysAwaitingCommit, identity[:])
		}
		if gateway.mayVote {
			file.RemovedVoters = append(file.RemovedVoters, identity[:])
		}
	}
	slices.SortFunc(file.RemovedVoters, bytes.Compare)
	slices.SortFunc(file.GatewaysAwaitingCommit, bytes.Compare)
	return file
}

func (t *voterTracker) run(ctx context.Context) error {
	f := t.follower
	var written *peerpb.VoterFile
	for wakeup.Sleep(ctx, voterReportInterval) {
		file := t.applyReports()
		if file == nil {
			continue
		}
		if t.group != nil {
			// It counts here only after the next interval, so that a retired gateway receives it before the disconnection.
			report := t.buildReport()
			t.recordReport(f.config.Self, report)
			f.config.Broadcast(f.ListPeers(network.Roles...), transport.KindVoterReport, report)
		}
		if !proto.Equal(file, written) {
			if err := f.store.writeFile(voterFileName, file); err != nil {
				return err
			}
			written = file
		}
	}
	return nil
}
