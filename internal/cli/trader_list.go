package cli

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// commentPattern needs a space after the #, so that a spreadsheet's #N/A is an error.
var commentPattern = regexp.MustCompile(`#+(\s.*)?$`)

var (
	// separatorLinePattern matches the first line with which Excel names a file's separator.
	separatorLinePattern = regexp.MustCompile(`(?i)^"?sep=([,;\t|])"?[,;\t ]*$`)
	// identityPattern also matches a truncated identity, so that its line is never skipped as a title.
	identityPattern = regexp.MustCompile(`[[:xdigit:]]{16}`)
	// zeroFractionPattern matches the end of 50.0 but not of 1.000, whose point may separate thousands.
	zeroFractionPattern = regexp.MustCompile(`\.00?$`)
)

// defaultRateName is the rate of a trader to whom the gateway's default applies.
const defaultRateName = "default"

var errZeroRate = errors.New(`a rate of 0 is ambiguous: omit it for the gateway's default, or stop a trader with "tuvalo trader revoke"`)

// rateColumnNames are the headers of the rate, as normalizeColumnName returns them.
var rateColumnNames = []string{"rate", "ratelimit", "bidspersecond"}

// traderRow holds the identity and, if the line has one, the rate.
type traderRow struct {
	lineNumber int
	fields     []string
}

// parseTraderList reads a table whose header has the column "identity", or lines of an identity
// and an optional rate. It skips blank lines, titles above a header and comments after "# ".
func parseTraderList(text string, defaultRate uint32) ([]client.Trader, error) {
	if !utf8.ValidString(text) || strings.ContainsRune(text, 0) {
		return nil, errors.New("not UTF-8 text; save it as UTF-8")
	}
	text = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(strings.TrimPrefix(text, byteOrderMark))
	rows, err := splitTraderRows(strings.Split(text, "\n"))
	if err != nil {
		return nil, err
	}
	var traders []client.Trader
	rates := map[network.Identity]uint32{}
	for _, row := range rows {
		trader, err := parseTrader(row.fields, defaultRate)
		rate, repeated := rates[trader.Identity]
		if err == nil && repeated && rate != trader.BidsPerSecond {
			err = fmt.Errorf("trader %s has the rate %d, but %d on an earlier line", trader.Identity, trader.BidsPerSecond, rate)
		}
		if err != nil {
			return nil, fmt.Errorf(`line %d: %w (a line is IDENTITY [BIDS_PER_SECOND], unless a header names the columns `+
				`"identity" and "rate"; start a title or comment with "# ")`, row.lineNumber, err)
		}
		if !repeated {
			traders, rates[trader.Identity] = append(traders, trader), trader.BidsPerSecond
		}
	}
	return traders, nil
}

func splitTraderRows(lines []string) (rows []traderRow, err error) {
	separators := ",;\t"
	if match := separatorLinePattern.FindStringSubmatch(lines[0]); match != nil {
		lines[0], separators = "", match[1]
	}
	headerIndex, separator := findTraderHeader(lines, separators)
	if separator != 0 {
		return splitTableRows(lines[headerIndex:], headerIndex, separator)
	}
	// A column's name may contain spaces, so all words after "identity" count as the second column.
	var secondColumn string
	if headerIndex >= 0 {
		secondColumn = strings.Join(strings.Fields(commentPattern.ReplaceAllString(lines[headerIndex], ""))[1:], " ")
	}
	mayHaveRates := secondColumn == "" || slices.Contains(rateColumnNames, normalizeColumnName(secondColumn))
	isSeparator := func(character rune) bool {
		return unicode.IsSpace(character) || strings.ContainsRune(separators+`"`, character)
	}
	for index := headerIndex + 1; index < len(lines); index++ {
		fields := strings.FieldsFunc(commentPattern.ReplaceAllString(lines[index], ""), isSeparator)
		if len(rows) == 0 && slices.ContainsFunc(fields, isIdentityColumn) {
			return nil, fmt.Errorf(`line %d: separate the columns with commas, semicolons or tabs, and name one just "identity"`, index+1)
		}
		if len(fields) > 1 && !mayHaveRates {
			return nil, fmt.Errorf(`line %d: column %q may be the rate; name it "rate", or separate the columns with commas`, index+1, secondColumn)
		}
		if len(fields) > 0 {
			rows = append(rows, traderRow{index + 1, fields})
		}
	}
	return rows, nil
}

// findTraderHeader returns the last line before the first identity that has the column "identity", or -1.
// The lines above it are titles. separator is 0 unless the header has one.
func findTraderHeader(lines []string, separators string) (headerIndex int, separator rune) {
	headerIndex = -1
	for index, line := range lines {
		line = commentPattern.ReplaceAllString(line, "")
		if identityPattern.MatchString(line) {
			break
		}
		if fields := strings.Fields(line); len(fields) > 0 && isIdentityColumn(fields[0]) && !strings.ContainsAny(line, separators) {
			headerIndex, separator = index, 0
		}
		for _, candidate := range separators {
			if cells := strings.Split(line, string(candidate)); len(cells) > 1 && slices.ContainsFunc(cells, isIdentityColumn) {
				headerIndex, separator = index, candidate
				break
			}
		}
	}
	return headerIndex, separator
}

