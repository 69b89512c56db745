package cli

import (
	"cmp"
	"encoding/base64"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/client/archive"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxCellSize is Excel's limit, beyond which it starts a new cell with the rest.
const maxCellSize = 32767

func newArchiveQueryCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "query", Short: "Print one trader's archived bids", Args: cobra.NoArgs,
		Long: "Prints the bids as \"round open\" does, each with its round, and reads only the parts of the archive that hold them.\n" +
			"It verifies the traders' signatures and that of \"archive run\". The answer is complete only if the exit status is 0.\n" +
			"Rounds and auctions of the range that are marked as incomplete, lost or not archived are named, and the status is then 1.",
		Example: "  tuvalo archive query --store file:///srv/archive --trader 8f3c... --from 2030-03-01 --to 2030-04-01 --csv --network network.json",
	}
	readRange := addTimeRangeFlags(command)
	traderText := command.Flags().String("trader", "", "the trader's `IDENTITY`")
	asCSV := command.Flags().Bool("csv", false, "print CSV whose identifiers and payloads stay text in a spreadsheet")
	requireFlags(command, "trader")
	return attachArchive(command, func(opened *archive.Archive, chain *network.Chain, _ []string) error {
		var trader network.Identity
		if err := trader.UnmarshalText([]byte(*traderText)); err != nil {
			return fmt.Errorf("--trader: %w", err)
		} else if *asCSV && isJSON(command) {
			return errors.New("give either --csv or --json")
		}
		rounds, err := readRange(chain.Genesis)
		if err != nil {
			return err
		}
		output, asJSON := bufferOutput(command), isJSON(command)
		printBid := func(archived archive.Bid) error {
			_, err := output.Write(append(appendArchivedBid(output.AvailableBuffer(), archived, asJSON), '\n'))
			return err
		}
		table := csv.NewWriter(output)
		if *asCSV {
			// Without the byte order mark, Excel would not read UTF-8.
			_, _ = output.WriteString("\ufeffround,trigger_time,received_at,bid_id,trader,status,payload,bid_hash,auction,may_be_incomplete\n") // Flush returns the first error.
			printBid = func(archived archive.Bid) error { return table.Write(formatCells(chain.Genesis, archived)) }
		}
		var bidCount int
		gaps, err := splitGaps(opened.QueryBids(command.Context(), trader, rounds, func(archived archive.Bid) error {
			bidCount++
			return printBid(archived)
		}))
		for _, gap := range gaps {
			if *asCSV {
				err = errors.Join(err, table.Write(formatGapCells(chain.Genesis, gap)))
			} else if asJSON {
				err = errors.Join(err, json.NewEncoder(output).Encode(map[string]archive.Gap{"gap": gap}))
			}
		}
		table.Flush()
		if err := errors.Join(err, table.Error(), output.Flush()); err != nil {
			return err
		}
		first, next := opened.GetRounds()
		printNote(command, "found %d bids; the archive has %s", bidCount, describeArchivedRounds(chain.Genesis, first, next))
		return reportGaps(command, chain.Genesis, gaps)
	})
}

func appendArchivedBid(text []byte, archived archive.Bid, asJSON bool) []byte {
	if !asJSON {
		if text = fmt.Append(text, archived.Round); archived.Auction != "" {
			text = append(append(text, '/'), archived.Auction...)
		}
		return appendBid(fmt.Appendf(text, "  %s  ", cmp.Or(archived.ReceivedAt.String(), "-")), archived.OpenedBid, false)
	}
	text = appendBid(text, archived.OpenedBid, true)
	text = strconv.AppendUint(append(text[:len(text)-1], `,"round":`...), uint64(archived.Round), 10)
	if archived.Auction != "" {
		name, _ := json.Marshal(archived.Auction) // A string always has an encoding.
		text = append(append(text, `,"auction":`...), name...)
	}
	if archived.MayBeIncomplete {
		text = append(text, `,"may_be_incomplete":true`...)
	}
	return append(text, '}')
}

// formatCells starts hexadecimal with 0x, because a spreadsheet would take 0123 or 1e23 for a number.
func formatCells(genesis *network.Genesis, archived archive.Bid) []string {
	var auction string
	if archived.Auction != "" {
		auction = formatPayloadCell([]byte(archived.Auction))
	}
	return []string{
		fmt.Sprint(archived.Round), genesis.GetTriggerTime(archived.Round).UTC().Format(time.RFC3339Nano), archived.ReceivedAt.String(),
		"0x" + archived.ID.String(), "0x" + archived.Trader.String(), describeBid(archived.OpenedBid).Status,
		formatPayloadCell(archived.Payload), "0x" + archived.Hash.String(), auction, strconv.FormatBool(archived.MayBeIncomplete),
	}
}

// formatGapCells returns a row without a bid, whose status is "gap" and whose payload describes it.
func formatGapCells(genesis *network.Genesis, gap archive.Gap) []string {
	cells := formatCells(genesis, archive.Bid{OpenedBid: client.OpenedBid{Payload: []byte(gap.String())}, Round: gap.FirstRound, Auction: gap.Auction, MayBeIncomplete: true})
	const bidIDColumn, traderColumn, statusColumn, hashColumn = 3, 4, 5, 7
	cells[bidIDColumn], cells[traderColumn], cells[statusColumn], cells[hashColumn] = "", "", "gap", ""
	return cells
}

// formatPayloadCell returns a string literal, whose quotation marks are part of the cell, hexadecimal or base64. So no payload
// becomes a formula, a number or a date. The literal has no tab, line break or semicolon, at which some spreadsheets start another cell.
func formatPayloadCell(payload []byte) string {
	if literal := strings.ReplaceAll(strconv.Quote(string(payload)), ";", `\u003b`); utf8.Valid(payload) && len(literal) <= maxCellSize {
		return literal
	}
	if hexadecimal := fmt.Sprintf("0x%x", payload); len(hexadecimal) <= maxCellSize {
		return hexadecimal
	}
	return "base64:" + base64.StdEncoding.EncodeToString(payload)
}
