package client_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
)

func answerJSON(status int, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		writer.WriteHeader(status)
		_, _ = writer.Write([]byte(body))
	}
}

func answerCode(code connect.Code) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(tuvalov1.NodeHeader, "true")
		_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(code, errors.New("denied")))
	}
}

// interceptRequests gives each of answers to one node, in the order in which the nodes are first asked for method.
func (m *mockNetwork) interceptRequests(method string, answers ...http.HandlerFunc) {
	var mutex sync.Mutex
	var hosts []string
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		if !strings.HasSuffix(request.URL.Path, "/"+method) {
			return false
		}
		mutex.Lock()
		if !slices.Contains(hosts, request.Host) {
			hosts = append(hosts, request.Host)
		}
		index := slices.Index(hosts, request.Host)
		mutex.Unlock()
		if index < len(answers) {
			answers[index](writer, request)
		}
		return index < len(answers)
	}))
}

func (m *mockNetwork) checkInclusion(ctx context.Context) error {
	_, _, err := m.client.CheckInclusion(ctx, 2, m.bids[0].opened.Hash)
	return err
}

func TestOneGatewaysErrorCausesAFailover(t *testing.T) {
	for name, answer := range map[string]http.HandlerFunc{
		"JSON 401":            answerJSON(http.StatusUnauthorized, `{"message":"denied"}`),
		"JSON 403":            answerJSON(http.StatusForbidden, `{"message":"denied"}`),
		"JSON 404":            answerJSON(http.StatusNotFound, `{}`),
		"JSON 200":            answerJSON(http.StatusOK, `{}`),
		"redirect":            http.RedirectHandler("/login", http.StatusFound).ServeHTTP,
		"unauthenticated":     answerCode(connect.CodeUnauthenticated),
		"invalid_argument":    answerCode(connect.CodeInvalidArgument),
		"failed_precondition": answerCode(connect.CodeFailedPrecondition),
	} {
		t.Run(name, func(t *testing.T) {
			m, ctx := startMockNetwork(t, nil, 0), devnettest.NewContext(t)
			m.interceptRequests("SubmitBids", answer)
			_, err := m.client.Submit(ctx, m.bids[0].sealed)
			require.NoError(t, err)
			m.interceptRequests("GetInclusion", answer)
			require.NoError(t, m.checkInclusion(ctx))
			for _, method := range []string{"WatchOpening", "GetSealedBids"} {
				m.interceptRequests(method, answer)
				require.NoError(t, checkOpen(ctx, m), method)
			}
		})
	}
}

func TestOnlyAMajoritysCodeDecidesACall(t *testing.T) {
	m, ctx := startMockNetwork(t, nil, 0), devnettest.NewContext(t)
	expired, denied := answerCode(connect.CodeFailedPrecondition), answerCode(connect.CodePermissionDenied)
	m.interceptRequests("GetInclusion", expired, denied, expired)
	if err := m.checkInclusion(ctx); !errors.Is(err, client.ErrExpired) {
		t.Errorf("two of three gateways report expiry, but the error is %v", err)
	}

	beyond := answerCode(connect.CodeOutOfRange)
	m.interceptRequests("GetAssignment", beyond, beyond, answerCode(connect.CodeNotFound))
	_, err := m.client.GetScheduleEntry(ctx, mockLastRound)
	require.NoError(t, err)

	shortContext, cancel := context.WithCancel(ctx)
	defer cancel()
	m.interceptRequests("GetInclusion", expired, func(http.ResponseWriter, *http.Request) { cancel(); panic(http.ErrAbortHandler) })
	if err := m.checkInclusion(shortContext); !errors.Is(err, context.Canceled) || errors.Is(err, client.ErrExpired) {
		t.Errorf("one gateway reports expiry before the call is cancelled, and the error is %v", err)
	}
}
