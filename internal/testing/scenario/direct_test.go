package scenario

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// slowProofService returns one proof per request. Its delays are those of the next requests, and the last one repeats.
type slowProofService struct {
	tuvalov1connect.UnimplementedProofServiceHandler
	delays []time.Duration
}

func (s *slowProofService) GetProofs(ctx context.Context, request *connect.Request[tuvalov1.GetProofsRequest]) (*connect.Response[tuvalov1.GetProofsResponse], error) {
	delay := s.delays[0]
	if len(s.delays) > 1 {
		s.delays = s.delays[1:]
	}
	if !wakeup.Sleep(ctx, delay) {
		return nil, ctx.Err()
	}
	message := convert.EncodeProof(proof.Proof{Release: network.Release{Round: network.Round(request.Msg.GetFirstRound())}})
	return connect.NewResponse(&tuvalov1.GetProofsResponse{Proofs: []*tuvalov1.Proof{message}}), nil
}

func (s *slowProofService) RoundTrip(request *http.Request) (*http.Response, error) {
	response := httptest.NewRecorder()
	_, handler := tuvalov1connect.NewProofServiceHandler(s)
	handler.ServeHTTP(response, request)
	return response.Result(), nil
}

func TestProofCollectionRetriesAfterTheAttestationDeadline(t *testing.T) {
	for name, test := range map[string]struct {
		delays        []time.Duration
		expectedCount int
	}{
		"one request times out": {[]time.Duration{0, time.Hour, 0}, 3},
		"every request is slow": {[]time.Duration{8 * time.Second}, 3},
		"a proof is missing":    {[]time.Duration{0, time.Hour}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), settleTimeout)
				defer cancel()
				r := &recorder{http: &http.Client{Transport: &slowProofService{delays: test.delays}}}
				gateway := network.Member{Name: "gateway0", URL: "http://localhost"}
				proofs, err := r.collectProofs(ctx, gateway, 1, 3, checker.Now().Add(-time.Second), func(checker.Proof) bool { return false })
				require.Len(t, proofs, test.expectedCount)
				if test.expectedCount == 3 {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, "gateway0 has no proof of round 2")
				}
			})
		})
	}
}
