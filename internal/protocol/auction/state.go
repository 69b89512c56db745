package auction

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/tuvalo-exchange/tuvalo/network"
)

type qualifiedName struct {
	marketID network.Hash
	name     string
}

// State is the result of the final records so far. The zero value is the empty log.
// Apply needs exclusive access; the other methods only read.
type State struct {
	head    Header
	hash    network.Hash
	keyring keyring
	// auctions and locks are indexed by their numbers minus one.
	auctions   []*Auction
	locks      []*Lock
	numbers    map[qualifiedName]Number
	identities map[network.Hash]Number
	sharings   []*network.VerifiedEpoch
	// lastLocks and erased are indexed by the epoch of a sharing.
	lastLocks map[network.Epoch]LockNumber
	erased    map[network.Epoch]bool
	// pending is in the order of compareOpenings, which is that of the future locks.
	pending     []*Auction
	eventCounts map[event]int
	quotaCounts map[quota]int
}

func compareOpenings(a, b *Auction) int {
	return cmp.Or(cmp.Compare(a.GetOpeningRound(), b.GetOpeningRound()), cmp.Compare(a.Number, b.Number))
}

// GetHead returns the index and hash of the last record, or zeros.
func (s *State) GetHead() (index uint64, hash network.Hash) { return s.head.Index, s.hash }

// GetRound returns the round of the last record, or 0.
func (s *State) GetRound() network.Round { return s.head.Round }

// GetCommittee returns the roster whose keypers vote on the next record, beside any successor. It is nil while the log is empty.
func (s *State) GetCommittee() *network.Roster { return s.keyring.committee }

// GetAuction returns nil if no auction has number.
func (s *State) GetAuction(number Number) *Auction { return getNumbered(s.auctions, uint64(number)) }

// GetLastNumber returns the number of the newest auction, or 0.
func (s *State) GetLastNumber() Number { return Number(len(s.auctions)) }

// GetLock returns nil if no lock has number.
func (s *State) GetLock(number LockNumber) *Lock { return getNumbered(s.locks, uint64(number)) }

func getNumbered[T any](items []*T, number uint64) *T {
	if number == 0 || number > uint64(len(items)) {
		return nil
	}
	return items[number-1]
}

// FindAuction returns nil if the market has never used name.
func (s *State) FindAuction(marketID network.Hash, name string) *Auction {
	return s.GetAuction(s.numbers[qualifiedName{marketID, name}])
}

// FindIdentity returns nil if no auction has identity.
func (s *State) FindIdentity(identity network.Hash) *Auction {
	return s.GetAuction(s.identities[identity])
}

// ListAuctions yields the auctions of all markets whose numbers are above after, in that order.
func (s *State) ListAuctions(after Number) iter.Seq[*Auction] {
	return slices.Values(s.auctions[min(after, Number(len(s.auctions))):])
}

// CountDueAuctions returns the number of pending auctions whose change deadline is at most round.
func (s *State) CountDueAuctions(genesis *network.Genesis, round network.Round) int {
	return sort.Search(len(s.pending), func(i int) bool { return GetChangeDeadline(genesis, s.pending[i].GetOpeningRound()) > round })
}

// FindSharing returns the sharing that has epoch, such as that of a lock, or nil.
func (s *State) FindSharing(epoch network.Epoch) *network.VerifiedEpoch {
	index := slices.IndexFunc(s.sharings, func(sharing *network.VerifiedEpoch) bool { return sharing.Record.Epoch == epoch })
	return getNumbered(s.sharings, uint64(index+1))
}

// ListLiveKeys returns the keys of the pending auctions and, as its last element, the one for new auctions. A Takeover can leave none.
func (s *State) ListLiveKeys() []Key { return s.keyring.listLiveKeys() }

// GetHandover returns the keys that await a resharing, and the only roster to which a keyper may deal them.
// Outside a handover, keys is empty and successor is the log's committee.
func (s *State) GetHandover() (successor *network.Roster, keys []Key) {
	return s.keyring.getSuccessor(), s.keyring.listUnsharedKeys()
}

