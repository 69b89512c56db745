package cli

import (
	"bufio"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/client/evidence"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/outputfile"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	jsonFlag         = "json"
	progressInterval = time.Second
)

func isJSON(command *cobra.Command) bool {
	enabled, _ := command.Flags().GetBool(jsonFlag) // False where the flag is not defined.
	return enabled
}

// printResult writes value as one line of JSON under --json, and the formatted text otherwise.
func printResult(command *cobra.Command, value any, format string, values ...any) error {
	if isJSON(command) {
		return json.NewEncoder(command.OutOrStdout()).Encode(value)
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), removeControls(fmt.Sprintf(format, values...)))
	return err
}

// printNote writes one line to standard error.
func printNote(command *cobra.Command, format string, values ...any) {
	command.PrintErrln(removeControls(fmt.Sprintf(format, values...)))
}

// removeControls keeps text from remote nodes from controlling the terminal.
func removeControls(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsControl(character) && character != '\n' && character != '\t' {
			return unicode.ReplacementChar
		}
		return character
	}, text)
}

// payloadBytes is hexadecimal in JSON and a quoted string in text.
type payloadBytes []byte

func (p payloadBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, p), nil }
func (p payloadBytes) String() string               { return strconv.Quote(string(p)) }

func formatTime(instant time.Time) string {
	return instant.UTC().Format("2006-01-02T15:04:05.000Z07:00")
}

// describeRound adds the time that is left, by the local clock.
func describeRound(round network.Round, triggerTime time.Time) string {
	return fmt.Sprintf("round %d, due at %s (in %s)", round, formatTime(triggerTime), max(time.Until(triggerTime), 0).Round(time.Second))
}

// newProgressReporter returns a function that prints at most one note per progressInterval.
func newProgressReporter(command *cobra.Command, verb string) func(done, total uint64) {
	last := time.Now()
	return func(done, total uint64) {
		if time.Since(last) >= progressInterval {
			last = time.Now()
			printNote(command, "%s %d of %d rounds", verb, done, max(total, done))
		}
	}
}

// publicPermissions is the mode of a file without a secret.
const publicPermissions fs.FileMode = 0o644

// writeOutput gives write the standard output or, if path is set, a file. decide says whether that may replace an existing one.
func writeOutput(command *cobra.Command, path string, write func(io.Writer) error, decide outputfile.DecideFunc) error {
	if path == "" {
		return write(command.OutOrStdout())
	}
	return explainConflict(outputfile.Save(command.Context(), path, publicPermissions, write, decide))
}

// writeEvidence is writeOutput for a round export or a proof file.
func (s *session) writeEvidence(path string, permissions fs.FileMode, write func(io.Writer) error) error {
	if path == "" {
		return write(s.command.OutOrStdout())
	}
	return explainConflict(evidence.SaveFile(s.ctx, s.client.GetChain(), path, permissions, write))
}

func explainConflict(err error) error {
	if errors.Is(err, outputfile.ErrConflict) {
		return fmt.Errorf("%w; remove it or choose another --output", err)
	}
	return err
}

// writeIndented returns a function for writeOutput that writes value as indented JSON.
func writeIndented(value any) func(io.Writer) error {
	return func(output io.Writer) error {
		encoder := json.NewEncoder(output)
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	}
}

// writeBytes returns a function for writeOutput that writes data.
func writeBytes(data []byte) func(io.Writer) error {
	return func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	}
}

// bufferOutput buffers the command's standard output. The caller flushes it.
func bufferOutput(command *cobra.Command) *bufio.Writer {
	buffer := bufio.NewWriterSize(command.OutOrStdout(), outputBufferSize)
	command.SetOut(buffer)
	return buffer
}

// newCancellableReader returns a reader of input that fails once ctx ends. The
// underlying read of a terminal or pipe cannot be interrupted, and ends with the process.
func newCancellableReader(ctx context.Context, input io.Reader) io.Reader {
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(context.Cause(ctx)) })
	go func() {
		_, err := io.Copy(writer, input)
		writer.CloseWithError(err)
	}()
	return reader
}

// openInput opens path, or the standard input for "-".
func openInput(command *cobra.Command, path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(command.InOrStdin()), nil
	}
	return os.Open(path)
}

// readInput returns the contents of openInput and refuses more than limit bytes.
func readInput(command *cobra.Command, path string, limit int) ([]byte, error) {
	input, err := openInput(command, path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	data, err := io.ReadAll(newCancellableReader(command.Context(), io.LimitReader(input, int64(limit)+1)))
	if len(data) > limit {
		err = fmt.Errorf("oversized input: expected at most %d bytes", limit)
	}
	return data, err
}
