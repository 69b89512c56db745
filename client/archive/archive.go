package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"time"

	"filippo.io/age"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// maxHeadSize holds over 2,000 roster changes of 64 keypers.
const maxHeadSize = 144 << 20

// ErrEmpty means that a store has neither a head nor a file.
var ErrEmpty = errors.New("the store holds no archive")

// ErrNoHead means that a store has files, but no head.
var ErrNoHead = errors.New(headName + " is missing, so a removal of the last files would not show")

// ErrTruncated means that a store lacks the last file that its head counts.
var ErrTruncated = errors.New("the archive was truncated")

// ErrDamaged means that a file has an altered manifest, or another size than that states.
var ErrDamaged = errors.New("it is damaged")

var errMissingEntry = errors.New("it lacks the entry that its manifest or index states")

// Options are those of a reader.
type Options struct {
	// Identities decrypt the files.
	Identities []age.Identity
	// IgnoresHead opens an archive whose head is lost, damaged, or names lost files. The chain must then have the rosters.
	IgnoresHead bool
	// IgnoresDamagedLastFile takes the last file's description from the head. If that lacks it, the archive ends before
	// that file, and a writer replaces it.
	IgnoresDamagedLastFile bool
	// Through is the round that the archive must have reached for a Range without an End. The default is the one that was due
	// the time of two files ago, and at least 10 minutes.
	Through network.Round
	// Signers, if any, are the names or IDs of the only credentials that may have signed the archive. The root key's name is "root".
	// These need only client.ScopeReadBids, and one that is given by its ID may also sign rounds after its expiry.
	Signers []string
}

// Archive is the files that a store had when it was opened. It is safe for concurrent use, and contacts nothing but the store.
type Archive struct {
	store         Store
	chain         *network.Chain
	identities    []age.Identity
	signers       *signerChecker
	pinnedSigners []string
	origin        origin
	fileCount     uint64
	// last describes file fileCount-1, and lastHash is the hash of its first line. Both are zero without a file.
	last     File
	lastHash network.Hash
	// isEncrypted is set if the head or the last file is.
	isEncrypted bool
	// cursor is that of the last file, or nil if that has not been read.
	cursor *auctionCursor
	// recentFiles are those of the last file. Only a writer loads them.
	recentFiles []recentFile
	// undecidedRound is that of the last file's manifest.
	undecidedRound network.Round
	// irregularEnd is that of the next file's manifest.
	irregularEnd uint64
	fileDuration time.Duration
	through      network.Round
}

// Open checks the head and the last file of the archive of the market that chain selects.
func Open(ctx context.Context, store Store, chain *network.Chain, options Options) (*Archive, error) {
	a := &Archive{store: store, chain: chain, identities: options.Identities, through: options.Through, pinnedSigners: options.Signers}
	data, _, err := store.ReadRange(ctx, headName, 0, maxHeadSize)
	if errors.Is(err, fs.ErrNotExist) {
		// A proxy denies every object while its backend is down. Only the server itself can answer a listing.
		if _, err = a.listFiles(ctx); err != nil {
			return nil, err
		}
		data, _, err = store.ReadRange(ctx, headName, 0, maxHeadSize)
	}
	switch {
	case options.IgnoresHead || errors.Is(err, fs.ErrNotExist):
		hasHead := err == nil
		if err = a.loadWithoutHead(ctx, options.IgnoresHead); errors.Is(err, ErrEmpty) && hasHead {
			// Without a file, only the head says where the archive starts.
			if err = a.loadHead(ctx, data, false); errors.Is(err, ErrTruncated) {
				err = nil
			}
		}
	case err == nil:
		err = a.loadHead(ctx, data, options.IgnoresDamagedLastFile)
	}
	// The head may be behind, after a crash or beside a running writer.
	for err == nil {
		if err = a.loadLastFile(ctx, a.fileCount); errors.Is(err, fs.ErrNotExist) {
			return a, nil
		} else if errors.Is(err, ErrDamaged) && options.IgnoresDamagedLastFile && a.checkNoLaterFile(ctx, true) == nil {
			return a, nil
		}
	}
	return nil, err
}

