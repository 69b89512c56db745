package segment

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// View is what one version of the replicated state says about the history.
type View struct {
	// Sequence counts the records that were ever appended, to any segment.
	Sequence uint64
	// The bid sets and extents of the rounds up to SettledThrough are in the archive.
	OpenedThrough, SettledThrough, ExpiredThrough network.Round
	// Extents holds the archive segments, the unsettled rounds and the retained sets of auctions, unless they are empty.
	Extents map[ID]Extent
	// Discarded holds the settled rounds that read as empty, whatever the archive says; see Store.Discard.
	Discarded roundset.Set
	// Incomplete holds the rounds that may lack acknowledged bids, which a disk of an earlier fork may still have.
	Incomplete roundset.Set
	// ExpiredAuctions holds the numbers of the auctions whose bids have expired.
	ExpiredAuctions roundset.Set
	Fork            Fork
}

// Rounds is a set of segments.
type Rounds struct {
	Bids roundset.Set
	// Archive holds all rounds of each archive segment in the set.
	Archive roundset.Set
}

func (r *Rounds) getSet(kind Kind) *roundset.Set {
	if kind == KindArchive {
		return &r.Archive
	}
	return &r.Bids
}

// IsEmpty reports whether the set has no segment.
func (r Rounds) IsEmpty() bool { return len(r.Bids) == 0 && len(r.Archive) == 0 }

// Contains reports whether id is in the set.
func (r Rounds) Contains(id ID) bool { return r.getSet(id.Kind).Contains(id.Round) }

// All yields the archive segments and then the rounds' bids, each newest first.
func (r Rounds) All() iter.Seq[ID] {
	return func(yield func(ID) bool) {
		yieldSet := func(set roundset.Set, getID func(network.Round) ID) bool {
			for _, span := range slices.Backward(set) {
				for round := span.Last; round >= span.First; round = getID(round).Round - 1 {
					if !yield(getID(round)) {
						return false
					}
				}
			}
			return true
		}
		_ = yieldSet(r.Archive, GetArchiveID) && yieldSet(r.Bids, GetBidsID)
	}
}

// Inventory states that a disk holds every record up to Sequence, except in the segments of Missing.
// Its size depends on the number of gaps, not on the length of the history.
type Inventory struct {
	Sequence uint64
	// SettledThrough is a round that was settled at Sequence, so that no later record belongs to its bids.
	SettledThrough network.Round
	Missing        Rounds
	// ForkID names the history in which Sequence counts.
	ForkID uint64
}

// FindMissing returns the segments that view names and the disk may not hold in full.
// The result can include rounds without bids, because only the archive tells those apart.
func (n Inventory) FindMissing(view View) Rounds {
	n.followFork(view.Fork)
	var rounds []network.Round
	var archives []roundset.Set
	for id, extent := range view.Extents {
		switch {
		case extent.Sequence <= n.Sequence && !n.Missing.Contains(id):
		case id.Kind == KindArchive:
			archives = append(archives, roundset.Set{id.GetRounds()})
		default:
			rounds = append(rounds, id.Round)
		}
	}
	settled := n.Missing.Bids.Union(roundset.New(n.SettledThrough+1, view.SettledThrough)).
		Intersect(roundset.New(view.ExpiredThrough+1, view.SettledThrough))
	return Rounds{settled.Union(roundset.CollectRounds(rounds)), roundset.FindCovered(archives, 1)}
}

// skipTo accounts for the records between the inventory and view, which were never appended here.
// An older view takes nothing back: the disk still holds what it held.
func (n *Inventory) skipTo(view View) {
	n.followFork(view.Fork)
	missing := n.FindMissing(view)
	n.Missing = Rounds{n.Missing.Bids.Union(missing.Bids), n.Missing.Archive.Union(missing.Archive)}
	n.advanceTo(view)
}

