package livepage

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// maxReceiptCount is below the rate limit's burst, because each receipt counts as one lookup.
const maxReceiptCount = maxLookupsPerSecond / 2

type receiptVerdict struct {
	IsDue   bool          `json:"due"`
	Round   network.Round `json:"round"`
	Auction string        `json:"auction,omitempty"`
	// IsCancellable means that the auction can still be cancelled, which would change the verdict.
	IsCancellable   bool               `json:"cancellable,omitzero"`
	BidID           bid.ID             `json:"bid_id"`
	State           string             `json:"state"`
	MayBeIncomplete bool               `json:"may_be_incomplete"`
	AnchorStatus    proof.AnchorStatus `json:"anchor_status,omitempty"`
}

// checkReceipts returns one receiptVerdict, or an array of them for a text with several receipts.
func (s *server) checkReceipts(ctx context.Context, request *http.Request) ([]byte, error) {
	data, receipts, err := readReceipts(request.Body)
	if err != nil {
		return nil, requestError{err}
	}
	if !s.lookups.AllowN(time.Now(), len(receipts)-1) {
		return nil, errTooManyLookups
	}
	if err := s.verifyReceipts(ctx, data, receipts); err != nil {
		return nil, err
	}
	verdicts, errs := make([]receiptVerdict, len(receipts)), make([]error, len(receipts))
	var lookups sync.WaitGroup
	for index, receipt := range receipts {
		lookups.Go(func() { verdicts[index], errs[index] = s.findVerdict(ctx, receipt) })
	}
	lookups.Wait()
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	if len(verdicts) == 1 {
		return json.Marshal(verdicts[0])
	}
	return json.Marshal(verdicts)
}

// readReceipts returns all of body, and its 1 to maxReceiptCount unverified receipts.
func readReceipts(body io.Reader) (data []byte, receipts []*proof.Receipt, err error) {
	const advice = `paste fewer receipts, or check the file with "tuvalo bid check"`
	data, err = io.ReadAll(body)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, nil, fmt.Errorf("this text is larger than %d KiB; %s", maxReceiptSize>>10, advice)
	}
	if !bytes.ContainsRune(data, '{') {
		return nil, nil, errors.New(`this is not a receipt's JSON; "tuvalo bid submit --json" prints that, ` +
			`and "tuvalo bid lookup BID_ID --json" prints it again`)
	}
	if err == nil {
		err = proof.ReadSavedBids(bytes.NewReader(data), func(saved *proof.SavedBid) error {
			if receipt := saved.GetReceipt(); receipt != nil {
				receipts = append(receipts, receipt)
			}
			return nil
		})
	}
	switch {
	case err != nil:
		return nil, nil, fmt.Errorf("this text cannot be read as a receipt: %s", describeParseError(err))
	case len(receipts) == 0:
		return nil, nil, errors.New("found 0 receipts in this text")
	case len(receipts) > maxReceiptCount:
		return nil, nil, fmt.Errorf("this text has %d receipts, and this page checks at most %d; %s", len(receipts), maxReceiptCount, advice)
	}
	return data, receipts, nil
}

// describeParseError replaces the messages of encoding/json and encoding/hex, which name Go types and packages.
func describeParseError(err error) string {
	if errors.As(err, new(*json.SyntaxError)) || errors.Is(err, io.ErrUnexpectedEOF) {
		return `its JSON is truncated or malformed; copy it again, from the first "{" to the last "}"`
	}
	if typeErr, isTypeErr := errors.AsType[*json.UnmarshalTypeError](err); isTypeErr {
		return fmt.Sprintf("field %.64q has the wrong type or is out of range", typeErr.Field[strings.LastIndex(typeErr.Field, ".")+1:])
	}
	if errors.As(err, new(hex.InvalidByteError)) {
		return "a value has a character that is not a hexadecimal digit"
	}
	if errors.Is(err, hex.ErrLength) {
		return "a value has an odd number of hexadecimal digits"
	}
	// encoding/json has no error type for an unknown field.
	if _, message, isJSONError := strings.Cut(err.Error(), "json: "); isJSONError {
		return message
	}
	return err.Error()
}

