package bidlog

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Trader is an enrolled trader. A BidsPerSecond of 0 selects the gateway's default.
type Trader struct {
	Identity      network.Identity
	BidsPerSecond uint32
}

// traderTable copies the stored rate limits, which saves a read of the store for every bid.
type traderTable struct {
	mutex  sync.RWMutex
	limits map[network.Identity]uint32
}

func (t *traderTable) load(state pebble.Reader) error {
	limits := map[network.Identity]uint32{}
	err := scanTraders(state, nil, func(trader Trader) bool {
		limits[trader.Identity] = trader.BidsPerSecond
		return true
	})
	if err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.limits = limits
	return nil
}

func (t *traderTable) getRateLimit(identity network.Identity) (bidsPerSecond uint32, isEnrolled bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	bidsPerSecond, isEnrolled = t.limits[identity]
	return bidsPerSecond, isEnrolled
}

func (m *Machine) applyEnroll(batch *pebble.Batch, trader Trader) error {
	m.traders.mutex.Lock()
	defer m.traders.mutex.Unlock()
	m.traders.limits[trader.Identity] = trader.BidsPerSecond
	value := binary.BigEndian.AppendUint32(nil, trader.BidsPerSecond)
	return batch.Set(statekv.MakeIdentityKey(prefixTrader, trader.Identity), value, nil)
}

func (m *Machine) applyRevoke(batch *pebble.Batch, identity network.Identity) error {
	m.traders.mutex.Lock()
	defer m.traders.mutex.Unlock()
	delete(m.traders.limits, identity)
	return batch.Delete(statekv.MakeIdentityKey(prefixTrader, identity), nil)
}

// scanTraders visits the traders whose identity sorts above after, until visit returns false.
func scanTraders(state pebble.Reader, after []byte, visit func(Trader) bool) error {
	return statekv.ScanRange(state, slices.Concat([]byte{prefixTrader}, after, []byte{0}), []byte{prefixTrader + 1}, func(key, value []byte) (bool, error) {
		return visit(Trader{network.Identity(key[1:]), binary.BigEndian.Uint32(value)}), nil
	})
}

// IsEnrolled reports whether this replica, which may lag, knows identity as a trader.
func (l *Log) IsEnrolled(identity network.Identity) bool {
	_, isEnrolled := l.machine.traders.getRateLimit(identity)
	return isEnrolled
}

// ListTraders returns at most limit traders whose identity sorts above after. It is linearizable.
func (l *Log) ListTraders(ctx context.Context, after []byte, limit int) (traders []Trader, err error) {
	if err := l.WaitCurrent(ctx); err != nil {
		return nil, err
	}
	err = l.group.View(func(state pebble.Reader) error {
		return scanTraders(state, after, func(trader Trader) bool {
			traders = append(traders, trader)
			return len(traders) < limit
		})
	})
	return traders, err
}
