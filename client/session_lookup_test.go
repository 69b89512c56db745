package client_test

import (
	"net/http"
	"net/url"
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/proxyerror"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A gateway that was replaced during the upgrade can still run, although its market has data format 6.
func TestOnlyAMajorityWithoutTheSessionLookupMeansThatTheMarketLacksIt(t *testing.T) {
	t.Parallel()
	for earlierCount, expectedNumber := range map[int]uint64{1: 7, 3: 0} {
		// Each client starts at a random gateway.
		for range 16 {
			m := startMockNetwork(t, nil, 0)
			m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
				if path.Base(request.URL.Path) != "LookupSession" {
					return false
				}
				if slices.ContainsFunc(m.Genesis.Roster.Gateways[:earlierCount], func(gateway network.Member) bool {
					return check(url.Parse(gateway.URL)).Host == request.Host
				}) {
					proxyerror.MarkResponses(http.NotFoundHandler()).ServeHTTP(writer, request)
				} else {
					writer.Header().Set("Content-Type", "application/proto")
					_, _ = writer.Write(check(proto.Marshal(&tuvalov1.LookupSessionResponse{LastNumber: 7})))
				}
				return true
			}))
			progress, err := m.client.NewSequence(1<<63).FetchProgress(devnettest.NewContext(t), m.trader)
			require.NoError(t, err)
			require.Equal(t, expectedNumber, progress.LastNumber)
		}
	}
}
