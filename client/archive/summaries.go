package archive

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// The summaries are a tree over the files, so that a query reads only the branches that have its trader.
// A summary of level k covers FanOut^k files, starts at a multiple of that, and is stored in the last of them.
// Bit i of a trader's value is set if the trader is in the i-th summary of level k-1 below it. At level 0 the value is 1.
//
// A summary is computed from stored ones, which are not encrypted. So a writer needs neither an identity nor any local state.
type summary = map[traderTag]uint64

// unknownTag has the bits of the parts whose summaries the writer could not read. They may have any trader.
var unknownTag traderTag

// invalidRef fails readBlock in every version.
var invalidRef = blockRef{Offset: -1}

func (m *manifest) getSummaryRef(level int) blockRef {
	return cmp.Or(m.PartialSummaries[level], m.Summaries[level])
}

// readConcurrency hides the round trips to a bucket.
const readConcurrency = 32

// countSummaryLevels returns the number of summaries in a file.
func countSummaryLevels(sequence, fanOut uint64) (count int) {
	count = 1
	for rest := sequence + 1; rest > 0 && fanOut > 1 && rest%fanOut == 0; rest /= fanOut {
		count++
	}
	return count
}

// getBranchRounds returns the rounds that the file's summary of level covers.
func (m *manifest) getBranchRounds(level int) Range {
	if level == 0 {
		return m.getRounds()
	}
	return Range{m.getPartRounds(level, 0).First, m.LastRound + 1}
}

// getPartRounds returns 0 for a bound that the manifest does not state.
func (m *manifest) getPartRounds(level int, position uint64) Range {
	if bounds := m.PartBounds[level]; position+1 < uint64(len(bounds)) {
		return Range{bounds[position], bounds[position+1]}
	}
	return Range{}
}

// computeSummaries returns, by level, those of file and their manifest.PartBounds. tags is the index of that file.
// An earlier file that is missing or damaged fails the call, unless onUnreadable is set. So do files that do not continue each other.
func computeSummaries[T any](ctx context.Context, a *Archive, file File, tags map[traderTag]T, onUnreadable func(error)) ([]summary, map[int][]network.Round, error) {
	summaries, fanOut, stated := []summary{{}}, a.origin.FanOut, manifest{File: file, PartBounds: map[int][]network.Round{}}
	for tag := range tags {
		summaries[0][tag] = 1
	}
	for level, span := 1, uint64(1); level < countSummaryLevels(file.Sequence, fanOut); level, span = level+1, span*fanOut {
		children, parts := make([]summary, fanOut), make([]Range, fanOut)
		children[fanOut-1], parts[fanOut-1] = summaries[level-1], stated.getBranchRounds(level-1)
		var reads errgroup.Group
		reads.SetLimit(readConcurrency)
		for position := range fanOut - 1 {
			reads.Go(func() error {
				var err error
				children[position], parts[position], err = a.readSummary(ctx, file.Sequence-(fanOut-1-position)*span, level-1)
				if err != nil && onUnreadable != nil && ctx.Err() == nil {
					onUnreadable(err)
					children[position], err = summary{unknownTag: 1}, nil
				}
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return nil, nil, err
		}
		merged := summary{}
		for position, child := range children {
			for tag := range child {
				merged[tag] |= 1 << position
			}
		}
		if bounds, err := joinParts(parts); err == nil {
			stated.PartBounds[level] = bounds
		} else if onUnreadable == nil {
			return nil, nil, err
		} else {
			// A repair may replace any of these files.
			onUnreadable(err)
			merged[unknownTag] = math.MaxUint64 >> (maxFanOut - fanOut)
		}
		summaries = append(summaries, merged)
	}
	return summaries, stated.PartBounds, nil
}

// joinParts returns the bounds of consecutive parts. Any bound may be 0, for unknown.
func joinParts(parts []Range) ([]network.Round, error) {
	bounds := make([]network.Round, len(parts)+1)
	for position, part := range parts {
		if err := checkContinuation(bounds[position], part.First); err != nil {
			return nil, err
		}
		bounds[position], bounds[position+1] = cmp.Or(bounds[position], part.First), part.End
	}
	return bounds, nil
}

// checkContinuation compares the round after one file with the first of the next, unless either is 0.
func checkContinuation(end, first network.Round) error {
	if end == first || end == 0 || first == 0 {
		return nil
	}
	return fmt.Errorf("a file ends with round %d, but the next starts with round %d, as after a restore from another copy of the archive; "+
		"restore all files from one copy", end-1, first)
}

// readSummary also returns the rounds that the summary covers.
func (a *Archive) readSummary(ctx context.Context, sequence uint64, level int) (_ summary, _ Range, err error) {
	file, err := a.openFile(ctx, sequence)
	if err != nil {
		return nil, Range{}, err
	}
	defer annotateError(&err, sequence)
	table, err := readTable[uint64](file.getSummaries(), file.getSummaryRef(level))
	return table, file.getBranchRounds(level), err
}

// matchSummaries compares all parts but those that stored leaves unknown.
func matchSummaries(stored, expected summary) bool {
	for _, table := range []summary{stored, expected} {
		for tag := range table {
			if (stored[tag]^expected[tag])&^stored[unknownTag] != 0 {
				return false
			}
		}
	}
	return true
}

// fileSearch finds the files from first to before end that may have bids of one trader.
type fileSearch struct {
	*Archive
	tag        traderTag
	first, end uint64
	// The calls are in the order of the files. skip gets the rounds of those that a summary excludes, with 0 for an unknown bound.
	visit func(sequence uint64) error
	skip  func(Range) error
}

// visitFiles divides the archive into the largest complete branches.
func (s fileSearch) visitFiles(ctx context.Context) error {
	for start := uint64(0); start < s.end; {
		level, span := 0, uint64(1)
		for span*s.origin.FanOut <= s.fileCount-start {
			level, span = level+1, span*s.origin.FanOut
		}
		if err := s.visitBranch(ctx, level, start, span); err != nil {
			return err
		}
		start += span
	}
	return nil
}

func (s fileSearch) overlapsBranch(start, span uint64) bool {
	return start < s.end && start+span > s.first
}

func (s fileSearch) visitBranch(ctx context.Context, level int, start, span uint64) error {
	if !s.overlapsBranch(start, span) {
		return nil
	} else if level == 0 {
		return s.visit(start)
	}
	parent, children, err := s.readChildBits(ctx, level, start+span-1, s.tag)
	if err != nil && ctx.Err() == nil {
		// The summary only saves reads, and its file may be outside the range.
		children, err = math.MaxUint64, nil
	}
	span /= s.origin.FanOut
	for position := uint64(0); position < s.origin.FanOut && err == nil; position++ {
		if childStart := start + position*span; children>>position&1 == 1 {
			err = s.visitBranch(ctx, level-1, childStart, span)
		} else if s.overlapsBranch(childStart, span) {
			err = s.skip(parent.getPartRounds(level, position))
		}
	}
	return err
}

// readChildBits returns the file with a summary, and the bits of the parts that have tag or may have any.
func (a *Archive) readChildBits(ctx context.Context, level int, sequence uint64, tag traderTag) (_ *storedFile, _ uint64, err error) {
	file, err := a.openFile(ctx, sequence)
	if err != nil {
		return nil, 0, err
	}
	defer annotateError(&err, sequence)
	stated, err := findValue[uint64](file.getSummaries(), file.getSummaryRef(level), tag)
	unknown, unknownErr := findValue[uint64](file.getSummaries(), file.getSummaryRef(level), unknownTag)
	return file, stated | unknown, cmp.Or(err, unknownErr)
}
