package gateway_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	benchmarkBidCount = 5000
	linkBurstBytes    = 256 << 10
)

// limitedConn reads at the rate of a link.
type limitedConn struct {
	net.Conn
	limiter *rate.Limiter
}

func (c limitedConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(len(buffer), linkBurstBytes)])
	time.Sleep(c.limiter.ReserveN(time.Now(), count).Delay())
	return count, err
}

func newLimitedClient(url string, bytesPerSecond rate.Limit) tuvalov1connect.ExchangeServiceClient {
	dial := func(ctx context.Context, kind, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, kind, address)
		return limitedConn{conn, rate.NewLimiter(bytesPerSecond, linkBurstBytes)}, err
	}
	return tuvalov1connect.NewExchangeServiceClient(&http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}, url)
}

func newExchangeRequest[T any](message *T, token string) *connect.Request[T] {
	request := connect.NewRequest(message)
	request.Header().Set("Authorization", "Bearer "+token)
	return request
}

type receiveFunc func(n *fixture, exchange tuvalov1connect.ExchangeServiceClient, round network.Round, token string) (payloadCount int)

func receivePlaintexts(n *fixture, exchange tuvalov1connect.ExchangeServiceClient, round network.Round, token string) (payloadCount int) {
	stream := requireValue(exchange.OpenRound(n.ctx, newExchangeRequest(&tuvalov1.OpenRoundRequest{Round: uint64(round)}, token)))(n.t)
	defer stream.Close()
	for stream.Receive() {
		payloadCount += len(stream.Msg().GetBids())
	}
	return payloadCount
}

func receiveKeys(n *fixture, exchange tuvalov1connect.ExchangeServiceClient, round network.Round, token string) (payloadCount int) {
	stream := requireValue(exchange.StreamBidKeys(n.ctx, newExchangeRequest(&tuvalov1.StreamBidKeysRequest{Round: uint64(round)}, token)))(n.t)
	defer stream.Close()
	var bids []*bid.Sealed
	for stream.Receive() {
		for _, data := range stream.Msg().GetSealedBids() {
			bids = append(bids, requireValue(bid.Parse(data))(n.t))
		}
		for key := range slices.Chunk(stream.Msg().GetKeys(), len(bid.Key{})) {
			requireValue(bids[payloadCount].Decrypt(bid.Key(key)))(n.t)
			payloadCount++
		}
	}
	return payloadCount
}

// BenchmarkDelivery reports the time from the trigger to the last payload of a round,
// from one gateway over a link of 1 Gbit/s. Run it with -benchtime 1x.
func BenchmarkDelivery(b *testing.B) {
	for _, payloadSize := range []int{64, bid.MaxPayloadSize} {
		for name, receive := range map[string]receiveFunc{"plaintexts": receivePlaintexts, "keys": receiveKeys} {
			b.Run(fmt.Sprintf("%s/%dB", name, payloadSize), func(b *testing.B) {
				n := startNetwork(b, 0)
				member, token := n.gateways[0], requireValue(n.exchange.IssueToken(time.Hour))(b)
				var total time.Duration
				for b.Loop() {
					round := requireValue(n.client.FindRoundAt(time.Now().Add(3 * time.Second)))(b)
					var submissions errgroup.Group
					submissions.SetLimit(16 * runtime.GOMAXPROCS(0))
					for range benchmarkBidCount {
						submissions.Go(func() error {
							sealed, err := devnettest.SealFresh(n.ctx, n.client, n.TraderKey, round, make([]byte, payloadSize))
							if err == nil {
								_, err = n.client.Submit(n.ctx, sealed)
							}
							return err
						})
					}
					requireValue(0, submissions.Wait())(b)
					if count := receive(n, newLimitedClient(member.URL, 1e9/8), round, token); count != benchmarkBidCount {
						b.Fatalf("got %d payloads, expected %d", count, benchmarkBidCount)
					}
					total += time.Since(n.Genesis.GetTriggerTime(round))
				}
				b.ReportMetric(total.Seconds()*1000/float64(b.N), "open-ms")
			})
		}
	}
}
