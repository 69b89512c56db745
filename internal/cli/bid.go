package cli

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// receiptOutput is what "bid submit --json" prints and "bid check" reads.
type receiptOutput struct {
	proof.Receipt
	Sealed proof.HexBytes `json:"sealed,omitempty"`
}

func newReceiptOutput(genesis *network.Genesis, receipt *proof.Receipt, sealed *bid.Sealed, keepsSealed bool) receiptOutput {
	output := receiptOutput{Receipt: *receipt}
	output.TriggerTime = genesis.GetTriggerTime(receipt.Round).UTC().Format(time.RFC3339Nano)
	if keepsSealed {
		output.Sealed = sealed.Bytes()
	}
	return output
}

func addKeepSealedFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("keep-sealed", false,
		"add the sealed bid to the receipt's JSON, so that \"bid check\" can prove its payload; whoever has that file can read it")
}

func newBidCommand() *cobra.Command {
	return newGroup("bid", "Seal, submit and trace bids", newBidSubmitCommand(), newBidStreamCommand(), newBidSealCommand(),
		newBidSendCommand(), newBidLookupCommand(), newBidListCommand(), newBidCheckCommand(), newBidInclusionCommand())
}

// attachSealing makes command seal its standard input and pass the bid to use.
func attachSealing(command *cobra.Command, use func(*session, *bid.Sealed) error) *cobra.Command {
	round := command.Flags().String("round", "", "seal to round `N`; to +N, where +1 is the first round that still takes bids; or to next, the first that the bid can still reach")
	selectRound := addAtFlag(command)
	var payload []byte
	var selected string
	// The payload is read first, so that typing it uses up neither +N nor the timeout.
	command.PreRunE = func(command *cobra.Command, _ []string) (err error) {
		if err := command.ValidateRequiredFlags(); err != nil {
			return err
		}
		var given []string
		if *round != "" {
			given = []string{*round}
		}
		if !command.Flags().Changed("auction") {
			if selected, err = selectRound(given); err != nil {
				return err
			}
		} else if *round != "" || command.Flags().Changed("at") {
			return errors.New("--auction selects the round, so give neither --round nor --at")
		}
		payload, err = readInput(command, "-", bid.MaxPayloadSize)
		return err
	}
	return attachSession(command, sessionFlags{key: traderKey, timeout: defaultTimeout, sendsBids: true, takesAuction: true}, func(s *session, _ []string) error {
		if s.auction != nil {
			s.announceTerms()
			sealed, err := s.auction.Seal(s.ctx, s.key, payload)
			if err == nil {
				err = client.CheckSecrecy(sealed)
			}
			if err != nil {
				return err
			}
			return use(s, sealed)
		}
		target, err := s.resolveRoundWith(selected, s.client.FindRoundAfter)
		if err != nil {
			return err
		}
		sealed, err := s.client.Seal(s.ctx, s.key, target, payload)
		if err != nil {
			return err
		}
		if err := client.CheckSecrecy(sealed); err != nil {
			return fmt.Errorf("%w (--round +N counts from the current round)", err)
		}
		return use(s, sealed)
	})
}

func newBidSubmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "submit", Short: "Seal standard input to a round or an auction, and submit it", Args: cobra.NoArgs,
		Long: "Seals standard input (at most 16 KiB) and prints the receipt once the bid is stored durably.\n" +
			"The output of --json is the file that \"bid check\" reads. Exit status 3 means that the outcome is unknown.",
		Example: "  printf 1250 | tuvalo bid submit --network network.json --key trader.key --round +5 --json > receipt.json",
	}
	keepsSealed := addKeepSealedFlag(command)
	return attachSealing(command, func(s *session, sealed *bid.Sealed) error { return submitBid(s, sealed, *keepsSealed) })
}

