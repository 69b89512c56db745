package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// An auction is archived with the round at which it opens or was cancelled. The gateways keep its bids for at least as long
// as that round's, so the writer's consumer protects them too.

const (
	// maxListAge is half of the time by which an auction's opening is always ahead of the command that sets it.
	// So a list that is this recent when a round has opened has every auction that opens at it, unless an outage has delayed the command.
	// That auction is archived with a later round, in an irregular file. Until then the manifests have an UndecidedRound.
	maxListAge = 5 * time.Second
	// listWarningDelay outlasts a gateway's timeouts, so that the warning has its error.
	listWarningDelay = 15 * time.Second
	// lockTimeout outlasts the locks that an outage of the keypers has delayed, so that their auctions are archived with their own rounds.
	lockTimeout      = 15 * time.Second
	lockPollInterval = 100 * time.Millisecond
	// openingConcurrency auctions of one round are opened at once.
	openingConcurrency = 4
)

// auctionCursor says which auctions are in no file yet: those in Pending, and all above LastNumber.
type auctionCursor struct {
	LastNumber uint64   `json:"last_number"`
	Pending    []uint64 `json:"pending,omitempty"`
}

// indexedAuction describes an entry of an auction.
type indexedAuction struct {
	EntryIndex      uint32        `json:"entry_index"`
	Round           network.Round `json:"round"`
	Name            string        `json:"name"`
	Identity        network.Hash  `json:"identity"`
	MayBeIncomplete bool          `json:"may_be_incomplete,omitzero"`
	IsLost          bool          `json:"lost,omitzero"`
}

func newIndexedAuction(entryIndex uint32, described *entry) indexedAuction {
	return indexedAuction{entryIndex, described.Round, described.auction.Name, described.auction.Identity, described.mayBeIncomplete, described.Kind == kindLoss}
}

// computeAuctionTag lets the summaries find an auction like a trader. Its block in the index is empty.
func computeAuctionTag(archiveID network.Hash, name string) traderTag {
	sum := digest.New("tuvalo/archive-auction/v1").AddFixed(archiveID[:]).AddVariable([]byte(name)).Sum()
	return traderTag(sum[:])
}

// trackedAuction is an auction that is in no entry yet.
type trackedAuction struct {
	name string
	// checkRound is the first round at which it may end.
	checkRound network.Round
	// isFinal is set once it is known to be locked or cancelled.
	isFinal bool
	// isOverdue is set while it is pending after checkRound, its opening round. The list shows when that ends.
	isOverdue bool
}

// auctionSource is a *client.Client.
type auctionSource interface {
	HasUndecidedAuctions(ctx context.Context) (bool, error)
	ListAuctionsAfter(ctx context.Context, number uint64, isOnlyPending bool) ([]client.ListedAuction, error)
	GetAuction(ctx context.Context, name string) (*client.Auction, error)
	GetRelease(ctx context.Context, round network.Round) (network.Release, error)
}

// auctionTracker follows the market's auctions for a writer.
type auctionTracker struct {
	connection auctionSource
	startRound network.Round
	tracked    map[uint64]*trackedAuction
	lastNumber uint64
	listedAt   time.Time
	// undecidedRound is the first round since the last list that was decided, or 0 if that is the current one.
	undecidedRound network.Round
	// resumed is the stored cursor. cursor caches the result of getCursor.
	resumed auctionCursor
	cursor  *auctionCursor
	// onRetry and onOverdue are the writer's options OnAuctionRetry and OnAuctionOverdue.
	onRetry   func(error)
	onOverdue func(name string, openingRound network.Round)
}

func newAuctionTracker(ctx context.Context, a *Archive, connection auctionSource) (*auctionTracker, error) {
	t := &auctionTracker{connection: connection, startRound: a.origin.StartRound, tracked: map[uint64]*trackedAuction{}, undecidedRound: a.undecidedRound}
	if err := a.loadCursor(ctx); err != nil || a.cursor == nil {
		return t, err
	}
	t.resumed = *a.cursor
	// The first list supplies the names of the pending auctions.
	if t.lastNumber = t.resumed.LastNumber; len(t.resumed.Pending) > 0 {
		t.lastNumber = t.resumed.Pending[0] - 1
	}
	return t, nil
}

