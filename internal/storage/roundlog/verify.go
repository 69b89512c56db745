package roundlog

import (
	"errors"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Verify reads every record of a stopped node and returns the synced rounds
// that are damaged or lost. Holes and torn writes are not damage.
func Verify(directory *datadir.Directory) ([]datadir.Damage, error) {
	damage, err := defaultLayout.verifyLog(directory)
	lockDamage, lockErr := lockLayout.verifyLog(directory)
	return append(damage, lockDamage...), errors.Join(err, lockErr)
}

func (l layout) verifyLog(directory *datadir.Directory) (damage []datadir.Damage, err error) {
	files, _, err := l.listSegments(directory)
	if err != nil {
		return nil, err
	}
	var lost roundset.Set
	for _, file := range files {
		scan, err := scanSegment(directory, file)
		if err != nil {
			return damage, fmt.Errorf("read %s: %w", file.getName(), err)
		}
		if errors.Is(scan.headerError, ErrCorrupt) {
			damage = append(damage, datadir.Damage{File: file.getName(), Detail: "header: " + scan.headerError.Error()})
		}
		for _, r := range scan.damaged {
			cause := scan.causes[r.First].Error()
			if errors.Is(scan.causes[r.First], ErrNotFound) {
				cause = "synced data is zeroed, truncated or unreadable"
			}
			detail := fmt.Sprintf("%s at offset %d: %s", r, getOffset(file.segment, r.First), cause)
			damage = append(damage, datadir.Damage{File: file.getName(), Detail: detail})
		}
		lost = lost.Union(scan.synced)
	}
	for _, file := range files {
		lost = lost.Subtract(roundset.Set{file.segment})
	}
	for _, r := range lost {
		damage = append(damage, l.describeLoss(r))
	}
	return damage, nil
}

func (l layout) describeLoss(lost roundset.Range) datadir.Damage {
	segment := l.getSegment(lost.First)
	fileCount := (l.getSegment(lost.Last).First-segment.First)/l.segmentRounds + network.Round(1)
	return datadir.Damage{
		File:   l.getSegmentName(segment, lost.First == segment.First && lost.Last >= segment.Last),
		Detail: fmt.Sprintf("%s: %d segment file(s) missing, starting with this one", lost, fileCount),
	}
}