func (a *Archive) loadHead(ctx context.Context, data []byte, ignoresDamage bool) error {
	var stated head
	line, err := parseLine(headDomain, data, &stated)
	if err == nil {
		err = a.extendChain(stated.RosterChanges)
	}
	if err == nil {
		err = a.chain.CheckMarket()
	}
	if err == nil {
		err = stated.checkSupported(a.chain)
	}
	if err == nil {
		a.origin, a.isEncrypted, a.fileDuration = stated.origin, stated.IsEncrypted, stated.FileDuration
		err = a.signers.checkSigner(line, 0)
	}
	if errors.Is(err, credential.ErrUnknownIssuer) && stated.FileCount > 0 {
		// Earlier versions could write a head without the rosters.
		if rosterErr := a.loadRostersOfFile(ctx, stated.FileCount-1); rosterErr != nil {
			return fmt.Errorf("%s: %w; read the rosters of %w", headName, err, rosterErr)
		}
		err = a.signers.checkSigner(line, 0)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", headName, err)
	} else if stated.FileCount == 0 {
		return nil
	}
	if err = a.loadLastFile(ctx, stated.FileCount-1); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s counts %d files, but %w", ErrTruncated, headName, stated.FileCount, err)
	} else if err == nil && a.lastHash != stated.LastFile {
		if err := a.checkSubstituteOfHead(ctx, stated.LastFile); err != nil {
			return err
		}
	}
	if next := stated.Continuation; next != nil && (err == nil || ignoresDamage && errors.Is(err, ErrDamaged)) {
		if err != nil {
			a.fileCount, a.lastHash, a.irregularEnd, a.undecidedRound = stated.FileCount, stated.LastFile, next.NextIrregularEnd, next.UndecidedRound
			a.last = File{Sequence: stated.FileCount - 1, FirstRound: next.FirstRound, LastRound: next.LastRound}
		}
		a.cursor, err = &next.Cursor, nil
	} else if ignoresDamage && errors.Is(err, ErrDamaged) {
		if err = nil; stated.FileCount > 1 {
			err = a.loadLastFile(ctx, stated.FileCount-2)
		}
	}
	return err
}

// checkSubstituteOfHead fails unless the last loaded file replaces the one with hash, which the head names, and the next file continues that one.
func (a *Archive) checkSubstituteOfHead(ctx context.Context, hash network.Hash) error {
	mismatch := fmt.Errorf("file %s is not the one that %s names", a.last.GetName(), headName)
	if last, err := a.openFile(ctx, a.fileCount-1); err != nil {
		return err
	} else if last.Replaces != hash {
		return mismatch
	}
	if next, err := a.openFile(ctx, a.fileCount); errors.Is(err, fs.ErrNotExist) || err == nil && next.Previous != hash {
		return mismatch
	} else if !errors.Is(err, ErrDamaged) {
		return err
	}
	return nil // Open decides on a damaged file behind the head.
}

// extendChain verifies the changes that the archive's chain lacks, and accepts their root keys as signers.
func (a *Archive) extendChain(changes []network.RosterChange) error {
	for _, change := range changes {
		if change.Roster.Version > a.chain.GetLatestRoster().Version {
			extended, err := a.chain.Extend(change)
			if err != nil {
				return err
			}
			a.chain = extended
		}
	}
	a.signers = newSignerChecker(a.chain, a.pinnedSigners)
	return nil
}

// loadRostersOfFile takes the rosters from the evidence of a file's last round. Each proves itself, whoever has signed the file.
func (a *Archive) loadRostersOfFile(ctx context.Context, sequence uint64) (err error) {
	file, err := a.openFileSignedBy(ctx, sequence, func(signedLine, network.Round) error { return nil })
	if err != nil {
		return err
	}
	defer annotateError(&err, sequence)
	body, err := file.openBody(a.identities)
	if err != nil {
		return err
	}
	entries, err := file.decodeEntries(body)
	if err != nil {
		return err
	}
	for _, next := range slices.Backward(entries) {
		if next.Kind == kindRound {
			var header struct {
				Export struct{ Schedule proof.ScheduleRecords } `json:"round_export"`
			}
			if err := next.decodeFirstLine(&header); err != nil {
				return err
			}
			return a.extendChain(header.Export.Schedule.RosterChanges)
		}
	}
	return nil
}

