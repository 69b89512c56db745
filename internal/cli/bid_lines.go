package cli

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxBidLineSize is twice the largest payload in hexadecimal.
const maxBidLineSize = 4 * bid.MaxPayloadSize

var (
	errBadLine   = errors.New("bad line")
	errBlankLine = fmt.Errorf("%w: it is blank", errBadLine)
)

// bidLine is one input line of "bid stream".
type bidLine struct {
	number   int
	clientID string
	round    roundSelector
	payload  []byte
	// err wraps errBadLine. Only number and clientID are set with it.
	err error
}

func markBadLine(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errBadLine, err)
}

// readBidLines calls handle for each line of input. A bad line does not affect the next one.
func readBidLines(input io.Reader, isForAuction bool, handle func(bidLine) error) error {
	reader := bufio.NewReaderSize(input, maxBidLineSize)
	for number, isLast := 1, false; !isLast; number++ {
		line := bidLine{number: number}
		text, err := reader.ReadSlice('\n')
		for errors.Is(err, bufio.ErrBufferFull) {
			line.err = fmt.Errorf("%w: longer than %d bytes; a payload has at most %d", errBadLine, maxBidLineSize, bid.MaxPayloadSize)
			_, err = reader.ReadSlice('\n')
		}
		if isLast = errors.Is(err, io.EOF); err != nil && !isLast {
			return fmt.Errorf("read line %d: %w", number, err)
		}
		switch text = bytes.TrimSpace(bytes.TrimPrefix(text, []byte(byteOrderMark))); {
		case line.err != nil:
		case len(text) == 0 && isLast:
			return nil // No line follows the last newline.
		case len(text) == 0:
			line.err = errBlankLine
		default:
			line.clientID, line.round, line.payload, err = parseBidLine(text, isForAuction)
			line.err = markBadLine(err)
		}
		if err := handle(line); err != nil {
			return err
		}
	}
	return nil
}

// parseBidLine returns a valid clientID also with an error in another field.
func parseBidLine(text []byte, isForAuction bool) (clientID string, round roundSelector, payload []byte, err error) {
	var fields struct {
		ClientID *string         `json:"client_id"`
		Round    json.RawMessage `json:"round"`
		Payload  *string         `json:"payload"`
	}
	expected := `expected {"round": 17, "+5" or "next", "payload": "HEX"}, and optionally "client_id": "TEXT"`
	if isForAuction {
		expected = `expected {"payload": "HEX"}, and optionally "client_id": "TEXT"`
	}
	if err := network.DecodeJSON(text, &fields); err != nil {
		return "", roundSelector{}, nil, fmt.Errorf("%s: %w", expected, err)
	}
	if fields.ClientID != nil {
		// The decoder turns all invalid UTF-8 into one character, which would make different IDs equal.
		if clientID = *fields.ClientID; clientID == "" || strings.ContainsRune(clientID, utf8.RuneError) {
			return "", roundSelector{}, nil, errors.New("client_id is empty or not valid UTF-8")
		}
	}
	if isForAuction && fields.Round != nil {
		return clientID, roundSelector{}, nil, errors.New(expected + ": --auction selects the round")
	} else if isForAuction {
		fields.Round = json.RawMessage("0") // That is the zero selector.
	}
	if fields.Round == nil || fields.Payload == nil {
		return clientID, roundSelector{}, nil, errors.New(expected + ": a field is missing")
	}
	var roundText string
	if fields.Round[0] != '"' || json.Unmarshal(fields.Round, &roundText) != nil {
		roundText = string(fields.Round)
	}
	if round, err = parseRoundSelector(roundText); err != nil {
		return clientID, roundSelector{}, nil, err
	} else if round.latest {
		return clientID, roundSelector{}, nil, errors.New(`round "latest" is already released`)
	}
	if payload, err = hex.DecodeString(*fields.Payload); err != nil {
		return clientID, roundSelector{}, nil, fmt.Errorf("payload is not hexadecimal: %w", err)
	}
	return clientID, round, payload, nil
}
