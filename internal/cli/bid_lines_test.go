package cli

import (
	"encoding/hex"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
)

const validBidLine = `{"round": "+5", "payload": "3A2b"}`

func collectBidLines(t *testing.T, text string) (lines []bidLine) {
	require.NoError(t, readBidLines(strings.NewReader(text), false, func(line bidLine) error {
		lines = append(lines, line)
		return nil
	}))
	return lines
}

func TestBidLinesAreReadAsPeopleSaveThem(t *testing.T) {
	largest := make([]byte, bid.MaxPayloadSize)
	text := byteOrderMark + validBidLine + "\r\n \r\n\n" + `{"payload":"","round":17}` + "\n" +
		`{"round":"18","payload":"` + hex.EncodeToString(largest) + `"}`
	require.Equal(t, []bidLine{
		{number: 1, round: roundSelector{number: 5, relative: true}, payload: []byte(":+")},
		{number: 2, err: errBlankLine},
		{number: 3, err: errBlankLine},
		{number: 4, round: roundSelector{number: 17}, payload: []byte{}},
		{number: 5, round: roundSelector{number: 18}, payload: largest},
	}, collectBidLines(t, text))
	require.Len(t, collectBidLines(t, text+"\n"), 5)
}

func TestBadBidLineNamesItsCauseAndSparesTheNextLine(t *testing.T) {
	for text, expected := range map[string]string{
		`{"round": +5, "payload": ""}`:              "invalid character '+'",
		`{"round": 5.5, "payload": ""}`:             `round "5.5" is not N`,
		`{"round": null, "payload": ""}`:            `round "null" is not N`,
		`{"round": "latest", "payload": ""}`:        "already released",
		`{"round": 5, "payload": "buy"}`:            "not hexadecimal",
		`{"round": 5, "payload": null}`:             "a field is missing",
		`{"round": 5, "payload": "", "price": 1}`:   `unknown field "price"`,
		`{"round": 5, "Round": 900, "payload": ""}`: `field "Round" is repeated`,
		validBidLine + validBidLine:                 "unexpected data",
		strings.Repeat("0", 3*maxBidLineSize):       "longer than 65536 bytes",
	} {
		lines := collectBidLines(t, text+"\n"+validBidLine)
		require.Len(t, lines, 2)
		require.ErrorContains(t, lines[0].err, expected)
		require.NoError(t, lines[1].err)
	}
}

func FuzzReadBidLines(f *testing.F) {
	f.Add(validBidLine + "\r\n\n" + `{"round":"2030-01-31T14:00:00Z","payload":""}` + "\n{")
	f.Fuzz(func(t *testing.T, text string) {
		texts := strings.Split(text+"\n"+validBidLine, "\n")
		lines := collectBidLines(t, strings.Join(texts, "\n"))
		last := lines[len(lines)-1]
		require.Equal(t, bidLine{number: len(texts), round: roundSelector{number: 5, relative: true}, payload: []byte(":+")}, last)
		for _, line := range lines {
			if line.err == nil {
				var fields struct{ Payload string }
				source := texts[line.number-1]
				require.NoError(t, json.NewDecoder(strings.NewReader(source[strings.Index(source, "{"):])).Decode(&fields))
				require.Equal(t, strings.ToLower(fields.Payload), hex.EncodeToString(line.payload))
			}
		}
	})
}
