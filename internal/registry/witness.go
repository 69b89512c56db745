package registry

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/replicaadmin"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxRecordedTerm leaves room above the highest term that a clock can cause, 2^62, and keeps a false one from using up the rest.
const maxRecordedTerm = 3 << 61

// groupWitness makes the keypers the optional witness of the registry's Raft group. The leader records its term there,
// whether every node awaits confirmations, and each removal of a voter. A starting node reads those.
type groupWitness struct {
	log      *slog.Logger
	self     network.Identity
	mesh     *transport.Mesh
	follower *registrysync.Follower
	group    *replication.Group
	keypers  *quorum.Client
	register *quorum.Register[*peerpb.RegistryRecord]
	// confirmedTerm and confirmedRevision are those of this node's last successful write.
	confirmedTerm, confirmedRevision uint64
}

func (s *server) newGroupWitness() *groupWitness {
	return &groupWitness{
		log: s.runtime.Log, self: s.runtime.Self, mesh: s.runtime.Mesh, follower: s.follower, group: s.group, keypers: s.keypers,
		register: quorum.NewRegister(s.keypers, quorum.Config[*peerpb.RegistryRecord]{
			Group: quorum.RegistryGroup, Name: "record", Merge: mergeRecords, Check: checkRecord,
		}),
	}
}

func mergeRecords(a, b *peerpb.RegistryRecord) *peerpb.RegistryRecord {
	removal := getLastRemoval(a)
	if other := getLastRemoval(b); other.Compare(removal) > 0 {
		removal = other
	}
	return &peerpb.RegistryRecord{
		RemovalGeneration: removal.GenerationNumber, RemovalVersion: removal.Version,
		Term:             max(a.GetTerm(), b.GetTerm()),
		UpgradedRevision: max(a.GetUpgradedRevision(), b.GetUpgradedRevision()),
		OutdatedRevision: max(a.GetOutdatedRevision(), b.GetOutdatedRevision()),
	}
}

func getLastRemoval(record *peerpb.RegistryRecord) replication.MembershipID {
	return replication.MembershipID{GenerationNumber: record.GetRemovalGeneration(), Version: record.GetRemovalVersion()}
}

func checkRecord(record *peerpb.RegistryRecord) error {
	if highest := max(record.GetTerm(), getRevision(record)); highest > maxRecordedTerm {
		return fmt.Errorf("registry record has term or revision %d, expected at most %d", highest, uint64(maxRecordedTerm))
	}
	return nil
}

func getRevision(record *peerpb.RegistryRecord) uint64 {
	return max(record.GetUpgradedRevision(), record.GetOutdatedRevision())
}

func isUpgraded(record *peerpb.RegistryRecord) bool {
	return record.GetUpgradedRevision() > record.GetOutdatedRevision()
}

func (w *groupWitness) run(ctx context.Context) error {
	for changes, hasRead, delay := w.group.Subscribe(), false, retryDelay; wakeup.Wait(ctx, changes, delay); {
		if !hasRead {
			_, err := w.register.Fetch(ctx)
			hasRead = err == nil
		}
		if status := w.group.GetStatus(); status.IsLeader {
			if err := w.recordLeadership(ctx, status.Term); err != nil {
				w.log.Debug("record the term at the keypers", "error", err)
			}
		}
		// A current node holds all that any member has told a client, so it need not wait for the absent ones.
		isCurrent := hasRead && w.follower.CheckCurrent() == nil
		if isCurrent {
			delay = idleInterval
		}
		// The voters that the survey has found must reach the group first.
		chain, record := w.follower.GetChain(), w.register.Get()
		w.group.SetMembers(chain.GetLatestRoster().Version, replicaadmin.ListMembers(chain, chain.GetLatestRoster(), network.RoleRegistry))
		w.group.SetOptionalWitness(record.GetTerm(), isCurrent && isUpgraded(record) && !w.keypers.IsLifted(), getLastRemoval(record))
	}
	return nil
}

// runRemovalConfirmations lets the leader remove a voter. The leader repeats its request after a failure.
func (w *groupWitness) runRemovalConfirmations(ctx context.Context, requests <-chan struct{}) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-requests:
		}
		applied, err := w.group.GetCheckpoint(ctx)
		if err == nil {
			_, err = w.register.Write(ctx, &peerpb.RegistryRecord{RemovalGeneration: applied.Generation.Number, RemovalVersion: applied.MembershipVersion}, quorum.Synced)
		}
		if err == nil {
			w.group.SetConfirmedMembership(applied)
			continue
		}
		w.log.Debug("record the removal of a voter at the keypers", "error", err)
		wakeup.Sleep(ctx, retryDelay)
	}
}

// recordLeadership writes only after a change, because each write costs every keyper an fsync.
func (w *groupWitness) recordLeadership(ctx context.Context, term uint64) error {
	record := mergeRecords(w.register.Get(), &peerpb.RegistryRecord{Term: min(term, maxRecordedTerm)})
	if !isUpgraded(record) && w.areNodesConnected() {
		record.UpgradedRevision = getRevision(record) + 1
	}
	if record.GetTerm() <= w.confirmedTerm && getRevision(record) <= w.confirmedRevision {
		return nil
	}
	_, err := w.register.Write(ctx, record, quorum.Synced)
	if err == nil {
		w.confirmedTerm, w.confirmedRevision = record.GetTerm(), getRevision(record)
	}
	return err
}

// areNodesConnected reports whether every registry node and a threshold of the keypers are connected, and so await confirmations.
func (w *groupWitness) areNodesConnected() bool {
	return w.keypers.IsThresholdConnected() && !slices.ContainsFunc(w.follower.GetChain().GetLatestRoster().Registries, func(member network.Member) bool {
		return member.Identity != w.self && !w.mesh.IsConnected(member.Identity)
	})
}
