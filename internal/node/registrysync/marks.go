package registrysync

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A signed assignment or roster can still be lost, if the registry is restored before the keypers hold it. Nodes
// use it at once, so that no release waits. Clients get it only once it is confirmed (see package registry).
//
// The confirmed part is a prefix of both sequences, and a mark is its end. Registry nodes announce their marks
// in their heads. A mark carries a hash, so it confirms nothing at a node that holds a lost history.

// Mark is the end of a prefix of the rosters and of the schedule.
type Mark struct {
	RosterVersion, EntryCount uint64
	// LastRound is that of the last entry, or 0.
	LastRound network.Round
}

func (m Mark) merge(other Mark) Mark {
	return Mark{max(m.RosterVersion, other.RosterVersion), max(m.EntryCount, other.EntryCount), max(m.LastRound, other.LastRound)}
}

// Covers reports whether the prefix has every roster and entry of head.
func (m Mark) Covers(head *peerpb.ScheduleHead) bool {
	return m.RosterVersion >= head.GetRosterVersion() && m.EntryCount >= head.GetEntryCount()
}

// marks holds this node's confirmed mark, and follows those of the registry nodes.
type marks struct {
	follower *Follower
	// These two are replaced only under mutex. announced is confirmed as a registry node's heads carry it.
	confirmed atomic.Pointer[Mark]
	announced atomic.Pointer[peerpb.ScheduleMark]
	// last is the last confirmed assignment, or zero. mutex guards it.
	last  network.Assignment
	mutex sync.Mutex
	// pendingSince is nil while everything is confirmed, and otherwise the time since which the mark has not moved towards the head.
	pendingSince atomic.Pointer[time.Time]
	// registryHeads maps the network.Identity of a registry node to its last receivedHead, until it disconnects.
	registryHeads sync.Map
	// wake is signalled after such a head, and when this node has a new roster or entry.
	wake chan struct{}
}

type receivedHead struct {
	*peerpb.ScheduleHead
	receivedAt time.Time
}

// maxHeadAge allows for two lost announcements. A node that is cut off for longer may have missed a restore.
const maxHeadAge = 3 * AnnounceInterval

func newMarks(f *Follower) *marks {
	m := &marks{follower: f, wake: make(chan struct{}, 1)}
	m.confirmed.Store(&Mark{})
	m.announced.Store(&peerpb.ScheduleMark{})
	f.config.Mesh.HandleDisconnect(func(peer network.Identity) { m.registryHeads.Delete(peer) })
	f.config.OnStatus(m.fillStatus)
	return m
}

// GetConfirmedMark returns the end of what this node knows to be confirmed.
func (f *Follower) GetConfirmedMark() Mark { return *f.marks.confirmed.Load() }

// MarkConfirmed records that everything up to head, an earlier result of GetHead, is confirmed.
func (f *Follower) MarkConfirmed(head *peerpb.ScheduleHead) {
	f.marks.raise(head.GetRosterVersion(), head.GetEntryCount())
}

// hasRelayedEntryBelow reports whether a match of the last of entryCount entries says nothing about the unconfirmed ones before it.
func (f *Follower) hasRelayedEntryBelow(entryCount uint64) bool {
	return f.store.relayed.containsIndexIn(f.GetConfirmedMark().EntryCount, entryCount)
}

func (m *marks) raise(rosterVersion, entryCount uint64) {
	if m.follower.hasRelayedEntryBelow(entryCount) {
		entryCount = 0
	}
	m.set(rosterVersion, entryCount)
}

// set never lowers the mark.
func (m *marks) set(rosterVersion, entryCount uint64) {
	f := m.follower
	last, found := f.findLastAssignment(entryCount, true)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := *m.confirmed.Load()
	next := previous.merge(Mark{RosterVersion: rosterVersion})
	if found && entryCount > previous.EntryCount {
		m.last, next.EntryCount, next.LastRound = last, entryCount, last.LastRound
	}
	if next == previous {
		return
	}
	m.confirmed.Store(&next)
	m.pendingSince.Store(nil)
	wakeup.Signal(m.wake)
	m.announced.Store(&peerpb.ScheduleMark{RosterVersion: next.RosterVersion, EntryCount: next.EntryCount, Hash: m.computeHash(next.RosterVersion, m.last)})
	wakeup.Signal(f.heads.changed)
	f.progress.Notify()
}

// computeHash returns nil if the node lacks the roster.
func (m *marks) computeHash(rosterVersion uint64, last network.Assignment) []byte {
	rosterHash, digest := m.follower.computeRosterHash(rosterVersion), last.ComputeDigest(m.follower.config.Chain.ID)
	if rosterHash == nil {
		return nil
	}
	hash := sha256.Sum256(slices.Concat(rosterHash, digest[:]))
	return hash[:]
}

