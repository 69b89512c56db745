package client_test

import (
	"context"
	"net/http"
	"path"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// The first gateway alone answers until round 1 is open, so the replay then asks only that one about the later rounds.
func TestReplayLeavesAGatewayThatFails(t *testing.T) {
	t.Parallel()
	for name, serveFault := range map[string]func(http.ResponseWriter, *http.Request){
		"silent":  func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
		"failing": func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startMockNetwork(t, func(_ context.Context, m *mockNetwork, answer proto.Message) bool {
				if summary, isSummary := answer.(*tuvalov1.RoundSummary); isSummary {
					set := buildTree(nil).ComputeBidSet(network.Round(summary.GetRelease().GetRound()))
					votes := networktest.SignVotes(m.Registries, len(m.Registries), set.ComputeAnchorDigest(m.Chain.ID))
					summary.Anchor = convert.EncodeAnchor(&proof.Anchor{BidSet: set, Signatures: votes})
				}
				return false
			}, 0)
			m.bids = nil
			hasFailed := make(chan struct{})
			var faultCount atomic.Int32
			m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
				isWatch, isFirst := path.Base(request.URL.Path) == "WatchOpening", "http://"+request.Host == m.Genesis.Roster.Gateways[0].URL
				select {
				case <-hasFailed:
					if isWatch && isFirst {
						faultCount.Add(1)
						serveFault(writer, request)
						return true
					}
				default:
					if isWatch && !isFirst {
						select {
						case <-hasFailed:
						case <-request.Context().Done():
						}
					}
				}
				return false
			}))
			expected := network.Round(1)
			for opened, err := range m.exchange.OpenRounds(devnettest.NewContext(t), expected) {
				require.NoError(t, err)
				require.Equal(t, m.ComputeRelease(expected), opened.Release)
				require.NotNil(t, opened.Anchor)
				if expected++; expected == 2 {
					close(hasFailed)
				} else if expected > mockLastRound {
					break
				}
			}
			require.Positive(t, faultCount.Load())
		})
	}
}
