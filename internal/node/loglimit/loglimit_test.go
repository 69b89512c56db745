package loglimit_test

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/loglimit"
)

func TestEachStatementHasItsOwnLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		log := loglimit.AddLimit(slog.New(slog.NewTextHandler(&output, &slog.HandlerOptions{Level: slog.LevelDebug}))).With("role", "gateway")
		for range 2 {
			for index := range 1000 {
				log.With("client", index).Warn("flood")
				log.Debug("detail")
				loglimit.RemoveLimit(log).Warn("act")
			}
			log.Warn("rare")
			time.Sleep(time.Second)
		}
		for text, expected := range map[string]int{
			"msg=flood": 101, "suppressed_count=900\n": 1, "msg=rare": 2, "msg=detail": 2000, "msg=act role=gateway": 2000,
		} {
			require.Equal(t, expected, strings.Count(output.String(), text), text)
		}
	})
}

func TestClientErrorsAreTruncatedAndHideNoPanic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		errorLog := loglimit.NewHTTPErrorLog(loglimit.AddLimit(slog.New(slog.NewTextHandler(&output, nil))))
		for range 200 {
			errorLog.Print("http: TLS handshake error from 192.0.2.1:1: ", strings.Repeat("x", 10_000))
		}
		errorLog.Print("http2: panic serving 192.0.2.1:1")
		require.Less(t, output.Len(), 100*600)
		require.Contains(t, output.String(), "panic serving")
	})
}