// fetchUndecided is the first call of each list, and so reports an outage of the auction log.
func (t *auctionTracker) fetchUndecided(ctx context.Context) (bool, error) {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, listWarningDelay)
		isUndecided, err := t.connection.HasUndecidedAuctions(attemptContext)
		hasTimedOut := attemptContext.Err() != nil && ctx.Err() == nil
		if cancel(); err == nil || !hasTimedOut {
			return isUndecided, err
		}
		if t.onRetry != nil {
			t.onRetry(err)
		}
	}
}

// refreshList takes the next round to archive. An undecided command does not stop the rounds, because it may stay so for good.
func (t *auctionTracker) refreshList(ctx context.Context, round network.Round) error {
	listedAt := time.Now()
	if isUndecided, err := t.fetchUndecided(ctx); err != nil {
		return err
	} else if !isUndecided {
		t.undecidedRound = 0
	} else if t.undecidedRound == 0 {
		t.undecidedRound = round
	}
	added, err := t.connection.ListAuctionsAfter(ctx, t.lastNumber, false)
	if err != nil {
		return err
	}
	for _, listed := range added {
		_, isPending := slices.BinarySearch(t.resumed.Pending, listed.Number)
		opensBeforeStart := listed.Status == proof.AuctionLocked && listed.OpeningRound < t.startRound
		if t.lastNumber, t.cursor = listed.Number, nil; (isPending || listed.Number > t.resumed.LastNumber) && !opensBeforeStart {
			t.tracked[listed.Number] = &trackedAuction{name: listed.Name}
		}
	}
	if t.lastNumber < t.resumed.LastNumber {
		return fmt.Errorf("the gateways list the auctions through number %d, but the archive has seen %d", t.lastNumber, t.resumed.LastNumber)
	}
	if t.listedAt = listedAt; len(t.tracked) == 0 {
		return nil
	}
	pending, err := t.connection.ListAuctionsAfter(ctx, 0, true)
	openingRounds := map[uint64]network.Round{}
	for _, listed := range pending {
		openingRounds[listed.Number] = listed.OpeningRound
	}
	// One that is no longer pending gets 0, so that takeEnded reads how it has ended.
	for number, tracked := range t.tracked {
		if !tracked.isFinal {
			tracked.isOverdue = tracked.isOverdue && openingRounds[number] == tracked.checkRound
			tracked.checkRound = openingRounds[number]
		}
	}
	return err
}

// getOverdueRound returns the first opening round of an overdue auction, or 0.
func (t *auctionTracker) getOverdueRound() (first network.Round) {
	for _, tracked := range t.tracked {
		if tracked.isOverdue && (first == 0 || tracked.checkRound < first) {
			first = tracked.checkRound
		}
	}
	return first
}

// getUndecidedRound returns the manifest's UndecidedRound.
func (t *auctionTracker) getUndecidedRound() network.Round {
	overdueRound := t.getOverdueRound()
	if overdueRound == 0 {
		return t.undecidedRound
	}
	return min(max(overdueRound, t.startRound), cmp.Or(t.undecidedRound, math.MaxUint64))
}

// takeEnded returns the auctions to archive with round, which has opened. One that is not locked within lockTimeout is left for a later round.
func (t *auctionTracker) takeEnded(ctx context.Context, round network.Round) (ended []*client.Auction, _ error) {
	needsList, hasRoundEnded := time.Since(t.listedAt) > maxListAge, false
	for {
		// The consumer protects an overdue auction only until it passes the round of its release. So round needs a list from after its end.
		if t.getOverdueRound() != 0 && !hasRoundEnded {
			if _, err := t.connection.GetRelease(ctx, round+1); err != nil {
				return nil, err
			}
			needsList, hasRoundEnded = true, true
		}
		if needsList {
			if err := t.refreshList(ctx, round); err != nil {
				return nil, err
			}
		}
		added, err := t.takeListedEnded(ctx, round)
		if err != nil {
			return nil, err
		}
		// An overdue auction may have been locked before an added one, and a verifier accepts no gap between the locks.
		if ended, needsList = append(ended, added...), true; t.getOverdueRound() == 0 || (len(added) == 0 && hasRoundEnded) {
			return ended, nil
		}
	}
}

