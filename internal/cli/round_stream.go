package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// cursorFile is the position of "round stream".
type cursorFile struct {
	FormatVersion int           `json:"format_version"`
	NetworkID     network.Hash  `json:"network_id"`
	NextRound     network.Round `json:"next_round"`
	// MarketID is omitted for the default market.
	MarketID network.Hash `json:"market_id,omitzero"`
}

const cursorFormatVersion = 1

// loadCursor returns 0 if there is no file at path.
func (s *session) loadCursor(path string) (network.Round, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	var cursor cursorFile
	if err == nil {
		err = network.DecodeJSON(data, &cursor)
	}
	switch {
	case err != nil:
	case cursor.FormatVersion != cursorFormatVersion:
		err = fmt.Errorf("format_version is %d, expected %d", cursor.FormatVersion, cursorFormatVersion)
	case cursor.NetworkID != s.client.GetChain().ID:
		err = fmt.Errorf("belongs to network %s, not %s", cursor.NetworkID, s.client.GetChain().ID)
	case cmp.Or(cursor.MarketID, cursor.NetworkID) != s.client.GetChain().MarketID:
		err = fmt.Errorf("belongs to another market than %q", s.client.GetChain().GetMarketName())
	default:
		err = s.genesis.CheckRound(cursor.NextRound)
	}
	if err != nil {
		return 0, fmt.Errorf("cursor file %s: %w", path, err)
	}
	return cursor.NextRound, nil
}

func (s *session) saveCursor(path string, next network.Round) error {
	if path == "" {
		return nil
	}
	chain := s.client.GetChain()
	cursor := cursorFile{FormatVersion: cursorFormatVersion, NetworkID: chain.ID, NextRound: next}
	if !chain.IsDefaultMarket() {
		cursor.MarketID = chain.MarketID
	}
	return writeOutput(s.command, path, writeIndented(cursor))
}

// advanceCursor syncs the output first: a cursor that outlives the rounds before it would skip them.
//
// The reader of a pipe or socket has handled a round only once it reads on. So the stream waits until the round
// before next has been read, and keeps the cursor at that round, unless isLast says that no other follows.
func (s *session) advanceCursor(path string, next network.Round, isLast bool) error {
	if path == "" {
		return nil
	}
	if file, isFile := s.command.OutOrStdout().(*os.File); isFile {
		hasReader, err := waitUntilRead(s.ctx, file)
		if err != nil {
			return ignoreInterrupt(s.command, fmt.Errorf("round %d: %w", next-1, err))
		} else if hasReader && !isLast {
			return s.saveCursor(path, next-1)
		}
	}
	if file, isFile := s.command.OutOrStdout().(interface{ Sync() error }); isFile {
		// A pipe, socket or terminal has nothing to sync, and says so with one of these errors.
		err := file.Sync()
		if err != nil && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.ENOTTY) && !errors.Is(err, errors.ErrUnsupported) {
			return fmt.Errorf("round %d: %w", next-1, err)
		}
	}
	return s.saveCursor(path, next)
}

// maxReaderPollInterval bounds the back-off of waitUntilRead. No event reports that a pipe has become empty.
const maxReaderPollInterval = 5 * time.Millisecond

// waitUntilRead reports whether output is a pipe or a socket, and then waits until it holds no unread byte.
func waitUntilRead(ctx context.Context, output *os.File) (hasReader bool, err error) {
	info, err := output.Stat()
	if err != nil || info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) == 0 {
		return false, err
	}
	for interval := 50 * time.Microsecond; ; interval = min(2*interval, maxReaderPollInterval) {
		if unreadCount, err := countUnreadBytes(output, info.Mode()&fs.ModeSocket != 0); err != nil || unreadCount == 0 {
			return true, err
		}
		if !wakeup.Sleep(ctx, interval) {
			return true, context.Cause(ctx)
		}
	}
}

// endTornLine ends the last line of an output file if a crash cut it short. The
// repeated round would otherwise continue that line, and no reader could parse it.
func endTornLine(output io.Writer) error {
	file, isFile := output.(*os.File)
	if !isFile {
		return nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return err
	}
	// A shell opens the output write-only. If it cannot be read, the newline at worst adds an empty line.
	var lastByte [1]byte
	if reader, err := os.Open(file.Name()); err == nil {
		_, _ = reader.ReadAt(lastByte[:], info.Size()-1)
		reader.Close()
	}
	if lastByte[0] != '\n' {
		_, err = fmt.Fprintln(file)
	}
	return err
}

func newRoundStreamCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "stream", Short: "Print every opened round in order, resuming from a cursor", Args: cobra.NoArgs,
		Long: "Prints each round with its bids, also empty rounds. The cursor is saved after a round is printed and,\n" +
			"if the output is a file, synced. A crash or power loss repeats at most one round and skips none.\n" +
			"Into a pipe, the cursor passes a round once the reader has read the next one, so a restart repeats up to two.\n" +
			"When the credential expires or is revoked, the stream continues with the one that the --key file then holds.",
	}
	from := command.Flags().String("from", "latest", "the first `ROUND` unless the cursor file exists: N, +N, latest or a time")
	cursorPath := command.Flags().String("cursor", "", "resume from and update this `FILE`")
	isEarly := command.Flags().Bool("early", false, "print a round's bids ahead of the keypers' signature, which follows on its own line")
	recomputeRound, exportRound := addRecomputeFlag(command), addExportFlag(command)
	isLast := addCountFlag(command)
	return attachSession(command, sessionFlags{key: exchangeKey, timeout: noTimeout, readsBids: true}, func(s *session, _ []string) error {
		exchange, err := s.client.NewExchangeWithCredential(s.credential)
		if err != nil {
			return err
		}
		first, err := s.loadCursor(*cursorPath)
		if err == nil && first == 0 {
			first, err = s.resolveRound(*from)
		}
		if err != nil {
			return err
		}
		// Saving at once keeps a restart before the first round from resolving "latest" again.
		// A round that does not exist must not be saved, though.
		if _, err := s.client.GetScheduleEntry(s.ctx, first); isBeforeSchedule(err) {
			return err
		}
		if err := s.saveCursor(*cursorPath, first); err != nil {
			return err
		}
		if err := endTornLine(command.OutOrStdout()); err != nil {
			return err
		}
		s.announceWait(first)
		for opened, err := range s.openRounds(exchange, first) {
			if err != nil {
				return ignoreInterrupt(command, err)
			}
			if err := recomputeRound(s, &opened.OpenedRound); err != nil {
				return ignoreInterrupt(command, err)
			}
			if err := s.printOpenedRound(opened, *isEarly); err != nil {
				return ignoreInterrupt(command, err)
			}
			if err := exportRound(s, &opened.OpenedRound); err != nil {
				return ignoreInterrupt(command, err)
			}
			isLastRound := isLast()
			// After a signal the cursor may not have moved, and a further round could take it past an unread one.
			if err := s.advanceCursor(*cursorPath, opened.Release.Round+1, isLastRound); err != nil || isLastRound || s.ctx.Err() != nil {
				return err
			}
		}
		return nil
	})
}

// openRounds is OpenRoundsEarly, but continues with a renewed credential once the gateways refuse the current one.
func (s *session) openRounds(exchange *client.Exchange, next network.Round) iter.Seq2[*client.EarlyRound, error] {
	return func(yield func(*client.EarlyRound, error) bool) {
		var opened *client.EarlyRound
		var err error
		for err == nil {
			for opened, err = range exchange.OpenRoundsEarly(s.ctx, next) {
				if err != nil {
					break
				}
				if next++; !yield(opened, nil) {
					return
				}
			}
			exchange, err = s.renewCredential(err)
		}
		yield(nil, err)
	}
}

// renewCredential returns cause, unless that is a refusal of the credential and the --key file now holds another.
func (s *session) renewCredential(cause error) (*client.Exchange, error) {
	if connect.CodeOf(cause) != connect.CodeUnauthenticated {
		return nil, cause
	}
	path := s.command.Flag("key").Value.String()
	renewed, err := client.LoadCredential(path)
	if err != nil || renewed.Key.Equal(s.credential.Key) {
		return nil, errors.Join(cause, err)
	}
	printNote(s.command, "continuing with the renewed credential in %s after: %v", path, cause)
	s.credential = renewed
	return s.client.NewExchangeWithCredential(renewed)
}

func isBeforeSchedule(err error) bool {
	refusal, refused := errors.AsType[*client.RefusalError](err)
	return refused && refusal.LastScheduledRound == 0
}

// openedRoundOutput is a line of "round stream --json" without its last field, the list "bids".
type openedRoundOutput struct {
	releaseOutput
	// Signature replaces that of the release, so that --early can omit it.
	Signature       network.G2   `json:"signature,omitzero"`
	BidRoot         network.Hash `json:"bid_root"`
	Anchored        bool         `json:"anchored"`
	MayBeIncomplete bool         `json:"may_be_incomplete,omitzero"`
}

// printOpenedRound prints the round with its signature or, if isEarly is set, first the round and then its release.
func (s *session) printOpenedRound(early *client.EarlyRound, isEarly bool) (err error) {
	opened := early.OpenedRound
	if isEarly {
		if err := s.printRoundWithBids(&opened); err != nil {
			return err
		}
	}
	if opened.Release, err = early.WaitRelease(s.ctx); err != nil {
		return err
	}
	if isEarly {
		return s.printReceivedRelease(opened.Release)
	}
	return s.printRoundWithBids(&opened)
}

func (s *session) printRoundWithBids(opened *client.OpenedRound) error {
	header := openedRoundOutput{
		releaseOutput: s.describeRelease(opened.Release), Signature: opened.Release.Signature,
		BidRoot: opened.Root.Root, Anchored: opened.Anchor != nil, MayBeIncomplete: opened.Root.MayBeIncomplete,
	}
	header.ReceivedAt = time.Now().UTC()
	warnIfIncomplete(s.command, opened.Root)
	// A bufio.Writer keeps its first error for Flush.
	output := bufio.NewWriterSize(s.command.OutOrStdout(), outputBufferSize)
	if !isJSON(s.command) {
		anchoring := describeAnchor(header.Anchored)
		fmt.Fprintf(output, "round %d  due %s  %d bids  %s\n", header.Round, formatTime(header.TriggerTime), len(opened.Bids), anchoring)
		printBids(s.command, output, opened.Bids, "  ", "\n", "")
		return output.Flush()
	}
	encoded, err := json.Marshal(header)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, `%s,"bids":[`, bytes.TrimSuffix(encoded, []byte("}")))
	printBids(s.command, output, opened.Bids, "", "", ",")
	fmt.Fprintln(output, "]}")
	return output.Flush()
}