// verifyReceipts returns a requestError, unless a roster version is unknown and the schedule cannot be synchronized.
func (s *server) verifyReceipts(ctx context.Context, data []byte, receipts []*proof.Receipt) error {
	chain := s.Schedule.GetChain()
	err := verifyText(ctx, chain, data, receipts)
	if errors.Is(err, network.ErrUnknownRoster) {
		if s.Schedule.SyncSchedule(ctx) != nil {
			return fmt.Errorf("%w, which cannot be looked up yet: %s", err, s.explainDelay())
		}
		chain = s.Schedule.GetChain()
		err = verifyText(ctx, chain, data, receipts)
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, network.ErrUnknownRoster):
		// SyncSchedule does not wait for a roster that no schedule entry uses yet, so the receipt is not called invalid.
		return requestError{fmt.Errorf("%w; the latest known version is %d, so the receipt was altered, unless the roster has just changed",
			err, chain.GetLatestRoster().Version)}
	case len(receipts) > 1:
		return requestError{fmt.Errorf("not all of these are valid receipts of %s: %w", describeMarket(chain), err)}
	}
	return requestError{fmt.Errorf("this is not a valid receipt of %s: %w", describeMarket(chain), err)}
}

func verifyText(ctx context.Context, chain *network.Chain, data []byte, receipts []*proof.Receipt) error {
	for _, receipt := range receipts {
		if err := receipt.Verify(chain); err != nil {
			return err
		}
	}
	// The viewer takes the verdict for all of the text, which may be the output of "bid check".
	// The verdict on an absence is this gateway's own, so the text need not prove one.
	return proof.AssumeSortedLeaves(proof.VerifyEvidence(ctx, chain, bytes.NewReader(data), func(proof.Finding) error { return nil }))
}

func describeMarket(chain *network.Chain) string {
	if len(chain.GetLatestRoster().Markets) == 0 {
		return "this network"
	}
	return "market " + chain.GetMarketName()
}

func (s *server) findVerdict(ctx context.Context, receipt *proof.Receipt) (receiptVerdict, error) {
	verdict := receiptVerdict{Round: receipt.Round, BidID: receipt.BidID, State: statePending, IsDue: s.isDue(receipt.Round)}
	if identity := receipt.AuctionIdentity; identity != (network.Hash{}) {
		found, err := s.findAuction(ctx, identity.String(), func(state *auction.State) *auction.Auction { return state.FindIdentity(identity) })
		if err != nil {
			return verdict, err
		}
		if verdict.Auction = found.Name; found.Status == auction.StatusCancelled {
			verdict.State = stateCancelled
			return verdict, nil
		}
		verdict.IsCancellable = found.IsPending() && (found.Terms.BeforeClose | found.Terms.AfterClose).Allows(auction.ActionCancel)
	}
	if uint64(receipt.Round) > s.GetStatus().GetReleasedRound() {
		isStored, mayBeIncomplete, err := s.History.FindBid(ctx, verdict.Auction, receipt)
		if err != nil {
			return verdict, fmt.Errorf("the receipt is valid, but its bid cannot be looked up yet: %s", s.explainDelay())
		}
		if verdict.MayBeIncomplete = mayBeIncomplete; !isStored {
			verdict.State = stateMissing
		}
		return verdict, nil
	}
	inclusion, err := s.History.WaitInclusion(ctx, verdict.Auction, receipt.Round, receipt.BidHash)
	switch {
	case connect.CodeOf(err) == connect.CodeFailedPrecondition:
		verdict.State = stateExpired
	case err != nil:
		return verdict, fmt.Errorf("the receipt is valid; %w", s.explainUnavailable(receipt.Round))
	case slices.ContainsFunc(inclusion.Leaves, func(leaf proof.Leaf) bool { return leaf.BidHash == receipt.BidHash }):
		verdict.State = stateIncluded
	default:
		verdict.State = stateAbsent
	}
	verdict.AnchorStatus, verdict.MayBeIncomplete = inclusion.AnchorStatus, inclusion.Root.MayBeIncomplete
	return verdict, nil
}
