package bidlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Machine implements replication.StateMachine.
type Machine struct {
	// These belong to the goroutine that applies commands.
	progress Progress
	attested bool
	// bidCounts caches the stored counts of open rounds.
	bidCounts map[network.Round]uint64
	recentIDs *recentIDs

	// traders copies the stored rate limits, which saves a read of the store for every bid.
	tradersMutex sync.RWMutex
	traders      map[network.Identity]uint32

	visibleProgress     atomic.Pointer[Progress]
	progressChanged     wakeup.Broadcast
	attestationsChanged wakeup.Broadcast
}

// NewMachine returns a machine that has no state until Load.
func NewMachine() *Machine {
	machine := &Machine{}
	machine.visibleProgress.Store(&Progress{})
	return machine
}

// Load reads the watermarks and the traders from state.
func (m *Machine) Load(state pebble.Reader) (err error) {
	if m.progress, err = readProgress(state); err != nil {
		return err
	}
	traders := map[network.Identity]uint32{}
	err = scanTraders(state, nil, func(trader Trader) bool {
		traders[trader.Identity] = trader.BidsPerSecond
		return true
	})
	if err != nil {
		return err
	}
	m.tradersMutex.Lock()
	m.traders = traders
	m.tradersMutex.Unlock()
	m.attested, m.bidCounts, m.recentIDs = true, map[network.Round]uint64{}, newRecentIDs(m.progress.ClosedThrough)
	m.Committed(0)
	return nil
}

// Committed wakes the readers that wait for what has been applied.
func (m *Machine) Committed(uint64) {
	if *m.visibleProgress.Load() != m.progress {
		m.visibleProgress.Store(new(m.progress))
		m.progressChanged.Notify()
	}
	if m.attested {
		m.attested = false
		m.attestationsChanged.Notify()
	}
}