func (a *Archive) loadWithoutHead(ctx context.Context, isAllowed bool) error {
	sequences, err := a.listFiles(ctx)
	switch {
	case err != nil:
		return err
	case len(sequences) == 0:
		return ErrEmpty
	case !isAllowed:
		return ErrNoHead
	}
	a.signers = newSignerChecker(a.chain, a.pinnedSigners)
	return a.loadLastFile(ctx, slices.Max(sequences))
}

// listFiles returns the sequences in the store, in ascending order.
func (a *Archive) listFiles(ctx context.Context) (sequences []uint64, _ error) {
	err := a.store.ListNames(ctx, func(name string) {
		if sequence, isFile := parseFileName(name); isFile {
			sequences = append(sequences, sequence)
		}
	})
	slices.Sort(sequences)
	return slices.Compact(sequences), err
}

func (a *Archive) loadLastFile(ctx context.Context, sequence uint64) error {
	file, err := a.openFile(ctx, sequence)
	if err == nil {
		a.setLastFile(&file.manifest, file.hash)
	}
	return err
}

func (a *Archive) setLastFile(last *manifest, hash network.Hash) {
	a.origin, a.fileCount, a.last, a.lastHash = last.origin, last.Sequence+1, last.File, hash
	a.isEncrypted, a.irregularEnd, a.undecidedRound = a.isEncrypted || last.IsEncrypted, last.computeNextIrregularEnd(), last.UndecidedRound
	a.cursor = nil
}

// loadCursor sets the cursor of an archive that has a file.
func (a *Archive) loadCursor(ctx context.Context) error {
	if a.cursor != nil || a.fileCount == 0 {
		return nil
	}
	file, err := a.openFileWithCursor(ctx, a.fileCount-1)
	if err == nil {
		a.cursor = &file.cursor
	}
	return err
}

// GetRounds returns the first round of the archive, and the one after its last. They are equal while it has no file.
func (a *Archive) GetRounds() (first, next network.Round) {
	return a.origin.StartRound, max(a.origin.StartRound, a.last.LastRound+1)
}

// findFiles returns the files from first to before end, which hold all archived rounds of rounds.
func (a *Archive) findFiles(ctx context.Context, rounds Range) (first, end uint64, err error) {
	start, next := a.GetRounds()
	if first, end = 0, a.fileCount; rounds.First >= next {
		first = end
	} else if rounds.First > start {
		first, err = a.findFileOfRound(ctx, rounds.First)
	}
	switch {
	case err != nil || rounds.End == 0 || rounds.End >= next:
		return first, end, err
	case rounds.End <= start:
		return first, 0, nil
	}
	last, err := a.findFileOfRound(ctx, rounds.End-1)
	return first, last + 1, err
}

// maxFailedProbeCount ends a search in a store that is down.
const maxFailedProbeCount = 128

// findFileOfRound bisects the files. It searches on both sides of one that it cannot read, the later side first.
func (a *Archive) findFileOfRound(ctx context.Context, round network.Round) (uint64, error) {
	type interval struct{ first, end uint64 }
	// Only the files from first to before end can still have round.
	first, end, failures := uint64(0), a.fileCount, map[uint64]error{}
	for pending := []interval{{first, end}}; len(pending) > 0 && len(failures) < maxFailedProbeCount && ctx.Err() == nil; {
		next := pending[len(pending)-1]
		if pending, next = pending[:len(pending)-1], (interval{max(next.first, first), min(next.end, end)}); next.first >= next.end {
			continue
		}
		middle := (next.first + next.end) / 2
		switch file, err := a.openFile(ctx, middle); {
		case err != nil:
			failures[middle] = err
		case round < file.FirstRound:
			end = middle
		case round > file.LastRound:
			first = middle + 1
		default:
			return middle, nil
		}
		pending = append(pending, interval{next.first, middle}, interval{middle + 1, next.end})
	}
	for _, sequence := range slices.Sorted(maps.Keys(failures)) {
		if sequence >= first && sequence < end {
			return 0, fmt.Errorf("find round %d: %w", round, failures[sequence])
		}
	}
	return 0, cmp.Or(context.Cause(ctx), fmt.Errorf("found no readable file with round %d", round))
}

