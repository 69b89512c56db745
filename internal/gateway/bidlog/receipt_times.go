package bidlog

import (
	"sort"

	"github.com/tuvalo-exchange/tuvalo/proof"
)

// The time of a bid's arrival travels in its command, so every replica stores the same one. See journal/receipt-times.md.

// ReceiptTimeFormat is the first format of the group in which a command has times.
const ReceiptTimeFormat = 5

// verdictStoredWithoutTime is VerdictStored for a bid whose time was dropped, because its round is still in format 1. Submit never returns it.
const verdictStoredWithoutTime Verdict = 0xfe

// timeItem holds for the bids from FirstIndex to that of the next item. The bids of one request share a time.
type timeItem struct {
	FirstIndex uint32
	ReceivedAt proof.ReceiptTime
}

// listTimeItems returns none if no submission has a time.
func listTimeItems(submissions []*Submission) (items []timeItem) {
	var previous proof.ReceiptTime
	for i, submission := range submissions {
		if submission.ReceivedAt != previous {
			previous, items = submission.ReceivedAt, append(items, timeItem{uint32(i), submission.ReceivedAt})
		}
	}
	return items
}

func findReceiptTime(items []timeItem, index int) proof.ReceiptTime {
	next := sort.Search(len(items), func(i int) bool { return int(items[i].FirstIndex) > index })
	if next == 0 {
		return 0
	}
	return items[next-1].ReceivedAt
}
