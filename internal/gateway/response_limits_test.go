package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// storeLargeBids stores count bids of the largest size in one round.
func (n *fixture) storeLargeBids(count int) network.Round {
	for offset := uint64(10); ; offset *= 2 {
		round := requireValue(n.client.FindRoundAfter(n.ctx, offset))(n.t)
		var submissions errgroup.Group
		for range count {
			sealed := requireValue(n.client.Seal(n.ctx, n.TraderKey, round, make([]byte, bid.MaxPayloadSize)))(n.t)
			submissions.Go(func() error {
				// A gateway on a busy machine sheds some of these bids. The round's cutoff ends the retries.
				for {
					if _, err := n.client.Submit(n.ctx, sealed); !errors.Is(err, client.ErrOverloaded) {
						return err
					}
				}
			})
		}
		if err := submissions.Wait(); !errors.Is(err, client.ErrTooLate) {
			require.NoError(n.t, err)
			return round
		}
	}
}

// newStallingClient returns a client whose streams accept 1 KiB that has not been read.
func newStallingClient(t *testing.T) *http.Client {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	transport := &http.Transport{Protocols: &protocols, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 10}}
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

func TestStalledReadersOfOneCredentialHoldBoundedResponses(t *testing.T) {
	const bidCount, maxHeldBytes = 128, 256 << 20
	n := startNetwork(t, time.Hour)
	member, round, stallingClient := n.gateways[0], n.storeLargeBids(bidCount), newStallingClient(t)
	token, _ := n.issueCredential("stalled", credential.ScopeReadBids)
	wait.Until(t, func() error { _, err := n.openRound(member, round, token); return err })
	// startCall returns once the response has begun, or after timeout.
	startCall := func(procedure, contentType string, body []byte, timeout time.Duration) (*http.Response, error) {
		ctx, cancel := context.WithCancel(n.ctx)
		t.Cleanup(cancel)
		defer time.AfterFunc(timeout, cancel).Stop()
		request := requireValue(http.NewRequestWithContext(ctx, http.MethodPost, member.URL+procedure, bytes.NewReader(body)))(t)
		request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {contentType}}
		return stallingClient.Do(request)
	}

	body := fmt.Appendf(nil, `{"round":%d,"count":%d}`, round, bidCount)
	for heldBytes := 0; ; heldBytes += bidCount * bid.MaxPayloadSize {
		require.Less(t, heldBytes, maxHeldBytes, "bytes of sealed bids")
		response, err := startCall(tuvalov1connect.OpeningServiceGetSealedBidsProcedure, "application/json", body, 2*time.Second)
		if err != nil {
			break // The call waits for room.
		}
		defer response.Body.Close()
	}
	service := tuvalov1connect.NewOpeningServiceClient(http.DefaultClient, member.URL)
	wait.Until(t, func() error {
		_, err := service.GetSealedBids(n.ctx,
			newTokenRequest(n.issueToken(n.ExchangeKey, time.Hour), &tuvalov1.GetSealedBidsRequest{Round: uint64(round), Count: bidCount}))
		return err
	})

	const chunkSize = 256 << 10
	for heldBytes := 0; ; heldBytes += chunkSize {
		require.Less(t, heldBytes, 2*maxHeldBytes, "bytes of streams")
		response, err := startCall(tuvalov1connect.ExchangeServiceOpenRoundProcedure, "application/connect+proto", encodeOpenRound(t, round), wait.Timeout)
		require.NoError(t, err)
		defer response.Body.Close()
		start := requireValue(io.ReadAll(io.LimitReader(response.Body, 512)))(t)
		if strings.Contains(string(start), connect.CodeResourceExhausted.String()) {
			break
		}
	}
	wait.Until(t, func() error { _, err := n.openRound(member, round, n.issueToken(n.ExchangeKey, time.Hour)); return err })
}

// encodeOpenRound returns the body of a streaming call.
func encodeOpenRound(t *testing.T, round network.Round) []byte {
	message := requireValue(proto.Marshal(&tuvalov1.OpenRoundRequest{Round: uint64(round)}))(t)
	return append([]byte{0, 0, 0, 0, byte(len(message))}, message...)
}