// Apply executes one command. A malformed command has no effect, so that it cannot
// stop every replica. An unknown kind is an error, because a newer version would apply it.
func (m *Machine) Apply(batch *pebble.Batch, index uint64, command []byte) (result []byte, err error) {
	if len(command) == 0 {
		return nil, nil
	}
	before, body := m.progress, command[1:]
	switch command[0] {
	case commandSubmit:
		result, err = m.applySubmit(batch, body, 0)
	case commandSubmitAbsent:
		if len(body) >= 8 {
			result, err = m.applySubmit(batch, body[8:], decodeRound(body))
		}
	case commandClose:
		err = applyItems(batch, body, m.applyClose)
	case commandEnroll:
		err = applyItems(batch, body, m.applyEnroll)
	case commandRevoke:
		err = applyItems(batch, body, m.applyRevoke)
	case commandAttest:
		err = m.applyAttest(batch, decodeItems[RoundAttestation](body))
	case commandAdvance:
		err = applyItems(batch, body, applyAdvance)
	case commandExpire:
		err = applyItems(batch, body, m.applyExpire)
	default:
		err = fmt.Errorf("unknown command kind %d: upgrade this gateway", command[0])
	}
	if err == nil && m.progress != before {
		var value []byte
		if value, err = binary.Append(nil, binary.BigEndian, storedProgress{formatVersion, m.progress}); err == nil {
			err = batch.Set([]byte{prefixProgress}, value, nil)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("apply bid log entry %d: %w", index, err)
	}
	return result, nil
}

// decodeItems returns nil if body is not a whole number of items.
func decodeItems[T any](body []byte) []T {
	var item T
	items := make([]T, len(body)/binary.Size(item))
	if size, err := binary.Decode(body, binary.BigEndian, items); err != nil || size != len(body) {
		return nil
	}
	return items
}

func applyItems[T any](batch *pebble.Batch, body []byte, apply func(*pebble.Batch, T) error) error {
	for _, item := range decodeItems[T](body) {
		if err := apply(batch, item); err != nil {
			return err
		}
	}
	return nil
}

func (m *Machine) applyEnroll(batch *pebble.Batch, trader Trader) error {
	m.tradersMutex.Lock()
	defer m.tradersMutex.Unlock()
	m.traders[trader.Identity] = trader.BidsPerSecond
	return batch.Set(makeIdentityKey(prefixTrader, trader.Identity), binary.BigEndian.AppendUint32(nil, trader.BidsPerSecond), nil)
}

func (m *Machine) applyRevoke(batch *pebble.Batch, identity network.Identity) error {
	m.tradersMutex.Lock()
	defer m.tradersMutex.Unlock()
	delete(m.traders, identity)
	return batch.Delete(makeIdentityKey(prefixTrader, identity), nil)
}

// Standing is what a replica's state says about a bid.
type Standing struct {
	// Verdict is never VerdictRoundFull, which only applying a bid decides.
	Verdict Verdict
	// BidsPerSecond is the trader's rate limit, if Verdict is VerdictStored.
	BidsPerSecond uint32
}

// readStanding tests for a duplicate first, so that a retry of a stored bid is
// acknowledged also after its round has closed or its trader has been revoked.
func (m *Machine) readStanding(state pebble.Reader, progress *Progress, sealed *bid.Sealed, hash network.Hash) (Standing, error) {
	record, found, err := readRecord(state, sealed.Trader, sealed.ID)
	switch {
	case err != nil:
		return Standing{}, err
	case found && record.Hash == hash:
		return Standing{Verdict: VerdictDuplicate}, nil
	case found:
		return Standing{Verdict: VerdictIDConflict}, nil
	}
	return m.getNewBidStanding(progress, sealed), nil
}

// getNewBidStanding returns the standing of a bid whose ID is not stored.
func (m *Machine) getNewBidStanding(progress *Progress, sealed *bid.Sealed) Standing {
	switch {
	case sealed.Round <= progress.ExpiredThrough:
		return Standing{Verdict: VerdictExpired}
	case sealed.Round <= progress.ClosedThrough:
		return Standing{Verdict: VerdictTooLate}
	}
	m.tradersMutex.RLock()
	bidsPerSecond, enrolled := m.traders[sealed.Trader]
	m.tradersMutex.RUnlock()
	if !enrolled {
		return Standing{Verdict: VerdictNotEnrolled}
	}
	return Standing{VerdictStored, bidsPerSecond}
}

func (m *Machine) applySubmit(batch *pebble.Batch, body []byte, absentAt network.Round) ([]byte, error) {
	items, valid := decodeSubmit(body)
	if !valid {
		return nil, nil
	}
	verdicts := make([]byte, len(items))
	var changedRounds []network.Round
	for i, item := range items {
		var standing Standing
		var err error
		if m.recentIDs.isStillAbsent(item.sealed, absentAt) {
			standing = m.getNewBidStanding(&m.progress, item.sealed)
		} else {
			standing, err = m.readStanding(batch, &m.progress, item.sealed, item.hash)
		}
		if err == nil && standing.Verdict == VerdictStored {
			standing.Verdict, err = m.storeBid(batch, item)
		}
		if err != nil {
			return nil, err
		}
		if standing.Verdict == VerdictStored && !slices.Contains(changedRounds, item.sealed.Round) {
			changedRounds = append(changedRounds, item.sealed.Round)
		}
		verdicts[i] = byte(standing.Verdict)
	}
	for _, round := range changedRounds {
		if err := batch.Set(makeRoundKey(prefixRound, round), appendUint64(nil, m.bidCounts[round]), nil); err != nil {
			return nil, err
		}
	}
	return verdicts, nil
}

// storeBid leaves it to the caller to store the round's new count.
func (m *Machine) storeBid(batch *pebble.Batch, item submitItem) (verdict Verdict, err error) {
	sealed := item.sealed
	index, cached := m.bidCounts[sealed.Round]
	if !cached {
		index, err = readUint64(batch, makeRoundKey(prefixRound, sealed.Round))
	}
	if err != nil || index >= MaxRoundBids {
		return VerdictRoundFull, err
	}
	if index >= firstReservedIndex {
		key := makeReservedKey(sealed.Round, sealed.Trader)
		count, err := readUint64(batch, key)
		if err != nil || count >= maxReservedBids {
			return VerdictRoundFull, err
		}
		if err := batch.Set(key, appendUint64(nil, count+1), nil); err != nil {
			return VerdictRoundFull, err
		}
	}
	m.bidCounts[sealed.Round] = index + 1
	m.recentIDs.addID(sealed, m.progress.ClosedThrough)
	return VerdictStored, errors.Join(
		batch.Set(makeIDKey(sealed.Trader, sealed.ID), encodeRecord(Record{sealed.Round, sealed.Epoch, item.hash}), nil),
		batch.Set(makeBidKey(prefixHeader, sealed.Round, index), encodeHeader(sealed, item.hash, item.point), nil),
		batch.Set(makeBidKey(prefixBody, sealed.Round, index), sealed.Bytes(), nil))
}

func (m *Machine) applyClose(batch *pebble.Batch, item closeItem) error {
	m.progress.ClosedThrough = max(m.progress.ClosedThrough, item.Triggered)
	maps.DeleteFunc(m.bidCounts, func(round network.Round, _ uint64) bool { return round <= m.progress.ClosedThrough })
	opened := min(item.Released, m.progress.ClosedThrough)
	if opened <= m.progress.OpenedThrough {
		return nil
	}
	// The closed round is the clock of retention, so a wrong wall clock deletes nothing.
	m.progress.OpenedThrough = opened
	return batch.Set(makeRoundKey(prefixOpened, opened), appendUint64(nil, m.progress.ClosedThrough), nil)
}

func (m *Machine) applyAttest(batch *pebble.Batch, items []RoundAttestation) error {
	m.attested = true
	for len(items) > 0 {
		round := items[0].Round
		key := makeRoundKey(prefixAttestations, round)
		var value []byte
		if err := readValue(batch, key, 0, func(stored []byte) { value = slices.Clone(stored) }); err != nil {
			return err
		}
		archived := map[network.KeyperIndex]bool{}
		for _, attestation := range decodeAttestations(value) {
			archived[attestation.Keyper] = true
		}
		for ; len(items) > 0 && items[0].Round == round; items = items[1:] {
			if attestation := &items[0].Attestation; !archived[attestation.Keyper] {
				archived[attestation.Keyper] = true
				value = appendAttestation(value, attestation)
			}
		}
		if err := batch.Set(key, value, nil); err != nil {
			return err
		}
	}
	return nil
}

func applyAdvance(batch *pebble.Batch, cursor KeyperCursor) error {
	key := makeIdentityKey(prefixKeyper, cursor.Keyper)
	through, err := readUint64(batch, key)
	if err != nil || uint64(cursor.Through) <= through {
		return err
	}
	return batch.Set(key, appendUint64(nil, cursor.Through), nil)
}
