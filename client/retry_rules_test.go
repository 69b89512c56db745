package client

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
)

func parseRefusalReason(name string) tuvalov1.RefusalReason {
	return tuvalov1.RefusalReason(tuvalov1.RefusalReason_value["REFUSAL_REASON_"+strings.ToUpper(name)])
}

// writeScriptedAnswer ignores write errors, which the client sees as a failed request.
func writeScriptedAnswer(writer http.ResponseWriter, request *http.Request, answer string) {
	switch kind, value, _ := strings.Cut(answer, " "); kind {
	case "silence":
		<-request.Context().Done()
	case "slow":
		wakeup.Sleep(request.Context(), time.Second)
		writeScriptedAnswer(writer, request, value)
	case "http":
		status, _ := strconv.Atoi(value)
		http.Error(writer, "proxy", status)
	case "json":
		status, _ := strconv.Atoi(value)
		writer.Header().Set("Content-Type", "application/json")
		writer.WriteHeader(status)
		_, _ = writer.Write([]byte(`{"message":"denied"}`))
	case "refusal", "overloaded":
		verdict := &tuvalov1.Verdict{Outcome: &tuvalov1.Verdict_Refusal{Refusal: &tuvalov1.Refusal{Reason: parseRefusalReason(value)}}}
		if kind == "overloaded" {
			verdict.GetRefusal().Limit = tuvalov1.Limit_LIMIT_GATEWAY_LOAD
		}
		body, _ := proto.Marshal(&tuvalov1.SubmitBidsResponse{Verdicts: []*tuvalov1.Verdict{verdict}})
		writer.Header().Set("Content-Type", "application/proto")
		_, _ = writer.Write(body)
	default:
		writer.Header().Set(tuvalov1.NodeHeader, "true")
		code := connect.CodeUnavailable
		if kind == "nothing_stored" {
			writer.Header().Set(convert.NothingStoredHeader, "true")
		} else if err := code.UnmarshalText([]byte(value)); err != nil {
			panic(err)
		}
		_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(code, errors.New("scripted")))
	}
}

// The TypeScript SDK's tests read the same table.
func TestRetryRulesFollowTheSharedTable(t *testing.T) {
	var table struct {
		HedgeDelay         int64   `json:"hedge_delay_ms"`
		AttemptTimeout     int64   `json:"attempt_timeout_ms"`
		MaxActiveAttempts  int     `json:"max_active_attempts"`
		MaxOverdueAttempts int     `json:"max_overdue_attempts"`
		RefusalLifetime    int64   `json:"refusal_lifetime_ms"`
		MaxBackoffs        []int64 `json:"max_backoffs_ms"`
		Cases              []struct {
			Name, Outcome string
			Answers       []string
		}
	}
	data, err := os.ReadFile("../testdata/vectors/retry_rules.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &table))
	require.Equal(t, table.HedgeDelay, hedgeDelay.Milliseconds())
	require.Equal(t, table.AttemptTimeout, attemptTimeout.Milliseconds())
	require.Equal(t, table.MaxActiveAttempts, maxActiveAttempts)
	require.Equal(t, table.MaxOverdueAttempts, maxOverdueAttempts)
	require.Equal(t, table.RefusalLifetime, refusalLifetime.Milliseconds())
	var retry retryCounter
	for _, maximum := range table.MaxBackoffs {
		require.InDelta(t, 0.75*float64(maximum), retry.drawNextDelay().Milliseconds(), 0.25*float64(maximum))
	}

	for _, test := range table.Cases {
		t.Run(test.Name, func(t *testing.T) { requireScriptedOutcome(t, time.Second, test.Answers, test.Outcome) })
	}
}

// Repeating the bid instead would end only when an overloaded gateway happens to admit it, or with its round.
func TestOverloadedHedgeWaitsForTheFirstCopy(t *testing.T) {
	for name, test := range map[string]struct {
		answers []string
		outcome string
	}{
		"both are shed":       {[]string{"slow overloaded rate_limited", "overloaded rate_limited"}, "refusal rate_limited"},
		"the first decides":   {[]string{"slow refusal too_late", "overloaded rate_limited"}, "refusal too_late"},
		"the first is silent": {[]string{"silence", "overloaded rate_limited", "refusal too_late"}, "refusal too_late"},
	} {
		t.Run(name, func(t *testing.T) { requireScriptedOutcome(t, time.Second, test.answers, test.outcome) })
	}
}

func TestShortPeriodEndsTheWaitForASilentCopy(t *testing.T) {
	answers := []string{"slow refusal too_late", "overloaded rate_limited", "refusal too_late"}
	requireScriptedOutcome(t, 100*time.Millisecond, answers, "refusal too_late")
}

// requireScriptedOutcome submits one bid, whose requests must get exactly answers.
func requireScriptedOutcome(t *testing.T, period time.Duration, answers []string, outcome string) {
	genesis := networktest.New(t, networktest.Options{Period: period}).Genesis
	sealed, err := bid.Parse(append([]byte{1}, make([]byte, bid.MaxSealedSize-1)...))
	require.NoError(t, err)
	// A bid that has been sent before needs no status, which the scripted nodes do not serve.
	sealed = sealed.WithDueCheck(func() bool { return false })
	sealed.AddSentCopies(1)
	// The clock is virtual, so a busy machine causes no further hedge.
	synctest.Test(t, func(t *testing.T) {
		listener := &pipeListener{connections: make(chan net.Conn, 100), closed: make(chan struct{})}
		var requestCount atomic.Int64
		server := &http.Server{Protocols: new(http.Protocols)}
		server.Protocols.SetUnencryptedHTTP2(true)
		server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			answer := "silence"
			if strings.HasSuffix(request.URL.Path, "/SubmitBids") {
				answer = append(answers, "refusal malformed")[requestCount.Add(1)-1]
			}
			writeScriptedAnswer(writer, request, answer)
		})
		go server.Serve(listener) //nolint:errcheck // It ends with ErrServerClosed.
		defer server.Close()
		connection, err := New(genesis, Options{Dial: listener.dial})
		require.NoError(t, err)
		defer connection.Close()

		_, err = connection.Submit(t.Context(), sealed)
		if reason, isRefusal := strings.CutPrefix(outcome, "refusal "); isRefusal {
			require.ErrorIs(t, err, refusalReasons[parseRefusalReason(reason)])
		} else {
			require.IsType(t, &UnknownOutcomeError{}, err)
		}
		require.EqualValues(t, len(answers), requestCount.Load())
		synctest.Wait()
	})
}

// pipeListener is an in-memory listener, which synctest can wait on.
type pipeListener struct {
	connections chan net.Conn
	closed      chan struct{}
}

func (l *pipeListener) Close() error   { close(l.closed); return nil }
func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.connections:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) dial(context.Context, string, string) (net.Conn, error) {
	client, server := net.Pipe()
	l.connections <- server
	return client, nil
}