func isIdentityColumn(name string) bool { return normalizeColumnName(name) == "identity" }

func normalizeColumnName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

// findTraderColumns returns the index of the identity's column and, if there is one, of the rate's.
func findTraderColumns(header []string) ([]int, error) {
	var identities, rates, others []int
	for index, name := range convert.Map(header, normalizeColumnName) {
		switch {
		case name == "identity":
			identities = append(identities, index)
		case slices.Contains(rateColumnNames, name):
			rates = append(rates, index)
		case name != "":
			others = append(others, index)
		}
	}
	if len(identities) != 1 || len(rates) > 1 {
		return nil, fmt.Errorf(`the header has %d columns "identity" and %d rates, expected 1 and at most 1`, len(identities), len(rates))
	}
	if len(rates) > 0 {
		return append(identities, rates...), nil
	}
	// Ignoring a rate in silence would give its trader the default.
	for _, index := range others {
		if ratePattern.MatchString(header[index]) {
			return nil, newAmbiguousRateError(header[index])
		}
	}
	return identities, nil
}

var (
	ratePattern   = regexp.MustCompile(`(?i:(\b|_|max|bid)(rate|limit|bids|bps))|[a-z0-9](Rate|Limit|Bids|Bps|BPS)`)
	numberPattern = regexp.MustCompile(`^\s*\d+\s*$`)
)

func newAmbiguousRateError(column string) error {
	return fmt.Errorf(`column %q may be the rate; name it "rate", or add an empty column "rate"`, column)
}

// splitTableRows reads CSV whose first line is the header. skippedCount lines precede it in the file.
func splitTableRows(lines []string, skippedCount int, separator rune) (rows []traderRow, err error) {
	// Blank lines keep the reader's line numbers equal to the file's.
	reader := csv.NewReader(strings.NewReader(strings.Repeat("\n", skippedCount) + strings.Join(lines, "\n")))
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	header, err := reader.Read()
	if err != nil {
		return nil, err
	}
	columns, err := findTraderColumns(header)
	if err != nil {
		return nil, fmt.Errorf("line %d: %w", skippedCount+1, err)
	}
	for {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		} else if err != nil {
			return nil, err
		}
		if strings.TrimSpace(commentPattern.ReplaceAllString(strings.Join(record, ""), "")) == "" {
			continue
		}
		var row traderRow
		row.lineNumber, _ = reader.FieldPos(0)
		if extra := strings.Join(record[min(len(header), len(record)):], ""); strings.TrimSpace(extra) != "" {
			return nil, fmt.Errorf("line %d has %d columns, but the header has %d", row.lineNumber, len(record), len(header))
		}
		record = append(record, make([]string, len(header))...)
		// Without a header such a number is the rate, so it is as likely to be one as to be, say, an account.
		if len(header) == 2 && slices.Equal(columns, []int{0}) && numberPattern.MatchString(record[1]) {
			return nil, fmt.Errorf("line %d: %w", row.lineNumber, newAmbiguousRateError(header[1]))
		}
		for index, column := range columns {
			if field := strings.TrimSpace(commentPattern.ReplaceAllString(record[column], "")); field != "" || index == 0 {
				row.fields = append(row.fields, field)
			}
		}
		rows = append(rows, row)
	}
}

func parseTrader(fields []string, defaultRate uint32) (client.Trader, error) {
	trader := client.Trader{BidsPerSecond: defaultRate}
	if err := trader.Identity.UnmarshalText([]byte(fields[0])); err != nil && !identityPattern.MatchString(fields[0]) {
		return trader, fmt.Errorf("identity is %.40q, expected 64 hexadecimal digits", fields[0])
	} else if err != nil || len(fields) == 1 {
		return trader, err
	}
	if len(fields) == 2 && strings.EqualFold(fields[1], defaultRateName) {
		return client.Trader{Identity: trader.Identity}, nil
	}
	rate, err := strconv.ParseUint(zeroFractionPattern.ReplaceAllString(fields[1], ""), 10, 32)
	if err != nil || len(fields) > 2 {
		return trader, fmt.Errorf("rate %q is not one whole number without separators", strings.Join(fields[1:], " "))
	}
	if rate == 0 {
		return trader, errZeroRate
	}
	trader.BidsPerSecond = uint32(rate)
	return trader, nil
}

// formatTrader returns the line that parseTrader reads.
func formatTrader(trader client.Trader) string {
	if trader.BidsPerSecond == 0 {
		return fmt.Sprintf("%s %s", trader.Identity, defaultRateName)
	}
	return fmt.Sprintf("%s %d", trader.Identity, trader.BidsPerSecond)
}
