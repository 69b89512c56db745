package livepage

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// A lookup verifies a proof, which takes a few milliseconds of a core that also opens rounds.
	maxLookupsPerSecond = 20
	lookupTimeout       = 2 * time.Second
	// maxReceiptSize allows for the output of "bid check" with the largest bid, and some rosters of 64 keypers.
	maxReceiptSize = 256 << 10
)

// History is what any client may learn about a past round. Each call waits until its answer exists.
type History interface {
	WaitProof(context.Context, network.Round) (*proof.Proof, error)
	WaitRoot(context.Context, network.Round) (proof.BidRoot, error)
	// auctionName is empty unless round is a closing round of that auction.
	WaitInclusion(ctx context.Context, auctionName string, round network.Round, bidHash network.Hash) (proof.Inclusion, error)
	// FindBid reports whether the bid of a verified receipt is stored now, and whether its round is marked as incomplete.
	FindBid(ctx context.Context, auctionName string, receipt *proof.Receipt) (isStored, mayBeIncomplete bool, err error)
}

// requestError is the viewer's mistake. Any other error is worth a retry.
type requestError struct{ error }

// The states of an answer. A round is pending or opened, and a receipt has any state but opened.
const (
	statePending  = "pending"
	stateOpened   = "opened"
	stateIncluded = "included"
	stateAbsent   = "absent"
	stateExpired  = "expired"
	// stateMissing is that of a bid that is not stored, in a round that has not opened.
	stateMissing = "missing"
	// stateCancelled is that of a bid whose auction never opens.
	stateCancelled = "cancelled"
)

var (
	errPending        = errors.New("has not opened at this gateway yet")
	errTooManyLookups = errors.New("this gateway is answering too many lookups")
)

func (s *server) serveLookup(answer func(context.Context, *http.Request) ([]byte, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if !s.lookups.Allow() {
			writeError(writer, http.StatusTooManyRequests, errTooManyLookups)
			return
		}
		ctx, cancel := context.WithTimeout(request.Context(), lookupTimeout)
		defer cancel()
		request.Body = http.MaxBytesReader(writer, request.Body, maxReceiptSize)
		encoded, err := answer(ctx, request)
		if _, isMistake := errors.AsType[requestError](err); isMistake {
			writeError(writer, http.StatusBadRequest, err)
		} else if errors.Is(err, errTooManyLookups) {
			writeError(writer, http.StatusTooManyRequests, err)
		} else if err != nil {
			writeError(writer, http.StatusServiceUnavailable, err)
		} else {
			writeJSON(writer, encoded)
		}
	}
}

func writeError(writer http.ResponseWriter, statusCode int, err error) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(map[string]string{"error": err.Error()}) // The viewer may be gone.
}

// explainUnavailable replaces an error of History, which is written for operators and is usually a timeout.
func (s *server) explainUnavailable(round network.Round) error {
	return fmt.Errorf("the key of round %d is released, but the round cannot be read yet: %s", round, s.explainDelay())
}

func (s *server) explainDelay() string {
	chain := s.Schedule.GetChain()
	gatewayShortage := s.describeGroup(chain.GetGateways()).explainShortage("voting gateways")
	registryShortage := s.describeGroup(chain.GetLatestRoster().GetMembers(network.RoleRegistry)).explainShortage("registry nodes")
	return cmp.Or(gatewayShortage, registryShortage, s.ExplainRefusals(), "this gateway is catching up")
}

// checkReleased explains why a round has no key, so that no lookup waits for it.
func (s *server) checkReleased(round network.Round) error {
	status := s.GetStatus()
	if err := s.Schedule.GetChain().Genesis.CheckRound(round); err != nil {
		return requestError{err}
	}
	if first := status.GetFirstScheduledRound(); uint64(round) < first {
		return requestError{fmt.Errorf("round %d does not exist: the network's first round is %d", round, first)}
	}
	if uint64(round) > status.GetReleasedRound() {
		return fmt.Errorf("round %d %w", round, errPending)
	}
	return nil
}

// isDue reports whether a round may have been released elsewhere, which the page must then not deny.
func (s *server) isDue(round network.Round) bool {
	return uint64(round) <= s.GetStatus().GetTriggeredRound() || round <= s.Schedule.GetChain().Genesis.GetDueRound(time.Now())
}

// parseReleasedRound also returns the round with errPending.
func (s *server) parseReleasedRound(request *http.Request) (network.Round, error) {
	number, err := strconv.ParseUint(request.PathValue("round"), 10, 64)
	if err != nil {
		return 0, requestError{fmt.Errorf("%.40q is not a round number", request.PathValue("round"))}
	}
	return network.Round(number), s.checkReleased(network.Round(number))
}

func (s *server) findProof(ctx context.Context, round network.Round) (*proof.Proof, *network.ScheduleEntry, error) {
	found, err := s.History.WaitProof(ctx, round)
	if err != nil {
		return nil, nil, s.explainUnavailable(round)
	}
	entry, err := s.Schedule.FetchEntry(ctx, round)
	if err != nil {
		return nil, nil, s.explainUnavailable(round)
	}
	return found, entry, nil
}

type roundDetails struct {
	State string `json:"state"`
	*proof.Opening
	Late            bool   `json:"late"`
	BidCount        uint64 `json:"bid_count"`
	MayBeIncomplete bool   `json:"may_be_incomplete"`
}

func (s *server) describeRound(ctx context.Context, request *http.Request) ([]byte, error) {
	round, err := s.parseReleasedRound(request)
	if errors.Is(err, errPending) {
		triggerTime := s.Schedule.GetChain().Genesis.GetTriggerTime(round)
		return json.Marshal(map[string]any{"state": statePending, "round": round, "trigger_time": triggerTime, "due": s.isDue(round)})
	} else if err != nil {
		return nil, err
	}
	root, err := s.History.WaitRoot(ctx, round)
	if err != nil {
		return nil, s.explainUnavailable(round)
	}
	found, entry, err := s.findProof(ctx, round)
	if err != nil {
		return nil, err
	}
	opening, err := found.Verify(s.Schedule.GetChain(), entry)
	if err != nil {
		return nil, err
	}
	return json.Marshal(roundDetails{
		State: stateOpened, Opening: opening, Late: opening.OpenedAt.After(opening.TriggerTime.Add(node.RoundDeadline)),
		BidCount: root.BidCount, MayBeIncomplete: root.MayBeIncomplete,
	})
}

func (s *server) exportProof(ctx context.Context, request *http.Request) ([]byte, error) {
	round, err := s.parseReleasedRound(request)
	if err != nil {
		return nil, err
	}
	found, entry, err := s.findProof(ctx, round)
	if err != nil {
		return nil, err
	}
	found.Denials = nil // The file is that of "proof export" by default, which every verifier reads.
	var file bytes.Buffer
	chain := s.Schedule.GetChain()
	writer, err := proof.NewWriter(&file, chain.ID, round, round)
	if err == nil {
		err = errors.Join(writer.Add(chain, entry, found), writer.Close())
	}
	return file.Bytes(), err
}
