package loglimit

import (
	"fmt"
	"log"
	"log/slog"
	"regexp"
	"strings"
)

// abandonedHandshake matches a client that has only connected, such as a load balancer's TCP health check.
var abandonedHandshake = regexp.MustCompile(`^http: TLS handshake error.*: (EOF|connection reset by peer|i/o timeout|use of closed network connection)$`)

// NewHTTPErrorLog returns an ErrorLog for an http.Server that writes to target.
func NewHTTPErrorLog(target *slog.Logger) *log.Logger { return log.New(httpErrorWriter{target}, "", 0) }

type httpErrorWriter struct{ log *slog.Logger }

// Write truncates line, which can quote a client's input. A panic has its own statement, so clients' errors cannot hide it.
// net/http tells the cases apart only by their text.
func (w httpErrorWriter) Write(line []byte) (int, error) {
	switch text := strings.TrimSpace(string(line)); {
	case abandonedHandshake.MatchString(text):
		w.log.Debug(text)
	case strings.HasPrefix(text, "http: panic"), strings.HasPrefix(text, "http2: panic"):
		w.log.Error(fmt.Sprintf("%.8192s", text))
	default:
		w.log.Warn(fmt.Sprintf("%.512s", text))
	}
	return len(line), nil
}
