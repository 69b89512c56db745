package bidlog

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A rebuild of the group records for good which rounds may lack acknowledged bids:
//
//	'n' first last   no value
const (
	commandMarkIncomplete byte = 30 // roundset.Range
	prefixIncomplete      byte = 'n'
)

// incompleteRounds copies the stored ranges.
type incompleteRounds struct{ atomic.Pointer[roundset.Set] }

func (n *incompleteRounds) load(state pebble.Reader) error {
	var rounds roundset.Set
	err := scanRange(state, []byte{prefixIncomplete}, []byte{prefixIncomplete + 1}, func(key, _ []byte) (bool, error) {
		rounds = rounds.Union(roundset.New(decodeRound(key[1:]), decodeRound(key[9:])))
		return true, nil
	})
	n.Store(&rounds)
	return err
}

// EncodeIncompleteRounds returns the command with which a rebuilt group starts.
func EncodeIncompleteRounds(first, last network.Round) []byte {
	return appendUint64(appendUint64([]byte{commandMarkIncomplete}, first), last)
}

func (m *Machine) applyMarkIncomplete(batch *pebble.Batch, rounds roundset.Range) error {
	if err := m.startFork(batch, rounds.Last); err != nil {
		return err
	}
	m.incomplete.Store(new(m.incomplete.Load().Union(roundset.New(rounds.First, rounds.Last))))
	return batch.Set(appendUint64(makeRoundKey(prefixIncomplete, rounds.First), rounds.Last), nil, nil)
}

// GetIncompleteRounds returns the rounds that may lack acknowledged bids. It covers every rebuild
// that precedes the close of a round that GetProgress has shown as closed.
func (l *Log) GetIncompleteRounds() roundset.Set { return *l.machine.incomplete.Load() }