func submitBid(s *session, sealed *bid.Sealed, keepsSealed bool) error {
	if keepsSealed && !isJSON(s.command) {
		return errors.New("--keep-sealed needs --json")
	}
	receipt, err := s.client.Submit(s.ctx, sealed)
	if unknown := (*client.UnknownOutcomeError)(nil); errors.As(err, &unknown) {
		return fmt.Errorf("%w\nfind out with: %s", err, s.formatLookupCommand(sealed.ID.String()))
	} else if err != nil {
		return err
	}
	return printReceipt(s, newReceiptOutput(s.genesis, receipt, sealed, keepsSealed))
}

func writeReceipt(s *session, receipt receiptOutput) error {
	triggerTime := s.genesis.GetTriggerTime(receipt.Round)
	if s.auction != nil {
		return printResult(s.command, receipt, "bid %s is stored for auction %s", receipt.BidID, s.auction.Name)
	} else if receipt.AuctionIdentity != (network.Hash{}) {
		return printResult(s.command, receipt, "bid %s is stored for auction number %d, closing at %s", receipt.BidID, receipt.Epoch, formatTime(triggerTime))
	}
	return printResult(s.command, receipt,
		"bid %s is stored for round %d (epoch %d), due at %s", receipt.BidID, receipt.Round, receipt.Epoch, formatTime(triggerTime))
}

// printReceipt is writeReceipt for the one bid of a command.
func printReceipt(s *session, receipt receiptOutput) error {
	if err := writeReceipt(s, receipt); err != nil {
		return unknownOutcomeError{fmt.Errorf("bid %s is stored for round %d, but its receipt was not written: %w\nget it with: %s",
			receipt.BidID, receipt.Round, err, s.formatLookupCommand(receipt.BidID.String()))}
	}
	return nil
}

// formatLookupCommand returns the command line that looks up bidID in the session's market.
func (s *session) formatLookupCommand(bidID string) string {
	line := "tuvalo bid lookup " + bidID + " --network FILE --key FILE"
	if s.auction != nil {
		line += " --auction " + s.auction.Name
	} else if s.savedAuctionNumber > 0 {
		line += fmt.Sprint(" --auction-number ", s.savedAuctionNumber)
	}
	if s.client.GetChain().IsDefaultMarket() {
		return line
	}
	return line + " --market " + s.command.Flag("market").Value.String()
}

func newBidSealCommand() *cobra.Command {
	return attachSealing(&cobra.Command{Use: "seal", Short: "Seal standard input and print the bid in base64, without submitting it", Args: cobra.NoArgs},
		func(s *session, sealed *bid.Sealed) error {
			return printResult(s.command, map[string]any{"bid_id": sealed.ID, "round": sealed.Round, "epoch": sealed.Epoch, "bid_hash": sealed.ComputeHash(), "sealed": payloadBytes(sealed.Bytes())},
				"%s", base64.StdEncoding.EncodeToString(sealed.Bytes()))
		})
}

func newBidSendCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "send FILE", Short: "Submit the output of \"bid seal\"; repeating it is safe", Args: cobra.ExactArgs(1),
		Long: "FILE may also be one JSON object with the field \"sealed\", such as a line of \"bid stream\" whose outcome is unknown.",
	}
	keepsSealed := addKeepSealedFlag(command)
	return attachSession(command, sessionFlags{timeout: defaultTimeout, sendsBids: true, concernsEarlierBid: true}, func(s *session, arguments []string) error {
		text, err := readInput(command, arguments[0], maxBidLineSize)
		if err != nil {
			return err
		}
		sealed, err := parseSealedFile(text)
		if err != nil {
			return fmt.Errorf("%s: %w: %w", arguments[0], client.ErrMalformed, err)
		}
		return s.sendSavedBid(sealed, *keepsSealed)
	})
}