// takeListedEnded reads each auction that is due by the last list, unless it is overdue.
func (t *auctionTracker) takeListedEnded(ctx context.Context, round network.Round) (ended []*client.Auction, _ error) {
	var numbers []uint64
	for number, tracked := range t.tracked {
		if tracked.checkRound <= round && !tracked.isOverdue {
			numbers = append(numbers, number)
		}
	}
	// The locks are in the order of the opening rounds, so only the first missing one is awaited.
	hasOverdue := t.getOverdueRound() != 0
	isOverdue := func(current *client.Auction) bool { return current.IsPending() && current.OpeningRound <= round }
	for _, number := range slices.Sorted(slices.Values(numbers)) {
		tracked := t.tracked[number]
		current, err := t.connection.GetAuction(ctx, tracked.name)
		// WaitChange would fail for an auction whose key is lost, although its lock follows.
		for deadline := time.Now().Add(lockTimeout); err == nil && isOverdue(current) && !hasOverdue && time.Now().Before(deadline); {
			if !wakeup.Sleep(ctx, lockPollInterval) {
				return nil, context.Cause(ctx)
			}
			current, err = t.connection.GetAuction(ctx, tracked.name)
		}
		if err != nil {
			return nil, err
		} else if isOverdue(current) {
			if !hasOverdue && t.onOverdue != nil {
				t.onOverdue(current.Name, current.OpeningRound)
			}
			tracked.checkRound, tracked.isOverdue, hasOverdue = current.OpeningRound, true, true
			continue
		}
		if tracked.checkRound, tracked.isFinal = current.OpeningRound, !current.IsPending(); current.Status == proof.AuctionCancelled {
			tracked.checkRound = current.Changes[len(current.Changes)-1].RecordedRound
		}
		if tracked.checkRound > round {
			continue
		}
		delete(t.tracked, number)
		if t.cursor = nil; tracked.checkRound >= t.startRound {
			ended = append(ended, current)
		}
	}
	return ended, nil
}

func (t *auctionTracker) getCursor() auctionCursor {
	if t.cursor == nil {
		t.cursor = &auctionCursor{t.lastNumber, slices.Sorted(maps.Keys(t.tracked))}
	}
	return *t.cursor
}

func exportAuctions(ctx context.Context, connection *client.Client, opener Opener, round network.Round, ended []*client.Auction) ([]*entry, error) {
	entries := make([]*entry, len(ended))
	exports, ctx := errgroup.WithContext(ctx)
	exports.SetLimit(openingConcurrency)
	for index, auction := range ended {
		exported := &entry{Kind: kindAuction, Round: round, auction: auction.Auction}
		entries[index] = exported
		exports.Go(func() error {
			if auction.Status == proof.AuctionCancelled {
				return exported.setHistory(kindCancellation)
			}
			opened, err := opener.OpenAuction(ctx, auction.Name)
			if errors.Is(err, client.ErrExpired) || errors.Is(err, client.ErrAuctionKeyLost) {
				// Nothing brings the bids back, and to stop here would keep all later rounds from the archive.
				return exported.setHistory(kindLoss)
			} else if err != nil {
				return err
			}
			return exported.readOpenedSets(func(output io.Writer) error { return connection.ExportAuction(ctx, output, opened) }, opened.Sets...)
		})
	}
	return entries, exports.Wait()
}

// setHistory makes the auction's history the entry's only evidence.
func (e *entry) setHistory(kind entryKind) error {
	history, err := json.Marshal(e.auction)
	e.Kind, e.Lines = kind, []evidenceLine{{Object: history}}
	return err
}

func verifyHistory(chain *network.Chain, history *entry, expected proof.AuctionStatus) (*proof.Auction, error) {
	var saved proof.Auction
	if len(history.Lines) != 1 || len(history.records) > 0 {
		return nil, errors.New("expected only the history of an auction")
	} else if err := history.decodeFirstLine(&saved); err != nil {
		return nil, err
	}
	verified, _, err := saved.Verify(chain.Rewind())
	if err == nil && verified.Status != expected {
		err = fmt.Errorf("auction %q is %s, expected a %s one", verified.Name, verified.Status, expected)
	}
	return verified, err
}