// Check returns nil if record may follow the head. It does not look at the votes on the record.
func (s *State) Check(chain *network.Chain, record *Record) error {
	_, err := s.rebuildDraft(chain, record)
	return record.wrapError(err)
}

// rebuildDraft requires that the record's inputs give the same record, so validation and proposal cannot disagree.
func (s *State) rebuildDraft(chain *network.Chain, record *Record) (*Draft, error) {
	if record.Index != s.head.Index+1 || record.Previous != s.hash {
		return nil, fmt.Errorf("%w: it does not follow record %d with hash %s", ErrConflict, s.head.Index, s.hash)
	}
	draft, err := s.NewDraft(chain, record.RosterVersion, record.Round)
	if err == nil {
		draft.isRebuilt = true
	}
	for i := 0; err == nil && i < len(record.Operations); i++ {
		err = draft.addOperation(record.Operations[i])
	}
	if err != nil {
		return nil, err
	}
	if rebuilt := draft.GetRecord(); rebuilt == nil || rebuilt.ComputeHash(chain.ID) != record.ComputeHash(chain.ID) {
		return nil, fmt.Errorf("%w: it is empty, or its committees, numbers or locks are not those that the log determines", ErrMalformed)
	}
	return draft, nil
}

// Apply appends a final record. If it returns an error, the state is unchanged.
//
// It validates the record although a threshold has voted for it: one correct keyper then suffices to uphold the terms.
func (s *State) Apply(chain *network.Chain, certificate *Certificate) error {
	if err := certificate.VerifyFinal(chain); err != nil {
		return err
	}
	return s.ApplyVerified(chain, certificate)
}

// ApplyVerified is Apply for a certificate that has passed VerifyFinal before. Its votes are most of a small record's cost.
func (s *State) ApplyVerified(chain *network.Chain, certificate *Certificate) error {
	draft, err := s.rebuildDraft(chain, &certificate.Record)
	if err != nil {
		return certificate.wrapError(err)
	}
	if s.numbers == nil {
		s.lastLocks, s.erased = map[network.Epoch]LockNumber{}, map[network.Epoch]bool{}
		s.numbers, s.identities, s.eventCounts, s.quotaCounts = map[qualifiedName]Number{}, map[network.Hash]Number{}, map[event]int{}, map[quota]int{}
	}
	s.head, s.hash, s.keyring = certificate.Header, certificate.ComputeHash(chain.ID), draft.keyring
	s.keyring.finishHandover()
	if draft.sharing != nil {
		s.sharings = append(s.sharings, draft.sharing)
	}
	s.eraseSharings(chain, certificate)
	for _, next := range draft.results {
		s.storeAuction(next)
	}
	addCounts(s.eventCounts, draft.eventCounts)
	addCounts(s.quotaCounts, draft.quotaCounts)
	return nil
}

func addCounts[K comparable](counts, changes map[K]int) {
	for key, change := range changes {
		if counts[key] += change; counts[key] == 0 {
			delete(counts, key)
		}
	}
}

func (s *State) storeAuction(next *Auction) {
	if current := s.GetAuction(next.Number); current == nil {
		s.auctions, s.numbers[qualifiedName{next.MarketID, next.Name}] = append(s.auctions, next), next.Number
		s.identities[next.Identity] = next.Number
	} else if index, found := slices.BinarySearchFunc(s.pending, current, compareOpenings); found {
		s.pending = slices.Delete(s.pending, index, index+1)
	}
	s.auctions[next.Number-1] = next
	if next.IsPending() {
		index, _ := slices.BinarySearchFunc(s.pending, next, compareOpenings)
		s.pending = slices.Insert(s.pending, index, next)
	} else if next.Status == StatusLocked {
		s.locks, s.lastLocks[next.Lock.Epoch] = append(s.locks, next.Lock), next.Lock.Number
	}
}
