package auction

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// Limits of a network's auctions.
const (
	MaxPendingCount = 10_000
	// MaxCountPerRound bounds the auctions that close at one round, and those that open at one. A halt is not checked against it, but see listQuotas.
	MaxCountPerRound = 100
	// MaxAuctionCount bounds the memory of a State, which forgets no auction.
	MaxAuctionCount = 1_000_000
)

var (
	// ErrRecordFull means that the operation must wait for the next record.
	ErrRecordFull = errors.New("the record has no room for this operation")
	// ErrNoLockDue means that every pending auction can still change.
	ErrNoLockDue = errors.New("no auction has reached its change deadline")
)

// event is the closing or the opening of an auction at a round.
type event struct {
	verb  string
	round network.Round
}

func listEvents(auction *Auction) (events []event) {
	if auction == nil || auction.Status == StatusCancelled {
		return nil
	}
	for _, round := range auction.ClosingRounds {
		events = append(events, event{"close", round})
	}
	return append(events, event{"open", auction.GetOpeningRound()})
}

// Draft builds the record that follows a State, without changing it. A refused operation leaves
// the draft unchanged. A draft is not safe for concurrent use, and is void after State.Apply.
type Draft struct {
	state  *State
	chain  *network.Chain
	record Record
	// isRebuilt marks the copy of an existing record. It takes what checkQuotas or checkResumption refuses, and keeps the latter refusal in resumptionError.
	isRebuilt       bool
	resumptionError error

	// The remaining fields hold the differences from state.
	keyring keyring
	sharing *network.VerifiedEpoch
	// isExclusive marks a record whose operation allows no other.
	isExclusive bool
	// results holds the auction after each command and lock.
	results                   []*Auction
	eventCounts               map[event]int
	quotaCounts               map[quota]int
	createdCount, lockedCount int
}

// NewDraft starts the next record. Header describes rosterVersion and round.
func (s *State) NewDraft(chain *network.Chain, rosterVersion uint64, round network.Round) (*Draft, error) {
	header := s.head
	header.Index, header.Previous, header.Round, header.RosterVersion = s.head.Index+1, s.hash, round, rosterVersion
	if err := header.checkOrder(chain.Genesis, &s.head); err != nil {
		return nil, err
	}
	draft := &Draft{state: s, chain: chain, record: Record{Header: header}, keyring: s.keyring, eventCounts: map[event]int{}, quotaCounts: map[quota]int{}}
	draft.keyring.keys = slices.Clone(s.keyring.keys)
	return draft, nil
}

// GetRecord returns the record of the operations so far, or nil if there is none.
func (d *Draft) GetRecord() *Record {
	if len(d.record.Operations) == 0 {
		return nil
	}
	record := d.record
	record.CommitteeVersion, record.SuccessorVersion = d.keyring.committee.Version, d.keyring.getSuccessor().Version
	return &record
}

func (d *Draft) isFull() bool {
	return d.isExclusive || len(d.record.Operations) == MaxOperationCount
}

func (d *Draft) addOperation(operation Operation) error {
	switch operation := operation.(type) {
	case *Change:
		return d.AddCommand(operation.SignedCommand)
	case *Lock:
		return d.AddLock()
	case *Sharing:
		return d.AddSharing(network.EndorsedEpoch(*operation))
	case *Erasure:
		return d.AddErasure(operation)
	case *Takeover:
		return d.AddTakeover(operation)
	}
	return fmt.Errorf("%w: an operation is omitted", ErrMalformed)
}

// AddSharing adds a new long-term key or a resharing. Its size grows with the committee, so it takes a whole record.
func (d *Draft) AddSharing(endorsed network.EndorsedEpoch) error {
	if len(d.record.Operations) > 0 {
		return ErrRecordFull
	}
	sharing, err := d.chain.VerifyEpoch(endorsed)
	if err != nil {
		return err
	}
	if sharing.Roster.Version > d.record.RosterVersion {
		return fmt.Errorf("sharing %d has roster version %d, above the record's %d", sharing.Record.Epoch, sharing.Roster.Version, d.record.RosterVersion)
	}
	if err := d.keyring.addSharing(sharing, d.record.Round); err != nil {
		return err
	}
	d.sharing, d.isExclusive, d.record.Operations = sharing, true, []Operation{new(Sharing(endorsed))}
	return nil
}

