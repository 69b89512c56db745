package proof

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/jsonfields"
)

// jsonStream reads JSON values of bounded size, and refuses unknown and repeated fields.
type jsonStream struct {
	input        io.LimitedReader
	decoder      *json.Decoder
	maxValueSize int64
	// copied has what the decoder has read from copiedOffset on. Decoding a value twice would slow a proof file by a quarter.
	copied       bytes.Buffer
	copiedOffset int64
	// rereadBytes precede input after skipLine.
	rereadBytes *bytes.Buffer
}

func newJSONStream(input io.Reader, maxValueSize int64) *jsonStream {
	const byteOrderMark = "\ufeff"
	buffered := bufio.NewReader(input)
	if prefix, _ := buffered.Peek(len(byteOrderMark)); string(prefix) == byteOrderMark {
		_, _ = buffered.Discard(len(prefix)) // The bytes are buffered.
	}
	s := &jsonStream{input: io.LimitedReader{R: buffered, N: maxValueSize}, maxValueSize: maxValueSize}
	s.rereadBytes = new(bytes.Buffer)
	s.startDecoder()
	return s
}

func (s *jsonStream) startDecoder() {
	s.decoder = json.NewDecoder(io.TeeReader(io.MultiReader(s.rereadBytes, &s.input), &s.copied))
	s.decoder.DisallowUnknownFields()
}

// wrapSyntaxError adds the offset and the cause to an error of the JSON decoder.
func (s *jsonStream) wrapSyntaxError(err error) error {
	switch {
	case err == nil:
		return nil
	case s.input.N <= 0:
		err = fmt.Errorf("value exceeds %d bytes", s.maxValueSize)
	case errors.Is(err, io.EOF):
		err = io.ErrUnexpectedEOF
	}
	return fmt.Errorf("parse UTF-8 JSON at offset %d: %w", s.decoder.InputOffset(), err)
}

func (s *jsonStream) readValue(value any) error {
	s.input.N = s.maxValueSize
	s.takeConsumedBytes()
	if err := s.decoder.Decode(value); err != nil {
		return s.wrapSyntaxError(err)
	}
	if err := jsonfields.CheckNames(bytes.TrimLeft(s.takeConsumedBytes(), " \t\r\n,:")); err != nil {
		return fmt.Errorf("value before offset %d: %w", s.decoder.InputOffset(), err)
	}
	return nil
}

// skipLine continues after a syntax error at the second line of the failed value, and reports whether there is one.
func (s *jsonStream) skipLine() bool {
	_, remaining, found := bytes.Cut(bytes.TrimLeft(s.copied.Bytes(), " \t\r\n"), []byte("\n"))
	if !found {
		return false
	}
	// copied starts at the failed value, and ends with what the decoder has read ahead.
	s.rereadBytes = bytes.NewBuffer(slices.Concat(remaining, s.rereadBytes.Bytes()))
	s.copied.Reset()
	s.copiedOffset = 0
	s.startDecoder()
	return true
}

// takeConsumedBytes returns what the decoder has consumed since the last call.
func (s *jsonStream) takeConsumedBytes() []byte {
	size := s.decoder.InputOffset() - s.copiedOffset
	s.copiedOffset += size
	return s.copied.Next(int(size))
}

func (s *jsonStream) readDelimiter(expected json.Delim) error {
	token, err := s.decoder.Token()
	if err == nil && token != expected {
		err = fmt.Errorf("expected %q", expected)
	}
	return s.wrapSyntaxError(err)
}

// isAtEnd reports whether only white space follows the last top-level value. After an error, the next read reports it.
func (s *jsonStream) isAtEnd() bool {
	if s.decoder.More() {
		return false
	}
	_, err := s.decoder.Token()
	return errors.Is(err, io.EOF) && s.input.N > 0
}