// sendSavedBid submits a bid that may have been sent before.
func (s *session) sendSavedBid(sealed *bid.Sealed, keepsSealed bool) error {
	if sealed.IsAuction() {
		s.savedAuctionNumber = uint64(sealed.Epoch)
	}
	_, err := s.client.GetProgress(s.ctx)
	if err == nil && sealed.IsAuction() {
		s.auction, _ = s.client.FindAuction(s.ctx, s.savedAuctionNumber) // Only messages need it, and Submit reports its own failure.
	}
	if err != nil {
		return unknownOutcomeError{fmt.Errorf("bid %s was not sent, but an earlier call may have stored it: %w\nfind out with: %s",
			sealed.ID, err, s.formatLookupCommand(sealed.ID.String()))}
	}
	err = submitBid(s, sealed, keepsSealed)
	if errors.Is(err, client.ErrBadSignature) {
		return fmt.Errorf("%w (see --market)", err)
	}
	return err
}

func parseSealedFile(text []byte) (_ *bid.Sealed, err error) {
	var fields struct {
		Sealed proof.HexBytes `json:"sealed"`
	}
	if text = bytes.TrimSpace(bytes.TrimPrefix(text, []byte(byteOrderMark))); bytes.HasPrefix(text, []byte("{")) {
		err = json.Unmarshal(text, &fields)
	} else {
		fields.Sealed, err = base64.StdEncoding.AppendDecode(nil, text)
	}
	if err != nil {
		return nil, err
	}
	return bid.Parse(fields.Sealed)
}

func newBidLookupCommand() *cobra.Command {
	command := &cobra.Command{Use: "lookup BID_ID", Short: "Print the receipt of a bid whose outcome is unknown; fail if it is not stored", Args: cobra.ExactArgs(1)}
	auctionNumber := command.Flags().Uint64("auction-number", 0, "as --auction, with the `NUMBER` that a sealed bid has as its epoch")
	attachSession(command, sessionFlags{key: traderKey, timeout: defaultTimeout, concernsEarlierBid: true, takesAuction: true}, func(s *session, arguments []string) (err error) {
		var id bid.ID
		if err := id.UnmarshalText([]byte(arguments[0])); err != nil {
			return err
		}
		if command.Flags().Changed("auction-number") {
			if s.auction, err = s.client.FindAuction(s.ctx, *auctionNumber); errors.Is(err, client.ErrUnknownAuction) {
				return err
			} else if err != nil {
				return unknownOutcomeError{err}
			}
		}
		lookUp, subject := s.client.LookupBid, fmt.Sprintf("bid %s is not stored", id)
		if s.auction != nil {
			lookUp, subject = s.auction.LookupBid, subject+" for auction "+s.auction.Name
		}
		lookup, err := lookUp(s.ctx, s.key, id)
		if chain := s.client.GetChain(); len(chain.GetLatestRoster().Markets) > 0 {
			subject += fmt.Sprintf(" in market %q", chain.GetMarketName())
		}
		if s.auction == nil {
			subject += " for any round (the bid of an auction needs --auction)"
		}
		switch {
		case err != nil:
			return unknownOutcomeError{err}
		case lookup.Receipt != nil:
			for _, receipt := range append([]*proof.Receipt{lookup.Receipt}, lookup.LaterReceipts...) {
				if err := printReceipt(s, newReceiptOutput(s.genesis, receipt, nil, false)); err != nil {
					return err
				}
			}
			return nil
		case lookup.ExpiredRound > 0 && lookup.ExpiredRound >= lookup.ClosedRound:
			return fmt.Errorf("%s; rounds up to %d are past their retention or may be incomplete", subject, lookup.ExpiredRound)
		case lookup.ExpiredRound > 0:
			return fmt.Errorf("%s; this is final if its round is %d to %d, "+
				"and earlier rounds are past their retention or may be incomplete", subject, lookup.ExpiredRound+1, lookup.ClosedRound)
		}
		return fmt.Errorf("%s; this is final if its round is at most %d", subject, lookup.ClosedRound)
	})
	command.MarkFlagsMutuallyExclusive("auction", "auction-number")
	return command
}