// advanceTo accounts for commands that were applied here.
func (n *Inventory) advanceTo(view View) {
	n.Sequence, n.SettledThrough = max(n.Sequence, view.Sequence), max(n.SettledThrough, view.SettledThrough)
	if bids := n.Missing.Bids; len(bids) > 0 && bids[0].First <= view.ExpiredThrough {
		n.Missing.Bids = bids.Subtract(roundset.New(1, view.ExpiredThrough))
	}
}

// markComplete records that segments hold all that view names. If view is older than the inventory,
// they may still lack later records, so the inventory falls back to view.
func (n *Inventory) markComplete(kind Kind, segments roundset.Set, view View) {
	n.Sequence, n.SettledThrough = view.Sequence, view.SettledThrough
	missing := n.Missing.getSet(kind)
	*missing = missing.Subtract(segments)
}

// Encode returns the sequence, the settled round, the fork ID, and for each set
// its number of ranges and their bounds, 8 bytes each.
func (n Inventory) Encode() []byte {
	data := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, n.Sequence), uint64(n.SettledThrough))
	data = binary.BigEndian.AppendUint64(data, n.ForkID)
	for _, set := range []roundset.Set{n.Missing.Bids, n.Missing.Archive} {
		data = binary.BigEndian.AppendUint64(data, uint64(len(set)))
		for _, span := range set {
			data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, uint64(span.First)), uint64(span.Last))
		}
	}
	return data
}

// ParseInventory is the inverse of Encode. With an error it returns the inventory of an empty disk.
func ParseInventory(data []byte) (Inventory, error) {
	rest, isValid := data, true
	readWord := func() (word uint64) {
		if isValid = isValid && len(rest) >= 8; isValid {
			word, rest = binary.BigEndian.Uint64(rest), rest[8:]
		}
		return word
	}
	inventory := Inventory{Sequence: readWord(), SettledThrough: network.Round(readWord()), ForkID: readWord()}
	for _, set := range []*roundset.Set{&inventory.Missing.Bids, &inventory.Missing.Archive} {
		lowest := network.Round(1)
		for count := readWord(); count > 0 && isValid; count-- {
			span := roundset.Range{First: network.Round(readWord()), Last: network.Round(readWord())}
			isValid = isValid && lowest <= span.First && span.First <= span.Last && span.Last <= roundset.MaxRound
			*set, lowest = append(*set, span), span.Last+2
		}
	}
	if !isValid || len(rest) > 0 || inventory.SettledThrough > roundset.MaxRound {
		return Inventory{}, fmt.Errorf("inventory of %d bytes has a wrong length or an invalid range of rounds", len(data))
	}
	return inventory, nil
}

const inventoryName = "inventory"

// inventoryFile is stored as its two rounds (8 bytes each) and then the inventory.
type inventoryFile struct {
	// The files of the rounds up to removedThrough are gone. Those up to expiredThrough may be,
	// although the stored state can be older than their expiry.
	removedThrough, expiredThrough network.Round
	inventory                      Inventory
	// expiredAuctions is that of the expiryMarker, and is not stored in the file.
	expiredAuctions roundset.Set
}

func (f *inventoryFile) encode() []byte {
	data := binary.BigEndian.AppendUint64(nil, uint64(f.removedThrough))
	return append(binary.BigEndian.AppendUint64(data, uint64(f.expiredThrough)), f.inventory.Encode()...)
}

func readInventoryFile(files *fileSet) (file inventoryFile, err error) {
	name := files.getName(inventoryName)
	data, err := files.directory.ReadFile(name)
	if err != nil {
		return file, err
	}
	if file.inventory, err = ParseInventory(data[min(16, len(data)):]); err != nil {
		return file, fmt.Errorf("read %s: %w: %w", name, datadir.ErrCorrupt, err)
	}
	file.removedThrough = network.Round(binary.BigEndian.Uint64(data))
	file.expiredThrough = network.Round(binary.BigEndian.Uint64(data[8:]))
	markers, err := listExpiryMarkers(files)
	for _, marker := range markers {
		if marker.forkID == file.inventory.ForkID {
			file.expiredThrough, file.expiredAuctions = max(file.expiredThrough, marker.through), file.expiredAuctions.Union(marker.auctions)
		}
	}
	return file, err
}
