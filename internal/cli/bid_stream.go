package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	bidsession "github.com/tuvalo-exchange/tuvalo/client/session"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// failureOutput is the line of "bid stream" for a bid without a receipt.
type failureOutput struct {
	ClientID string `json:"client_id,omitempty"`
	Line     int    `json:"line"`
	Error    string `json:"error"`
	// Reason is the name of a refusal, or one of the constants below.
	Reason string `json:"reason"`
	// These identify a bid whose outcome is unknown, for "bid send" and "bid check".
	BidID  bid.ID         `json:"bid_id,omitzero"`
	Round  network.Round  `json:"round,omitzero"`
	Sealed proof.HexBytes `json:"sealed,omitempty"`
}

const (
	reasonBadLine          = "bad_line"
	reasonClientIDConflict = "client_id_conflict"
	reasonNotSent          = "not_sent"
	reasonUnknown          = "unknown"
)

func newBidStreamCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "stream", Short: "Seal and submit a bid for each line of standard input", Args: cobra.NoArgs,
		Long: "Reads lines of {\"round\": 17, \"+5\" or \"next\", \"payload\": HEX}, and prints one line of JSON for each, in order: the receipt,\n" +
			"or an object with \"error\" and \"reason\". Up to 8,192 bids are under way at once, and enter each round in the order of their lines.\n" +
			"A line may have a \"client_id\", which its answer repeats. A repeated ID makes no second bid, with --journal also after a crash.\n" +
			"With --auction, a line has no round.\n" +
			"The exit status is 3 if any outcome is unknown, and otherwise 1 if any line that is not blank has no receipt.",
		Example: `  echo '{"client_id": "order-1", "round": "next", "payload": "31323530"}' |` + "\n" +
			"    tuvalo bid stream --journal journal --network network.json --key trader.key",
	}
	keepsSealed := addKeepSealedFlag(command)
	timeout := command.Flags().Duration("timeout", defaultTimeout, "give up on each bid after this time")
	var options bidsession.Options
	command.Flags().StringVar(&options.JournalDirectory, "journal", "", "sync each bid to `DIR` before sending it, so that client IDs and the order survive a crash")
	command.Flags().IntVar(&options.RetainedBids, "retained-bids", bidsession.DefaultRetainedBids, "keep the answers for the latest `N` client IDs; an older one is \"unknown\" and makes no bid")
	return attachSession(command, sessionFlags{key: traderKey, timeout: noTimeout, sendsBids: true, takesAuction: true}, func(s *session, _ []string) error {
		if command.Flags().Changed("journal") && options.JournalDirectory == "" {
			return errors.New("--journal is empty, expected a directory")
		} else if options.RetainedBids < 1 {
			return fmt.Errorf("--retained-bids is %d, expected at least 1", options.RetainedBids)
		}
		if options.Auction = s.auction; s.auction != nil {
			s.announceTerms()
		}
		bids, err := bidsession.Open(s.client, s.key, options)
		if err != nil {
			return err
		}
		defer bids.Close()
		if err := endTornLine(command.OutOrStdout()); err != nil {
			return err
		}
		inputContext, endInput := context.WithCancel(s.ctx)
		defer endInput()
		answers := &answerWriter{output: command.OutOrStdout(), endInput: endInput}
		command.SetOut(answers)
		output := bufferOutput(command)
		stream := &bidStream{session: s, bids: bids, bidTimeout: *timeout, keepsSealed: *keepsSealed, answers: answers}
		err = runInOrder(inputContext, output, bidsession.MaxPendingBids, func(ctx context.Context, start startFunc) error {
			return readBidLines(newCancellableReader(ctx, command.InOrStdin()), s.auction != nil, func(line bidLine) error {
				// A line is submitted only once its answer will be printed, and before the next line.
				waits := make(chan func() printFunc, 1)
				err := start(func() printFunc { return (<-waits)() })
				if err == nil {
					waits <- stream.submitLine(line)
				}
				return err
			})
		})
		if answers.err != nil {
			return errors.Join(stream.reportUnwrittenAnswers(), stream.getVerdict())
		} else if inputContext.Err() != nil {
			return stream.getVerdict() // A signal or a failure of the journal has ended the input.
		}
		return errors.Join(err, stream.getVerdict())
	})
}

type bidStream struct {
	*session
	bids        *bidsession.Session
	bidTimeout  time.Duration
	keepsSealed bool

	// Only the results use these.
	lineCount, failedCount int
	answers                *answerWriter
	// mayHaveStored is set once any line has a receipt or an unknown outcome.
	mayHaveStored bool
	// reportedErr is that of the first unknown outcome, or else of the first failure.
	reportedErr error
}

func (s *bidStream) selectRound(selector roundSelector) (bidsession.RoundSelector, error) {
	switch {
	case selector.next:
		return bidsession.SelectNextRound(), nil
	case selector.relative:
		return bidsession.SelectRoundAfter(selector.number), nil
	case selector.instant != nil:
		round, err := s.client.FindRoundAt(*selector.instant)
		return bidsession.SelectRound(round), markBadLine(err)
	}
	return bidsession.SelectRound(network.Round(selector.number)), nil
}

// submitLine adds the bid of line to the session's order, and returns the task that waits for its answer.
func (s *bidStream) submitLine(line bidLine) func() printFunc {
	round, err := s.selectRound(line.round)
	if err := cmp.Or(line.err, err); err != nil {
		return func() printFunc { return s.prepareAnswer(line, bidsession.Result{}, err) }
	}
	// A signal ends the input, but a bid that is under way still gets its verdict.
	ctx, cancel := withTimeout(context.WithoutCancel(s.ctx), s.bidTimeout)
	pending := s.bids.Submit(ctx, bidsession.Bid{ClientID: line.clientID, Round: round, Payload: line.payload})
	return func() printFunc {
		defer cancel()
		result, err := pending.Wait()
		if errors.Is(err, bidsession.ErrJournalFailed) {
			s.answers.endInput()
		}
		return s.prepareAnswer(line, result, err)
	}
}

func (s *bidStream) prepareAnswer(line bidLine, result bidsession.Result, err error) printFunc {
	var output any
	var pending pendingAnswer
	if err == nil {
		receipt := newReceiptOutput(s.genesis, result.Receipt, result.Sealed, s.keepsSealed && result.Sealed != nil)
		receipt.ClientID = line.clientID
		output, pending = receipt, pendingAnswer{lineNumber: line.number, bidID: receipt.BidID, round: receipt.Round, isStored: true}
	} else {
		failure := newFailureOutput(line.number, err)
		if failure.ClientID = line.clientID; failure.Reason == reasonUnknown {
			pending = pendingAnswer{lineNumber: line.number, bidID: failure.BidID, round: failure.Round}
		}
		output = failure
	}
	encoded, encodeErr := json.Marshal(output)
	return func() error {
		s.countResult(line.number, err)
		s.mayHaveStored = s.mayHaveStored || pending.lineNumber > 0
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
	} else if errors.Is(err, errBadLine) || errors.Is(err, bidsession.ErrInvalidBid) {
		output.Reason = reasonBadLine
	} else if errors.Is(err, bidsession.ErrClientIDConflict) {
		output.Reason = reasonClientIDConflict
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