// compare relates the confirmed history of a registry node to this node's copy. Both results are false while that is too short to tell.
func (m *marks) compare(node network.Identity, head *peerpb.ScheduleHead) (isHeld, isContradicted bool) {
	f, mark := m.follower, head.GetConfirmed()
	last, found := f.findLastAssignment(mark.GetEntryCount(), true)
	if own := m.computeHash(mark.GetRosterVersion(), last); (found || mark.GetEntryCount() == 0) && own != nil && len(mark.GetHash()) > 0 {
		return bytes.Equal(own, mark.GetHash()), !bytes.Equal(own, mark.GetHash())
	}
	// A conflict lies within both heads, so it is with the confirmed part if that covers either.
	confirmed := Mark{RosterVersion: mark.GetRosterVersion(), EntryCount: mark.GetEntryCount()}
	return false, f.heads.hasConflict(node) && (confirmed.Covers(head) || confirmed.Covers(f.GetHead()))
}

// getHead returns nil unless the registry node has announced a head recently.
func (m *marks) getHead(node network.Identity) *peerpb.ScheduleHead {
	value, _ := m.registryHeads.Load(node)
	if head, found := value.(receivedHead); found && time.Since(head.receivedAt) <= maxHeadAge {
		return head.ScheduleHead
	}
	return nil
}

// findLastAgreedRound returns the round up to which a majority of the registry has the same assignments as this node, or 0.
func (m *marks) findLastAgreedRound() network.Round {
	f := m.follower
	roster := f.GetChain().GetLatestRoster()
	rounds := make([]network.Round, len(roster.Registries))
	for index, member := range roster.Registries {
		head := m.getHead(member.Identity)
		last, found := f.findLastAssignment(head.GetEntryCount(), false)
		if found && !f.contradictsHead(head, false) && !f.hasRelayedEntryBelow(head.GetEntryCount()) {
			rounds[index] = last.LastRound
		}
	}
	slices.Sort(rounds)
	return rounds[len(rounds)-roster.GetRegistryMajority()]
}

func (m *marks) recordHead(node network.Identity, head *peerpb.ScheduleHead) {
	m.registryHeads.Store(node, receivedHead{head, time.Now()})
	if !m.confirmed.Load().Covers(head) {
		wakeup.Signal(m.wake)
	}
}

// run adopts the registry nodes' marks. It is a task because a comparison may read the disk, and call a peer.
func (m *marks) run(ctx context.Context) error {
	for {
		m.mutex.Lock()
		if !m.confirmed.Load().Covers(m.follower.GetHead()) {
			m.pendingSince.CompareAndSwap(nil, new(time.Now()))
		}
		m.mutex.Unlock()
		select {
		case <-ctx.Done():
			return nil
		case <-m.wake:
		}
		for _, node := range m.follower.ListPeers(network.RoleRegistry) {
			head := m.getHead(node)
			if head == nil || m.confirmed.Load().Covers(head) {
				continue
			}
			switch isHeld, isContradicted := m.compare(node, head); {
			case isContradicted:
				m.follower.progress.Notify() // The store's task decides whether to discard anything.
			case isHeld:
				m.adoptMark(ctx, head.GetConfirmed())
			}
		}
	}
}

// isOverdue reports whether a confirmation has been missing for so long that a client should not wait for it.
func (m *marks) isOverdue() bool {
	since := m.pendingSince.Load()
	return since != nil && time.Since(*since) > lookupTimeout
}

func (m *marks) fillStatus(status *tuvalov1.NodeStatus) {
	const advice = "check the keypers and their links to the registry"
	confirmed, served := m.confirmed.Load(), m.follower.GetConfirmedSchedule()
	if !m.isOverdue() {
		return
	}
	if confirmed.EntryCount < m.follower.GetEntryCount() {
		status.Warnings = append(status.Warnings, fmt.Sprintf("the rounds after %d are not confirmed, and take no bids; %s", confirmed.LastRound, advice))
	}
	if version := served.getRosterVersion(); version < m.follower.GetChain().GetLatestRoster().Version {
		status.Warnings = append(status.Warnings, fmt.Sprintf("roster version %d is not confirmed; %s", version+1, advice))
	}
}

// isSuperseded reports whether so many registry nodes have confirmed another history that the rest is no majority.
// A lying minority therefore cannot make a node discard anything.
func (m *marks) isSuperseded() bool {
	roster, otherCount := m.follower.GetChain().GetLatestRoster(), 0
	for _, member := range roster.Registries {
		isContradicted := false
		if head := m.getHead(member.Identity); head != nil {
			_, isContradicted = m.compare(member.Identity, head)
		}
		if !isContradicted {
			otherCount++
		}
	}
	return otherCount < roster.GetRegistryMajority()
}