// checkAuctions compares what a query reads about the file's auctions with their audited entries.
func (f *storedFile) checkAuctions(body *io.SectionReader, entries []*entry, index map[traderTag]blockRef) error {
	var expected []indexedAuction
	var counts manifest
	for entryIndex, next := range entries {
		if next.auction == nil {
			continue
		} else if _, isIndexed := index[computeAuctionTag(f.ArchiveID, next.auction.Name)]; !isIndexed {
			return fmt.Errorf("its index lacks auction %q", next.auction.Name)
		} else if next.Kind != kindCancellation && next.auction.OpeningRound > next.Round {
			return fmt.Errorf("auction %q opens at round %d, but is archived with round %d", next.auction.Name, next.auction.OpeningRound, next.Round)
		}
		expected = append(expected, newIndexedAuction(uint32(entryIndex), next))
		counts.countAuction(next)
	}
	if f.IrregularEnd != nil &&
		(f.IncompleteAuctionCount != counts.IncompleteAuctionCount || f.LostAuctionCount != counts.LostAuctionCount || f.LateAuctionCount != counts.LateAuctionCount) {
		return fmt.Errorf("its manifest does not state the %d incomplete, %d lost and %d late auctions that the evidence shows",
			counts.IncompleteAuctionCount, counts.LostAuctionCount, counts.LateAuctionCount)
	}
	stored, err := readJSON[[]indexedAuction](body, f.Auctions)
	if err == nil && (!slices.Equal(stored, expected) || f.AuctionCount != uint64(len(expected))) {
		return fmt.Errorf("its list of auctions is not the %d that the evidence shows", len(expected))
	}
	return err
}

// auctionLock identifies an audited auction that has opened.
type auctionLock struct {
	number       uint64
	name         string
	openingRound network.Round
}

func hasNamedMarket(chain *network.Chain) bool {
	return len(chain.Genesis.Roster.Markets) > 0 ||
		slices.ContainsFunc(chain.GetChangesAfter(0), func(change network.RosterChange) bool { return len(change.Roster.Markets) > 0 })
}

// checkCursor requires that the audited file archives, or leaves pending, each auction that the previous cursor leaves to it.
// All markets share the numbers, so a new one is known to be this market's only if there has never been a second.
func (f *storedFile) checkCursor(chain *network.Chain, previous auctionCursor) error {
	if f.cursor.LastNumber < previous.LastNumber {
		return fmt.Errorf("file %s has seen the auctions through number %d, but the file before it through %d", f.GetName(), f.cursor.LastNumber, previous.LastNumber)
	}
	known := slices.Sorted(slices.Values(slices.Concat(f.auctionNumbers, f.cursor.Pending)))
	expected := slices.Clone(previous.Pending)
	if !hasNamedMarket(chain) {
		// One more than known has is enough to find a missing one.
		for offset := range min(f.cursor.LastNumber-previous.LastNumber, uint64(len(known))+1) {
			expected = append(expected, previous.LastNumber+1+offset)
		}
	}
	for _, number := range expected {
		if _, isKnown := slices.BinarySearch(known, number); !isKnown {
			return fmt.Errorf("the archive lacks the auction with number %d: file %s neither has it nor lists it as pending", number, f.GetName())
		}
	}
	return nil
}

// checkLocks uses that the network numbers its locks in the order of their opening rounds. All markets share those numbers,
// so a gap shows nothing if there has been a second market. Nor does one that follows only late auctions from before firstRound.
func checkLocks(chain *network.Chain, locks []auctionLock, firstRound network.Round) error {
	slices.SortFunc(locks, func(a, b auctionLock) int { return cmp.Compare(a.number, b.number) })
	firstIndex := slices.IndexFunc(locks, func(lock auctionLock) bool { return lock.openingRound >= firstRound })
	for index := 1; index < len(locks); index++ {
		switch previous, next := locks[index-1], locks[index]; {
		case next.number == previous.number:
			return fmt.Errorf("the archive has auction %q twice", next.name)
		case next.number > previous.number+1 && firstIndex >= 0 && index > firstIndex && !hasNamedMarket(chain):
			return fmt.Errorf("the archive lacks %d auctions that opened between %q and %q", next.number-previous.number-1, previous.name, next.name)
		}
	}
	return nil
}
