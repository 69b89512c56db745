package bidlog

import (
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// CloseLead says how long before its trigger time a round closed at the earliest. No gateway can have offered it sooner.
type CloseLead struct {
	Margin time.Duration
	// IsLate is set for a round that a commandClose names before its last item: the proposer had that round's trigger.
	IsLate bool
}

const (
	// These bound closeLeads, which forgets its oldest ranges, or all leads.
	maxLeadRangeCount = 4096
	maxLeadCount      = 32
)

// closeLeads holds the leads of the rounds whose close this process has applied. It is not part of the state.
type closeLeads struct {
	mutex  sync.Mutex
	rounds map[CloseLead]roundset.Set
	// previousMargin was in force at the last close, and so perhaps at the proposal of the next.
	previousMargin time.Duration
}

func (l *closeLeads) addRounds(rounds roundset.Set, margin time.Duration, wereTriggered bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lead := CloseLead{max(margin, l.previousMargin), wereTriggered}
	if !wereTriggered {
		l.previousMargin = margin
	}
	if l.rounds == nil || len(l.rounds) > maxLeadCount {
		l.rounds = map[CloseLead]roundset.Set{}
	}
	rounds = l.rounds[lead].Union(rounds)
	l.rounds[lead] = rounds[max(len(rounds)-maxLeadRangeCount, 0):]
}

// CloseLateRounds is CloseRounds up to last, for a caller that has the trigger of round triggered.
func (l *Log) CloseLateRounds(ctx context.Context, triggered, last, released network.Round) error {
	return proposeItems(ctx, l, commandClose, closeItem{Triggered: min(triggered, last)}, closeItem{last, released})
}

func (m *Machine) applyCloses(batch *pebble.Batch, body []byte) ([]byte, error) {
	items := decodeItems[closeItem](body)
	for index, item := range items {
		if closed := roundset.New(m.progress.ClosedThrough+1, min(item.Triggered, roundset.MaxRound)); len(closed) > 0 {
			m.closeLeads.addRounds(closed, m.progress.Cutoff.Margin, index < len(items)-1)
		}
		if err := m.applyClose(batch, item); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// FindCloseLead returns the lead of round, if this process has applied its close. Of several closes it returns the longest.
func (l *Log) FindCloseLead(round network.Round) (longest CloseLead, found bool) {
	leads := &l.machine.closeLeads
	leads.mutex.Lock()
	defer leads.mutex.Unlock()
	for lead, rounds := range leads.rounds {
		if rounds.Contains(round) {
			longest, found = CloseLead{max(longest.Margin, lead.Margin), lead.IsLate && (longest.IsLate || !found)}, true
		}
	}
	return longest, found
}
