package cli

import (
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// maxReceiptFileSize allows for the output of "bid check", which holds every roster.
const maxReceiptFileSize = 64 << 20

// receiptOutput is what "bid submit --json" prints and "bid check" reads.
type receiptOutput struct {
	proof.Receipt
	TriggerTime time.Time `json:"trigger_time,omitzero"`
}

func newBidCommand() *cobra.Command {
	return newGroup("bid", "Seal, submit and trace bids", newBidSubmitCommand(), newBidSealCommand(), newBidSendCommand(), newBidLookupCommand(), newBidCheckCommand(), newBidInclusionCommand())
}

// attachSealing makes command seal its standard input and pass the bid to use.
func attachSealing(command *cobra.Command, use func(*session, *bid.Sealed) error) *cobra.Command {
	round := command.Flags().String("round", "", "seal to round `N`, or to +N, where +1 is the first round that still takes bids")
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
		if selected, err = selectRound(given); err != nil {
			return err
		}
		payload, err = readInput(command, "-", bid.MaxPayloadSize)
		return err
	}
	return attachSession(command, sessionFlags{key: traderKey, timeout: defaultTimeout}, func(s *session, _ []string) error {
		target, err := s.resolveRound(selected)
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
	return attachSealing(&cobra.Command{
		Use: "submit", Short: "Seal standard input to a round and submit it", Args: cobra.NoArgs,
		Long: "Seals standard input (at most 16 KiB) and prints the receipt once the bid is stored durably.\n" +
			"The output of --json is the file that \"bid check\" reads. Exit status 3 means that the outcome is unknown.",
		Example: "  printf 1250 | tuvalo bid submit --network network.json --key trader.key --round +5 --json > receipt.json",
	}, submitBid)
}

func submitBid(s *session, sealed *bid.Sealed) error {
	receipt, err := s.client.Submit(s.ctx, sealed)
	if unknown := (*client.UnknownOutcomeError)(nil); errors.As(err, &unknown) {
		return fmt.Errorf("%w\nfind out with: tuvalo bid lookup %s --network FILE --key FILE", err, sealed.ID)
	} else if err != nil {
		return err
	}
	return printReceipt(s, receipt)
}

func printReceipt(s *session, receipt *proof.Receipt) error {
	triggerTime := s.genesis.GetTriggerTime(receipt.Round)
	return printResult(s.command, receiptOutput{*receipt, triggerTime},
		"bid %s is stored for round %d (epoch %d), due at %s", receipt.BidID, receipt.Round, receipt.Epoch, formatTime(triggerTime))
}

func newBidSealCommand() *cobra.Command {
	return attachSealing(&cobra.Command{Use: "seal", Short: "Seal standard input and print the bid in base64, without submitting it", Args: cobra.NoArgs},
		func(s *session, sealed *bid.Sealed) error {
			return printResult(s.command, map[string]any{"bid_id": sealed.ID, "round": sealed.Round, "epoch": sealed.Epoch, "bid_hash": sealed.ComputeHash(), "sealed": payloadBytes(sealed.Bytes())},
				"%s", base64.StdEncoding.EncodeToString(sealed.Bytes()))
		})
}

func newBidSendCommand() *cobra.Command {
	command := &cobra.Command{Use: "send FILE", Short: "Submit the output of \"bid seal\"; repeating it is safe", Args: cobra.ExactArgs(1)}
	return attachSession(command, sessionFlags{timeout: defaultTimeout}, func(s *session, arguments []string) error {
		text, err := readInput(command, arguments[0], 2*bid.MaxSealedSize)
		if err != nil {
			return err
		}
		data, err := base64.StdEncoding.DecodeString(strings.TrimSpace(strings.TrimPrefix(string(text), byteOrderMark)))
		if err != nil {
			return fmt.Errorf("%s: %w: %w", arguments[0], client.ErrMalformed, err)
		}
		sealed, err := bid.Parse(data)
		if err != nil {
			return fmt.Errorf("%s: %w: %w", arguments[0], client.ErrMalformed, err)
		}
		return submitBid(s, sealed)
	})
}

func newBidLookupCommand() *cobra.Command {
	command := &cobra.Command{Use: "lookup BID_ID", Short: "Print the receipt of a bid whose outcome is unknown; fail if it is not stored", Args: cobra.ExactArgs(1)}
	return attachSession(command, sessionFlags{key: traderKey, timeout: defaultTimeout}, func(s *session, arguments []string) error {
		var id bid.ID
		if err := id.UnmarshalText([]byte(arguments[0])); err != nil {
			return err
		}
		lookup, err := s.client.LookupBid(s.ctx, s.key, id)
		switch {
		case err != nil:
			return err
		case lookup.Receipt != nil:
			return printReceipt(s, lookup.Receipt)
		case lookup.ExpiredRound > 0:
			return fmt.Errorf("bid %s is not stored; this is final if its round is %d to %d, and earlier rounds are past their retention", id, lookup.ExpiredRound+1, lookup.ClosedRound)
		}
		return fmt.Errorf("bid %s is not stored; this is final if its round is at most %d", id, lookup.ClosedRound)
	})
}

// loadReceipt reads a receipt in any of its forms.
func loadReceipt(command *cobra.Command, path string) (*proof.Receipt, error) {
	data, err := readInput(command, path, maxReceiptFileSize)
	if err != nil {
		return nil, err
	}
	receipt, err := proof.ParseReceipt(data)
	if err != nil {
		return nil, fmt.Errorf("receipt %s (expected the output of \"bid submit --json\", an SDK or the HTTP API): %w", path, err)
	}
	return receipt, nil
}

func newBidCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "check RECEIPT", Short: "Verify a saved receipt and that its bid is in the closed round", Args: cobra.ExactArgs(1),
		Long: "Keep the output of --json: \"tuvalo verify\" checks it offline, also after the bids' retention has passed.",
	}
	return attachSession(command, sessionFlags{readsBids: true}, func(s *session, arguments []string) error {
		saved, err := loadReceipt(command, arguments[0])
		if err != nil {
			return err
		}
		ctx, cancel := s.waitForRound(saved.Round)
		defer cancel()
		if err := s.client.VerifyReceipt(ctx, saved); err != nil {
			return fmt.Errorf("receipt %s: %w", arguments[0], err)
		}
		included, inclusion, err := s.client.CheckInclusion(ctx, saved.Round, saved.BidHash)
		if err != nil {
			return err
		}
		warnIfIncomplete(command, inclusion.Root)
		output := newInclusionOutput(included, inclusion)
		output["bid_id"], output["receipt"] = saved.BidID, saved
		err = printResult(command, output, "bid %s %s", saved.BidID, describeInclusion(included, inclusion))
		if err == nil && !included {
			return errors.New("an acknowledged bid is missing from its round; the output of --json is the signed evidence")
		}
		return err
	})
}

func newBidInclusionCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "inclusion ROUND BID_HASH", Short: "Verify whether a closed round holds a bid, without a receipt", Args: cobra.ExactArgs(2),
		Long: "\"bid seal --json\" prints the round and the hash. Both verdicts are signed by a gateway, and both have exit status 0.",
	}
	return attachSession(command, sessionFlags{readsBids: true}, func(s *session, arguments []string) error {
		var hash network.Hash
		if err := network.DecodeHex("bid hash", hash[:], []byte(arguments[1])); err != nil {
			return err
		}
		round, err := s.resolveRound(arguments[0])
		if err != nil {
			return err
		}
		ctx, cancel := s.waitForRound(round)
		defer cancel()
		included, inclusion, err := s.client.CheckInclusion(ctx, round, hash)
		if err != nil {
			return err
		}
		warnIfIncomplete(command, inclusion.Root)
		output := newInclusionOutput(included, inclusion)
		output["bid_hash"] = hash
		return printResult(command, output, "bid hash %s %s", hash, describeInclusion(included, inclusion))
	})
}

func newInclusionOutput(included bool, inclusion *proof.Inclusion) map[string]any {
	return map[string]any{"round": inclusion.Root.Round, "included": included, "anchored": inclusion.Anchor != nil, "inclusion": inclusion}
}

func describeInclusion(included bool, inclusion *proof.Inclusion) string {
	return fmt.Sprintf("%s among the %d bids of round %d (root %s), %s",
		describeMembership(included), inclusion.Root.BidCount, inclusion.Root.Round, inclusion.Root.Root,
		describeAnchor(inclusion.Anchor != nil)+describeLostAnchor(inclusion.LostAnchor))
}
