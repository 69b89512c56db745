package livepage

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// A lookup verifies a proof, which takes a few milliseconds of a core that also opens rounds.
	maxLookupsPerSecond = 20
	lookupTimeout       = 2 * time.Second
	maxReceiptSize      = 16 << 10
)

// History is what any client may learn about a past round. Each call waits until its answer exists.
type History interface {
	WaitProof(context.Context, network.Round) (*proof.Proof, error)
	WaitRoot(context.Context, network.Round) (proof.BidRoot, error)
	WaitInclusion(ctx context.Context, round network.Round, bidHash network.Hash) (proof.Inclusion, error)
}

// requestError is the viewer's mistake. Any other error is worth a retry.
type requestError struct{ error }

func (s *server) serveLookup(answer func(context.Context, *http.Request) ([]byte, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if !s.lookups.Allow() {
			http.Error(writer, "this gateway is answering too many lookups; try again in a moment", http.StatusTooManyRequests)
			return
		}
		ctx, cancel := context.WithTimeout(request.Context(), lookupTimeout)
		defer cancel()
		request.Body = http.MaxBytesReader(writer, request.Body, maxReceiptSize)
		encoded, err := answer(ctx, request)
		if _, isMistake := errors.AsType[requestError](err); isMistake {
			http.Error(writer, err.Error(), http.StatusBadRequest)
		} else if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		} else {
			writeJSON(writer, encoded)
		}
	}
}

// checkReleased explains why a round has no key, so that no lookup waits for it.
func (s *server) checkReleased(round network.Round) error {
	genesis, status := s.Schedule.GetChain().Genesis, s.GetStatus()
	if err := genesis.CheckRound(round); err != nil {
		return requestError{err}
	}
	if first := status.GetFirstScheduledRound(); uint64(round) < first {
		return requestError{fmt.Errorf("round %d does not exist: the network's first round is %d", round, first)}
	}
	if uint64(round) > status.GetReleasedRound() {
		due := genesis.GetTriggerTime(round).UTC().Format(time.DateTime)
		return requestError{fmt.Errorf("round %d has not opened yet: it is due at %s UTC", round, due)}
	}
	return nil
}

func (s *server) findProof(ctx context.Context, request *http.Request) (*proof.Proof, *network.ScheduleEntry, error) {
	number, err := strconv.ParseUint(request.PathValue("round"), 10, 64)
	if err != nil {
		return nil, nil, requestError{fmt.Errorf("%.40q is not a round number", request.PathValue("round"))}
	}
	round := network.Round(number)
	if err := s.checkReleased(round); err != nil {
		return nil, nil, err
	}
	found, err := s.History.WaitProof(ctx, round)
	if err != nil {
		return nil, nil, fmt.Errorf("round %d has opened, but this gateway does not have its proof yet: %w", round, err)
	}
	entry, err := s.Schedule.FetchEntry(ctx, round)
	return found, entry, err
}

type roundDetails struct {
	*proof.Opening
	BidCount        uint64 `json:"bid_count"`
	MayBeIncomplete bool   `json:"may_be_incomplete"`
}

func (s *server) describeRound(ctx context.Context, request *http.Request) ([]byte, error) {
	found, entry, err := s.findProof(ctx, request)
	if err != nil {
		return nil, err
	}
	opening, verifyErr := found.Verify(s.Schedule.GetChain(), entry)
	root, rootErr := s.History.WaitRoot(ctx, found.Release.Round)
	if err := errors.Join(verifyErr, rootErr); err != nil {
		return nil, err
	}
	return json.Marshal(roundDetails{opening, root.BidCount, root.MayBeIncomplete})
}

func (s *server) exportProof(ctx context.Context, request *http.Request) ([]byte, error) {
	found, entry, err := s.findProof(ctx, request)
	if err != nil {
		return nil, err
	}
	var file bytes.Buffer
	chain, round := s.Schedule.GetChain(), found.Release.Round
	writer, err := proof.NewWriter(&file, chain.ID, round, round)
	if err == nil {
		err = errors.Join(writer.Add(chain, entry, found), writer.Close())
	}
	return file.Bytes(), err
}

type receiptVerdict struct {
	Round network.Round `json:"round"`
	BidID bid.ID        `json:"bid_id"`
	// Included is nil until the round has opened.
	Included *bool `json:"included"`
	Anchored bool  `json:"anchored"`
}

func (s *server) checkReceipt(ctx context.Context, request *http.Request) ([]byte, error) {
	chain := s.Schedule.GetChain()
	var receipt *proof.Receipt
	data, err := io.ReadAll(request.Body)
	if err == nil {
		receipt, err = proof.ParseReceipt(data)
	}
	if err == nil {
		err = receipt.Verify(chain)
	}
	if err != nil {
		return nil, requestError{fmt.Errorf("this is not a valid receipt of this network: %w", err)}
	}
	verdict := receiptVerdict{Round: receipt.Round, BidID: receipt.BidID}
	if s.checkReleased(receipt.Round) == nil {
		inclusion, err := s.History.WaitInclusion(ctx, receipt.Round, receipt.BidHash)
		if err != nil {
			return nil, fmt.Errorf("the receipt is valid, but its round cannot be searched: %w", err)
		}
		isIncluded := slices.ContainsFunc(inclusion.Leaves, func(leaf proof.Leaf) bool { return leaf.BidHash == receipt.BidHash })
		verdict.Included, verdict.Anchored = &isIncluded, inclusion.Anchor != nil
	}
	return json.Marshal(verdict)
}
