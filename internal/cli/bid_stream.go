package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// maxPendingLines carries 50,000 bids a second at the 160 ms that an acknowledgement takes across regions.
	maxPendingLines = 8192
	// maxProgressAge is how old the current round may be from which +N counts. Lines within that time share one query.
	maxProgressAge = 50 * time.Millisecond
)

// failureOutput is the line of "bid stream" for a bid without a receipt.
type failureOutput struct {
	Line  int    `json:"line"`
	Error string `json:"error"`
	// Reason is the name of a refusal, or one of the constants below.
	Reason string `json:"reason"`
	// These identify a bid whose outcome is unknown, for "bid send" and "bid check".
	BidID  bid.ID         `json:"bid_id,omitzero"`
	Round  network.Round  `json:"round,omitzero"`
	Sealed proof.HexBytes `json:"sealed,omitempty"`
}

const (
	reasonBadLine = "bad_line"
	reasonNotSent = "not_sent"
	reasonUnknown = "unknown"
)

func newBidStreamCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "stream", Short: "Seal and submit a bid for each line of standard input", Args: cobra.NoArgs,
		Long: "Reads lines of {\"round\": 17 or \"+5\", \"payload\": HEX}, and prints one line of JSON for each, in order: the receipt,\n" +
			"or an object with \"error\" and \"reason\". It submits up to 8,192 bids at a time, so to order two bids, wait for the\n" +
			"first receipt. The exit status is 3 if any outcome is unknown, and otherwise 1 if any line that is not blank has no receipt.",
		Example: `  echo '{"round": "+5", "payload": "31323530"}' | tuvalo bid stream --network network.json --key trader.key`,
	}
	keepsSealed := addKeepSealedFlag(command)
	timeout := command.Flags().Duration("timeout", defaultTimeout, "give up on each bid after this time")
	return attachSession(command, sessionFlags{key: traderKey, timeout: noTimeout, sendsBids: true}, func(s *session, _ []string) error {
		if err := endTornLine(command.OutOrStdout()); err != nil {
			return err
		}
		inputContext, endInput := context.WithCancel(s.ctx)
		defer endInput()
		answers := &answerWriter{output: command.OutOrStdout(), endInput: endInput}
		command.SetOut(answers)
		output := bufferOutput(command)
		stream := &bidStream{session: s, bidTimeout: *timeout, keepsSealed: *keepsSealed, answers: answers}
		err := runInOrder(inputContext, output, maxPendingLines, func(ctx context.Context, start startFunc) error {
			return readBidLines(newCancellableReader(ctx, command.InOrStdin()), func(line bidLine) error {
				// Rounds are resolved in order, so that the same +N never selects an earlier round for a later line.
				round, err := stream.resolveLineRound(ctx, line)
				return start(func() printFunc { return stream.submitLine(line, round, err) })
			})
		})
		if answers.err != nil {
			return errors.Join(stream.reportUnwrittenAnswers(), stream.getVerdict())
		}
		return errors.Join(ignoreInterrupt(command, err), stream.getVerdict())
	})
}

type bidStream struct {
	*session
	bidTimeout  time.Duration
	keepsSealed bool

	// Only resolveLineRound uses these: the result of the latest query for +1, and when it arrived.
	nextRound    network.Round
	nextRoundErr error
	queriedAt    time.Time

	// Only the results use these.
	lineCount, failedCount int
	answers                *answerWriter
	// mayHaveStored is set once any line has a receipt or an unknown outcome.
	mayHaveStored bool
	// reportedErr is that of the first unknown outcome, or else of the first failure.
	reportedErr error
}

func (s *bidStream) resolveLineRound(ctx context.Context, line bidLine) (network.Round, error) {
	switch {
	case line.err != nil:
		return 0, line.err
	case line.round.instant != nil:
		round, err := s.client.FindRoundAt(*line.round.instant)
		return round, markBadLine(err)
	case line.round.number == 0 || line.round.number > uint64(s.genesis.GetMaxRound()):
		return 0, markBadLine(s.genesis.CheckRound(network.Round(line.round.number)))
	case !line.round.relative:
		return network.Round(line.round.number), nil
	}
	if time.Since(s.queriedAt) > min(maxProgressAge, s.genesis.GetPeriod()/4) {
		ctx, cancel := withTimeout(ctx, s.bidTimeout)
		defer cancel()
		s.nextRound, s.nextRoundErr = s.client.FindRoundAfter(ctx, 1)
		s.queriedAt = time.Now()
	}
	return s.nextRound + network.Round(line.round.number-1), s.nextRoundErr
}

