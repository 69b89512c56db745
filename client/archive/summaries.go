package archive

import (
	"cmp"
	"context"
	"math"
	"math/bits"

	"golang.org/x/sync/errgroup"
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

// computeSummaries returns, by level, those of the file sequence. tags is the index of that file.
// An earlier file that is missing or damaged fails the call, unless onUnreadable is set.
func computeSummaries[T any](ctx context.Context, a *Archive, sequence uint64, tags map[traderTag]T, onUnreadable func(error)) ([]summary, error) {
	summaries, fanOut := []summary{{}}, a.origin.FanOut
	for tag := range tags {
		summaries[0][tag] = 1
	}
	for level, span := 1, uint64(1); level < countSummaryLevels(sequence, fanOut); level, span = level+1, span*fanOut {
		children := make([]summary, fanOut)
		children[fanOut-1] = summaries[level-1]
		var reads errgroup.Group
		reads.SetLimit(readConcurrency)
		for position := range fanOut - 1 {
			reads.Go(func() error {
				var err error
				children[position], err = a.readSummary(ctx, sequence-(fanOut-1-position)*span, level-1)
				if err != nil && onUnreadable != nil && ctx.Err() == nil {
					onUnreadable(err)
					children[position], err = summary{unknownTag: 1}, nil
				}
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return nil, err
		}
		merged := summary{}
		for position, child := range children {
			for tag := range child {
				merged[tag] |= 1 << position
			}
		}
		summaries = append(summaries, merged)
	}
	return summaries, nil
}

func (a *Archive) readSummary(ctx context.Context, sequence uint64, level int) (_ summary, err error) {
	file, err := a.openFile(ctx, sequence)
	if err != nil {
		return nil, err
	}
	defer annotateError(&err, sequence)
	return readTable[uint64](file.getSummaries(), file.getSummaryRef(level))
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
	visit      func(sequence uint64) error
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

func (s fileSearch) visitBranch(ctx context.Context, level int, start, span uint64) error {
	if start >= s.end || start+span <= s.first {
		return nil
	} else if level == 0 {
		return s.visit(start)
	}
	children, unknown, err := s.readChildBits(ctx, level, start+span-1, s.tag)
	if children |= unknown; err != nil && ctx.Err() == nil {
		// The summary only saves reads, and its file may be outside the range.
		children, err = math.MaxUint64>>(maxFanOut-s.origin.FanOut), nil
	}
	for span /= s.origin.FanOut; children != 0 && err == nil; children &= children - 1 {
		err = s.visitBranch(ctx, level-1, start+uint64(bits.TrailingZeros64(children))*span, span)
	}
	return err
}

// readChildBits returns the bits of the parts of a summary that have tag, and of those that may have any.
func (a *Archive) readChildBits(ctx context.Context, level int, sequence uint64, tag traderTag) (stated, unknown uint64, err error) {
	file, err := a.openFile(ctx, sequence)
	if err != nil {
		return 0, 0, err
	}
	defer annotateError(&err, sequence)
	stated, err = findValue[uint64](file.getSummaries(), file.getSummaryRef(level), tag)
	unknown, unknownErr := findValue[uint64](file.getSummaries(), file.getSummaryRef(level), unknownTag)
	return stated, unknown, cmp.Or(err, unknownErr)
}