// AddLock locks the pending auction that opens first.
func (d *Draft) AddLock() error {
	if d.isFull() {
		return ErrRecordFull
	}
	// No command of this record can have changed an auction past its deadline, or moved one there.
	pending := d.state.pending[d.lockedCount:]
	if len(pending) == 0 || d.record.Round < GetChangeDeadline(d.chain.Genesis, pending[0].GetOpeningRound()) {
		return ErrNoLockDue
	}
	current := pending[0]
	sharing := d.keyring.findKey(current.PublicKey).Sharing
	lock := &Lock{
		Number: LockNumber(len(d.state.locks) + d.lockedCount + 1), Auction: current.Number, Identity: current.Identity, Version: current.Version,
		OpeningRound: current.GetOpeningRound(), ClosingRounds: current.ClosingRounds, Epoch: sharing.Record.Epoch, EpochHash: sharing.Hash,
	}
	next, err := current.applyLock(d.chain.Genesis, &d.record.Header, lock)
	if err != nil {
		return err
	}
	d.lockedCount++
	d.appendResult(lock, current, next)
	return nil
}

// AddCommand returns ErrRecordFull, or an error that wraps one of the causes of a refusal.
func (d *Draft) AddCommand(command SignedCommand) error {
	if d.isFull() {
		return ErrRecordFull
	}
	change := &Change{Number(len(d.state.auctions) + d.createdCount + 1), command}
	current := d.findAuction(command.MarketID, command.Name)
	if current != nil {
		change.Auction = current.Number
	}
	next, err := applyChange(d.chain, &d.record.Header, current, change)
	if err == nil && current == nil {
		err = d.checkCreation(next)
	}
	if err == nil && command.Action != ActionHalt {
		err = d.checkEventCounts(current, next)
	}
	if err == nil && current != nil {
		if err = current.checkResumption(d.record.Round, &command.Command); d.isRebuilt {
			d.resumptionError, err = cmp.Or(d.resumptionError, err), nil
		}
	}
	if err == nil && !d.isRebuilt {
		err = d.checkQuotas(current, next)
	}
	if err != nil {
		return command.wrapError(err)
	}
	d.appendResult(change, current, next)
	return nil
}

func (d *Draft) findAuction(marketID network.Hash, name string) *Auction {
	for _, auction := range slices.Backward(d.results) {
		if auction.MarketID == marketID && auction.Name == name {
			return auction
		}
	}
	return d.state.FindAuction(marketID, name)
}

func (d *Draft) countPending() (count int) {
	for _, key := range d.keyring.keys {
		count += key.pendingCount
	}
	return count
}

func (d *Draft) checkCreation(created *Auction) error {
	switch pendingCount := d.countPending(); {
	case d.keyring.getNewest() == nil || created.PublicKey != d.keyring.getNewest().Record.PublicKey:
		return fmt.Errorf("%w: %s is not the newest long-term key", ErrConflict, created.PublicKey)
	case pendingCount >= MaxPendingCount:
		return fmt.Errorf("%w: %d auctions are pending", ErrLimit, pendingCount)
	case created.Number > MaxAuctionCount:
		return fmt.Errorf("%w: the network has had %d auctions", ErrLimit, MaxAuctionCount)
	}
	return nil
}

func (d *Draft) checkEventCounts(current, next *Auction) error {
	counted := listEvents(current)
	for _, event := range listEvents(next) {
		if count := d.state.eventCounts[event] + d.eventCounts[event]; count >= MaxCountPerRound && !slices.Contains(counted, event) {
			return fmt.Errorf("%w: %d auctions already %s at round %d", ErrLimit, count, event.verb, event.round)
		}
	}
	return nil
}

func (d *Draft) appendResult(operation Operation, current, next *Auction) {
	d.record.Operations, d.results = append(d.record.Operations, operation), append(d.results, next)
	for _, event := range listEvents(current) {
		d.eventCounts[event]--
	}
	for _, event := range listEvents(next) {
		d.eventCounts[event]++
	}
	raised, lowered := d.computeQuotaChanges(current, next)
	for _, counter := range raised {
		d.quotaCounts[counter]++
	}
	for _, counter := range lowered {
		d.quotaCounts[counter]--
	}
	if key := d.keyring.findKey(next.PublicKey); current == nil {
		d.createdCount++
		key.pendingCount++
	} else if !next.IsPending() {
		key.pendingCount--
	}
}