// submitLine submits the bid of line to round, unless err is set.
func (s *bidStream) submitLine(line bidLine, round network.Round, err error) printFunc {
	// A signal ends the input, but a bid that is under way still gets its verdict.
	ctx, cancel := withTimeout(context.WithoutCancel(s.ctx), s.bidTimeout)
	defer cancel()
	var sealed *bid.Sealed
	var receipt *proof.Receipt
	if err == nil {
		sealed, err = s.client.Seal(ctx, s.key, round, line.payload)
	}
	if err == nil {
		receipt, err = s.client.Submit(ctx, sealed)
	}
	var output any
	if err == nil {
		output = newReceiptOutput(s.genesis, receipt, sealed, s.keepsSealed)
	} else {
		output = newFailureOutput(line.number, err)
	}
	encoded, encodeErr := json.Marshal(output)
	return func() error {
		s.countResult(line.number, err)
		var pending pendingAnswer
		if err == nil || errors.As(err, new(*client.UnknownOutcomeError)) {
			pending = pendingAnswer{lineNumber: line.number, bidID: sealed.ID, round: round, isStored: err == nil}
			s.mayHaveStored = true
		}
		s.answers.addAnswer(pending, len(encoded)+1)
		_, writeErr := s.command.OutOrStdout().Write(append(encoded, '\n'))
		return errors.Join(encodeErr, writeErr)
	}
}

// answerWriter is the output of "bid stream". After a failed write it ends the input and discards further
// answers without an error, so that the bids under way still get their verdicts, which it keeps.
type answerWriter struct {
	output   io.Writer
	endInput func()
	err      error
	// pending holds the answers about possibly stored bids that are not wholly written.
	pending                          []pendingAnswer
	addedByteCount, writtenByteCount int
}

type pendingAnswer struct {
	lineNumber int
	bidID      bid.ID
	round      network.Round
	isStored   bool
	endOffset  int
}

// addAnswer announces the next size bytes of output. answer is zero for a line that has stored nothing.
func (w *answerWriter) addAnswer(answer pendingAnswer, size int) {
	if w.addedByteCount += size; answer.lineNumber > 0 {
		answer.endOffset = w.addedByteCount
		w.pending = append(w.pending, answer)
	}
}

func (w *answerWriter) Write(data []byte) (int, error) {
	if w.err == nil {
		var count int
		if count, w.err = w.output.Write(data); w.err != nil {
			w.endInput()
		}
		for w.writtenByteCount += count; len(w.pending) > 0 && w.pending[0].endOffset <= w.writtenByteCount; {
			w.pending = w.pending[1:]
		}
	}
	return len(data), nil
}

// reportUnwrittenAnswers names on standard error each possibly stored bid whose answer the output lacks.
func (s *bidStream) reportUnwrittenAnswers() error {
	for _, answer := range s.answers.pending {
		verb := "may be"
		if answer.isStored {
			verb = "is"
		}
		printNote(s.command, "line %d: bid %s %s stored for round %d", answer.lineNumber, answer.bidID, verb, answer.round)
	}
	if !s.mayHaveStored {
		return s.answers.err
	}
	return unknownOutcomeError{fmt.Errorf("%w\nof the lines without an answer, only the %d above can be stored; get their receipts with: %s",
		s.answers.err, len(s.answers.pending), s.formatLookupCommand("BID_ID"))}
}

func newFailureOutput(lineNumber int, err error) failureOutput {
	output := failureOutput{Line: lineNumber, Error: err.Error(), Reason: reasonNotSent}
	if unknown, isUnknown := errors.AsType[*client.UnknownOutcomeError](err); isUnknown {
		output.Reason, output.BidID, output.Round, output.Sealed = reasonUnknown, unknown.Bid.ID, unknown.Bid.Round, unknown.Bid.Bytes()
	} else if refusal, isRefusal := errors.AsType[*client.RefusalError](err); isRefusal {
		output.Reason = refusal.GetReasonName()
	} else if errors.Is(err, errBadLine) {
		output.Reason = reasonBadLine
	}
	return output
}

func (s *bidStream) countResult(lineNumber int, err error) {
	// A blank line has an answer, so that the caller stays in step, but it is no bid that has failed.
	if errors.Is(err, errBlankLine) {
		return
	}
	if s.lineCount++; err == nil {
		return
	}
	s.failedCount++
	var unknown *client.UnknownOutcomeError
	if s.reportedErr == nil || (errors.As(err, &unknown) && !errors.As(s.reportedErr, &unknown)) {
		s.reportedErr = fmt.Errorf("line %d: %w", lineNumber, err)
	}
}

func (s *bidStream) getVerdict() error {
	if s.failedCount == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d lines have no receipt, such as %w", s.failedCount, s.lineCount, s.reportedErr)
}