// Range is the rounds from First to before End. A First of 0 is the archive's first round, and for an End of 0 see Options.Through.
type Range struct{ First, End network.Round }

func (r Range) contains(round network.Round) bool {
	return round >= r.First && (r.End == 0 || round < r.End)
}

// ExportRound writes the export of round that client.Client.ExportRound gave the archiver. proof.AuditMarketRound verifies it.
// After that of a marked round, it returns a *GapError.
func (a *Archive) ExportRound(ctx context.Context, output io.Writer, round network.Round) error {
	if first, next := a.GetRounds(); round < first || round >= next {
		return fmt.Errorf("round %d is not archived: the archive has %d rounds from round %d", round, next-first, first)
	}
	sequence, _, err := a.findFiles(ctx, Range{First: round})
	if err != nil {
		return err
	}
	return a.exportEntry(ctx, output, sequence, func(entries []*entry, _ []indexedAuction) int {
		return slices.IndexFunc(entries, func(next *entry) bool { return next.Kind == kindRound && next.Round == round })
	})
}

// ExportAuction is ExportRound for an auction, and proof.AuditAuction. For a cancelled or lost one it writes the history, for proof.VerifyEvidence.
func (a *Archive) ExportAuction(ctx context.Context, output io.Writer, name string) error {
	tag, isFound := computeAuctionTag(a.origin.ArchiveID, name), false
	err := fileSearch{Archive: a, tag: tag, end: a.fileCount, skip: func(Range) error { return nil }, visit: func(sequence uint64) error {
		if block, err := a.findBlock(ctx, sequence, tag); err != nil || block.ref == (blockRef{}) || isFound {
			return err
		}
		isFound = true
		return a.exportEntry(ctx, output, sequence, func(_ []*entry, auctions []indexedAuction) int {
			if index := slices.IndexFunc(auctions, func(next indexedAuction) bool { return next.Name == name }); index >= 0 {
				return int(auctions[index].EntryIndex)
			}
			return -1
		})
	}}.visitFiles(ctx)
	if err == nil && !isFound {
		return fmt.Errorf("auction %.80q is not archived", name)
	}
	return err
}

// exportEntry writes the entry at the index that findEntry returns.
func (a *Archive) exportEntry(ctx context.Context, output io.Writer, sequence uint64, findEntry func([]*entry, []indexedAuction) int) (err error) {
	file, err := a.openFile(ctx, sequence)
	if err != nil {
		return err
	}
	defer annotateError(&err, sequence)
	if err := file.loadContent(); err != nil {
		return err
	}
	body, err := file.openBody(a.identities)
	if err != nil {
		return err
	}
	entries, _, entriesErr := file.readEntries(body)
	auctions, auctionsErr := readJSON[[]indexedAuction](body, file.Auctions)
	if err := cmp.Or(entriesErr, auctionsErr); err != nil {
		return err
	}
	index := findEntry(entries, auctions)
	if index < 0 || index >= len(entries) {
		return errMissingEntry
	} else if err := entries[index].writeExport(output); err != nil {
		return err
	}
	if round := entries[index].Round; entries[index].Kind == kindRound && slices.Contains(file.IncompleteRounds, round) {
		return &GapError{[]Gap{{Reason: GapIncompleteRounds, FirstRound: round, LastRound: round}}}
	}
	for _, auction := range auctions {
		if int(auction.EntryIndex) == index {
			auction.Round, err = entries[index].readOpeningRound()
			return cmp.Or(err, newGapError(auction.listGaps()))
		}
	}
	return nil
}
