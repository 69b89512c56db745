package cli

import (
	"bufio"
	"context"
	"encoding/hex"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// outputBufferSize is that of a pipe.
const outputBufferSize = 64 << 10

const (
	// chunkBidCount ordinary bids are about 200 KB of text, and the largest ones 16 MB.
	chunkBidCount = 256
	// pendingChunkCount chunks are formatted at once, which is faster than a pipe or a file takes them.
	pendingChunkCount = 6
)

var chunkBuffers = sync.Pool{New: func() any { return new([]byte) }}

type releaseOutput struct {
	network.Release
	TriggerTime time.Time `json:"trigger_time"`
	ReceivedAt  time.Time `json:"received_at,omitzero"`
}

func (s *session) describeRelease(release network.Release) releaseOutput {
	return releaseOutput{Release: release, TriggerTime: s.genesis.GetTriggerTime(release.Round)}
}

func (s *session) printReceivedRelease(release network.Release) error {
	output := s.describeRelease(release)
	output.ReceivedAt = time.Now().UTC()
	latency := output.ReceivedAt.Sub(output.TriggerTime).Round(time.Millisecond)
	return printResult(s.command, output, "round %d  epoch %d  due %s  received after %s  key %.16s...",
		release.Round, release.Epoch, formatTime(output.TriggerTime), latency, release.Key)
}

type bidOutput struct {
	BidID      bid.ID
	Trader     network.Identity
	Status     string
	Payload    payloadBytes
	BidHash    network.Hash
	ReceivedAt proof.ReceiptTime
}

// appendJSON needs no escaping, since every value is hexadecimal, a time or a fixed word.
// On a large round, encoding/json would take longer than the opening itself.
func (b bidOutput) appendJSON(text []byte) []byte {
	text = hex.AppendEncode(append(text, `{"bid_id":"`...), b.BidID[:])
	text = hex.AppendEncode(append(text, `","trader":"`...), b.Trader[:])
	text = append(append(text, `","status":"`...), b.Status...)
	text = hex.AppendEncode(append(text, `","payload":"`...), b.Payload)
	text = hex.AppendEncode(append(text, `","bid_hash":"`...), b.BidHash[:])
	if b.ReceivedAt != 0 {
		text, _ = b.ReceivedAt.AppendText(append(text, `","received_at":"`...))
	}
	return append(text, `"}`...)
}

// printBids writes each bid between prefix and suffix, and separator between two. Other cores format the next
// chunks meanwhile. It holds the text of only those, because that of a whole round is several times the round's size.
func printBids(command *cobra.Command, output *bufio.Writer, bids []client.OpenedBid, prefix, suffix, separator string) {
	asJSON := isJSON(command)
	printFormattedBids(command, output, bids, separator, func(text []byte, opened client.OpenedBid) []byte {
		return append(appendBid(append(text, prefix...), opened, asJSON), suffix...)
	})
}

// printBidLines writes one line for each bid. In JSON, each line has the labels of root.
func printBidLines(command *cobra.Command, bids []client.OpenedBid, root proof.BidRoot) error {
	output, asJSON := bufio.NewWriterSize(command.OutOrStdout(), outputBufferSize), isJSON(command)
	printFormattedBids(command, output, bids, "", func(text []byte, opened client.OpenedBid) []byte {
		if text = appendBid(text, opened, asJSON); asJSON && root.MayBeIncomplete {
			text = append(text[:len(text)-len("}")], `,"may_be_incomplete":true}`...)
		}
		if asJSON && root.IsUnwitnessed {
			text = append(text[:len(text)-len("}")], `,"is_unwitnessed":true}`...)
		}
		return append(text, '\n')
	})
	return output.Flush()
}

func printFormattedBids(command *cobra.Command, output *bufio.Writer, bids []client.OpenedBid, separator string, format func([]byte, client.OpenedBid) []byte) {
	formatChunk := func(firstIndex int) printFunc {
		buffer := chunkBuffers.Get().(*[]byte)
		text := (*buffer)[:0]
		for index := firstIndex; index < min(firstIndex+chunkBidCount, len(bids)); index++ {
			if index > 0 {
				text = append(text, separator...)
			}
			text = format(text, bids[index])
		}
		*buffer = text
		return func() error {
			defer chunkBuffers.Put(buffer)
			_, err := output.Write(text)
			return err
		}
	}
	enlargePipe(command.OutOrStdout())
	// An interrupt must not cut the round short. The only errors are those of output, which its Flush returns again.
	_ = runInOrder(context.Background(), output, pendingChunkCount, func(_ context.Context, start startFunc) (err error) {
		for firstIndex := 0; firstIndex < len(bids) && err == nil; firstIndex += chunkBidCount {
			err = start(func() printFunc { return formatChunk(firstIndex) })
		}
		return err
	})
}

func appendBid(text []byte, opened client.OpenedBid, asJSON bool) []byte {
	if asJSON {
		return describeBid(opened).appendJSON(text)
	}
	return append(text, describeBid(opened).String()...) // The payload is quoted.
}

func describeBid(opened client.OpenedBid) bidOutput {
	output := bidOutput{BidID: opened.ID, Trader: opened.Trader, Status: "ok", Payload: opened.Payload, BidHash: opened.Hash, ReceivedAt: opened.ReceivedAt}
	if opened.Invalid {
		output.Status = "invalid"
	}
	return output
}

func (b bidOutput) String() string {
	return fmt.Sprintf("%s  %s  %s  %s", b.BidID, b.Trader, b.Status, b.Payload)
}

func newRoundCommand() *cobra.Command {
	return newGroup("round", "Read releases, and open, export and audit rounds",
		newRoundGetCommand(), newRoundWatchCommand(), newRoundOpenCommand(), newRoundStreamCommand(), newRoundExportCommand(), newRoundAuditCommand())
}

func newRoundGetCommand() *cobra.Command {
	command := &cobra.Command{Use: "get N|+N|latest", Short: "Wait for a round's key and signature, and verify them", Args: cobra.MaximumNArgs(1)}
	selectRound := addAtFlag(command)
	return attachSession(command, sessionFlags{timeout: defaultTimeout, pinnable: true}, func(s *session, arguments []string) error {
		selected, err := selectRound(arguments)
		if err != nil {
			return err
		}
		round, err := s.resolveRound(selected)
		if err != nil {
			return err
		}
		release, err := s.client.GetRelease(s.ctx, round)
		output := s.describeRelease(release)
		if err != nil && s.ctx.Err() != nil {
			return fmt.Errorf("%w; the round's trigger time is %s", err, formatTime(s.genesis.GetTriggerTime(round)))
		} else if err != nil {
			return err
		}
		return printResult(command, output, "round         %d\nepoch         %d\ntrigger time  %s\nkey           %s\nsignature     %s",
			release.Round, release.Epoch, formatTime(output.TriggerTime), release.Key, release.Signature)
	})
}

// addCountFlag adds --count. The result is called after each round and reports whether to stop.
func addCountFlag(command *cobra.Command) func() bool {
	limit := command.Flags().Uint64("count", 0, "stop after `N` rounds (default: never)")
	command.PersistentPreRunE = func(*cobra.Command, []string) error { return refuseZeroFlags(command, "count") }
	var count uint64
	return func() bool {
		count++
		return count == *limit
	}
}

func newRoundWatchCommand() *cobra.Command {
	command := &cobra.Command{Use: "watch", Short: "Print every release in order, verified", Args: cobra.NoArgs}
	from := command.Flags().String("from", "latest", "the first `ROUND`: N, +N, latest or a time")
	isLast := addCountFlag(command)
	return attachSession(command, sessionFlags{timeout: noTimeout, pinnable: true, outlastsOutages: true}, func(s *session, _ []string) error {
		selector, err := parseRoundSelector(*from)
		if err != nil {
			return err
		}
		first, err := s.resolveWatchStart(selector, s.startedAt)
		if err != nil {
			return ignoreInterrupt(command, err)
		}
		s.announceWait(first)
		for release, err := range s.client.WatchReleases(s.ctx, first) {
			if err != nil {
				return ignoreInterrupt(command, err)
			}
			if err := s.printReceivedRelease(release); err != nil || isLast() {
				return err
			}
		}
		return nil
	})
}

// attachOpening makes command open the round of its argument and pass it to use.
func attachOpening(command *cobra.Command, flags sessionFlags, use func(*session, *client.OpenedRound) error) *cobra.Command {
	selectRound := addAtFlag(command)
	flags.key, flags.readsBids = exchangeKey, true
	return attachSession(command, flags, func(s *session, arguments []string) error {
		exchange, err := s.client.NewExchangeWithCredential(s.credential)
		if err != nil {
			return err
		}
		selected, err := selectRound(arguments)
		if err != nil {
			return err
		}
		round, err := s.resolveRound(selected)
		if err != nil {
			return err
		}
		ctx, cancel := s.waitForRound(round)
		defer cancel()
		opened, err := exchange.OpenRound(ctx, round)
		if err != nil {
			return err
		}
		warnIfIncomplete(command, opened.Root)
		return use(s, opened)
	})
}

// addRecomputeFlag adds --recompute. The result corrects one round, if the flag is set.
func addRecomputeFlag(command *cobra.Command) func(*session, *client.OpenedRound) error {
	isSet := command.Flags().Bool("recompute", false, "after the workers' results have been verified, also open every bid again on this machine")
	return func(s *session, opened *client.OpenedRound) error {
		if !*isSet {
			return nil
		}
		changedIndexes, err := opened.RecomputeRound(s.ctx)
		for _, index := range changedIndexes {
			printNote(command, "round %d: bid %s of trader %s had been opened wrongly; it is printed as recomputed",
				opened.Release.Round, opened.Bids[index].ID, opened.Bids[index].Trader)
		}
		return err
	}
}

func newRoundOpenCommand() *cobra.Command {
	command := &cobra.Command{Use: "open N|+N|latest", Short: "Wait for a round and print its bids in plaintext, one per line", Args: cobra.MaximumNArgs(1)}
	recomputeRound := addRecomputeFlag(command)
	return attachOpening(command, sessionFlags{printsRounds: true}, func(s *session, opened *client.OpenedRound) error {
		if err := recomputeRound(s, opened); err != nil {
			return err
		}
		if !isJSON(command) {
			printNote(command, "round %d has %d bids (bid ID, trader, status, payload) and is %s",
				opened.Release.Round, len(opened.Bids), describeAnchor(opened.AnchorStatus))
		} else if opened.Anchor == nil {
			printNote(command, "round %d is %s", opened.Release.Round, describeAnchor(opened.AnchorStatus))
		}
		return printBidLines(command, opened.Bids, opened.Root)
	})
}
