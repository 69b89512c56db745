package bidlog

import (
	"context"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// FindFirstUnopenedRound returns a round such that all earlier ones had opened at a time when cutoffRound was the last round past its cutoff.
// It is linearizable. The closed round is the log's only clock, so where the log leaves the order in doubt, the result is the earlier round.
func (l *Log) FindFirstUnopenedRound(ctx context.Context, cutoffRound network.Round) (first network.Round, _ error) {
	if err := l.WaitCurrent(ctx); err != nil {
		return 0, err
	}
	// The closes before firstLaterClose were proposed before that time. A late close of cutoffRound may have followed it.
	firstLaterClose := cutoffRound
	if lead, found := l.FindCloseLead(cutoffRound); found && !lead.IsLate {
		firstLaterClose++
	}
	err := l.viewWithProgress(func(state pebble.Reader, progress *Progress) (err error) {
		// A round without a key opened with the next close, unless it was delayed by up to timelyOpeningRounds.
		first = firstLaterClose - min(firstLaterClose, timelyOpeningRounds)
		if first > network.Round(l.machine.lastDelayedRound.Load()) {
			first = firstLaterClose - 1
		}
		first = min(first, progress.OpenedThrough+1)
		// The closed rounds in the keys ascend, and with a long margin every round has a key.
		sort.Search(int(progress.OpenedThrough)+1, func(round int) bool {
			isLater := true
			if err != nil {
				return isLater
			}
			err = statekv.ScanRange(state, statekv.MakeRoundKey(prefixOpened, network.Round(round)), []byte{prefixOpened + 1}, func(_, value []byte) (bool, error) {
				// LegacyFormat stores no first round.
				if isLater = len(value) >= 16 && statekv.DecodeRound(value) >= firstLaterClose; isLater {
					first = min(first, statekv.DecodeRound(value[8:]))
				}
				return false, nil
			})
			return isLater
		})
		first = max(first, progress.ExpiredThrough+1)
		return err
	})
	return first, err
}
