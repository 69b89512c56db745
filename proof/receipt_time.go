package proof

import (
	"crypto/ed25519"
	"fmt"
	"sort"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ReceiptTime is when the stored copy of a bid arrived, in microseconds since 1970, by the clock of the one gateway that
// admitted it. The other gateways store and repeat it unchecked. It is 0 for a bid that was stored before data format 5.
type ReceiptTime int64

// receiptTimeLayout has a fixed width, so the texts sort like the times.
const receiptTimeLayout = "2006-01-02T15:04:05.000000Z"

// NewReceiptTime truncates at to microseconds. It returns 0 for a time before 1970, such as the zero time.
func NewReceiptTime(at time.Time) ReceiptTime { return ReceiptTime(max(at.UnixMicro(), 0)) }

// GetTime returns t in UTC, or the zero time if t is 0.
func (t ReceiptTime) GetTime() time.Time {
	if t == 0 {
		return time.Time{}
	}
	return time.UnixMicro(int64(t)).UTC()
}

// AppendText appends t in RFC 3339, or nothing if t is 0. It never fails.
func (t ReceiptTime) AppendText(text []byte) ([]byte, error) {
	if t == 0 {
		return text, nil
	}
	return t.GetTime().AppendFormat(text, receiptTimeLayout), nil
}

// MarshalText returns the result of AppendText.
func (t ReceiptTime) MarshalText() ([]byte, error) { return t.AppendText(nil) }

func (t ReceiptTime) String() string {
	text, _ := t.AppendText(nil)
	return string(text)
}

// UnmarshalText refuses digits beyond microseconds, because no signature would cover them.
func (t *ReceiptTime) UnmarshalText(text []byte) error {
	if *t = 0; len(text) == 0 {
		return nil
	}
	parsed, err := time.Parse(time.RFC3339, string(text))
	if *t = NewReceiptTime(parsed); err != nil || *t == 0 || !t.GetTime().Equal(parsed) {
		return fmt.Errorf("received_at is %.64q, expected a time after 1970 in RFC 3339, in whole microseconds", text)
	}
	return nil
}

// buildTimesStatement needs no round or index, because a bid's hash covers its round.
func buildTimesStatement(marketID network.Hash, bidHashes []network.Hash, times []ReceiptTime) *digest.Builder {
	statement := digest.New("tuvalo/receipt-times/v1").AddFixed(marketID[:]).AddUint64(uint64(len(times)))
	for index, receivedAt := range times {
		statement.AddFixed(bidHashes[index][:]).AddUint64(uint64(receivedAt))
	}
	return statement
}

// SignedTimes is a gateway's statement of the stored times of consecutive bids.
type SignedTimes struct {
	ReceivedAt []ReceiptTime `json:"received_at"`
	GatewaySignature
}

// Sign sets GatewaySignature. bidHashes has one element for each time.
func (s *SignedTimes) Sign(key ed25519.PrivateKey, marketID network.Hash, rosterVersion uint64, bidHashes []network.Hash) {
	s.signStatement(key, rosterVersion, buildTimesStatement(marketID, bidHashes, s.ReceivedAt))
}

// Verify checks that a gateway of chain signed the times for the bids with bidHashes.
func (s *SignedTimes) Verify(chain *network.Chain, bidHashes []network.Hash) error {
	if len(bidHashes) != len(s.ReceivedAt) {
		return fmt.Errorf("received_at has %d times for %d bids", len(s.ReceivedAt), len(bidHashes))
	}
	if err := s.verifyStatement(chain, buildTimesStatement(chain.MarketID, bidHashes, s.ReceivedAt)); err != nil {
		return fmt.Errorf("received_at of %d bids: %w", len(bidHashes), err)
	}
	return nil
}

// TimeRange holds the times of a round's bids from FirstIndex on.
type TimeRange struct {
	FirstIndex uint64 `json:"first_index"`
	SignedTimes
}

// TimeRanges ascend and do not overlap. A bid outside them has no time.
type TimeRanges []TimeRange

// Verify takes the hashes of all bids of the round, in commit order.
func (r TimeRanges) Verify(chain *network.Chain, bidHashes []network.Hash) error {
	var end uint64
	for _, times := range r {
		first, count := times.FirstIndex, uint64(len(times.ReceivedAt))
		if first < end || first > uint64(len(bidHashes)) || count > uint64(len(bidHashes))-first {
			return fmt.Errorf("received_at covers %d bids from index %d, expected only indexes from %d and below %d", count, first, end, len(bidHashes))
		}
		end = first + count
		if err := times.Verify(chain, bidHashes[first:end]); err != nil {
			return fmt.Errorf("from index %d: %w", first, err)
		}
	}
	return nil
}

// GetTime returns the time of the bid at index, or 0.
func (r TimeRanges) GetTime(index uint64) ReceiptTime {
	next := sort.Search(len(r), func(i int) bool { return r[i].FirstIndex > index })
	if next == 0 || index-r[next-1].FirstIndex >= uint64(len(r[next-1].ReceivedAt)) {
		return 0
	}
	return r[next-1].ReceivedAt[index-r[next-1].FirstIndex]
}
