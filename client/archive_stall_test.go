package client_test

import (
	"context"
	"iter"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/client/archive"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/proxyerror"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// unreleasedKeyOpener opens two rounds. The key of every auction is neither released nor lost.
type unreleasedKeyOpener struct {
	exchange *client.Exchange
	// onStall is called when OpenAuction starts to wait without a deadline.
	onStall func()
}

func (o unreleasedKeyOpener) OpenRounds(ctx context.Context, first network.Round) iter.Seq2[*client.OpenedRound, error] {
	return func(yield func(*client.OpenedRound, error) bool) {
		_ = yield(o.exchange.OpenRound(ctx, first)) && yield(o.exchange.OpenRound(ctx, first+1))
	}
}

// OpenAuction lets any deadline pass at once.
func (o unreleasedKeyOpener) OpenAuction(ctx context.Context, _ string) (*client.OpenedAuction, error) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return nil, context.DeadlineExceeded
	}
	o.onStall()
	<-ctx.Done()
	return nil, ctx.Err()
}

// scheduleAllRounds makes the nodes serve the assignments after mockLastRound.
func (m *mockNetwork) scheduleAllRounds() {
	const procedure = tuvalov1connect.ScheduleServiceGetAssignmentProcedure
	handler := proxyerror.MarkResponses(connect.NewUnaryHandler(procedure,
		func(_ context.Context, request *connect.Request[tuvalov1.GetAssignmentRequest]) (*connect.Response[tuvalov1.GetAssignmentResponse], error) {
			return connect.NewResponse(encodeEntry(m.GetEntry(network.Round(request.Msg.GetRound())))), nil
		}))
	next := *m.proxy.Load()
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path != procedure {
			return next(writer, request)
		}
		handler.ServeHTTP(writer, request)
		return true
	}))
}

func TestArchiveContinuesPastALockedAuctionWithoutAKey(t *testing.T) {
	t.Parallel()
	const openingRound network.Round = 1100
	m := startMockAuctions(t)
	m.bids = nil
	m.updateLog(func() { m.log.CommitLocks(openingRound) })
	m.scheduleAllRounds()
	credential := check(client.IssueCredential(m.Genesis, m.ExchangeKey, "archiver", time.Hour, client.ScopeReadBids, client.ScopeWriteArchive))
	options := archive.WriterOptions{GetCredential: func() client.Credential { return credential }, GetChain: m.client.GetChain}
	countArchivedRounds := func(first network.Round) int {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		defer context.AfterFunc(devnettest.NewContext(t), cancel)() // ctx itself must have no deadline.
		writer := check(archive.Create(ctx, check(archive.OpenStore("file://"+t.TempDir())), first, options))
		err := writer.WriteRounds(ctx, m.client, unreleasedKeyOpener{m.exchange, func() { time.AfterFunc(time.Second, cancel) }})
		if ctx.Err() == nil {
			require.NoError(t, err)
		}
		require.NoError(t, writer.Flush(t.Context()))
		return int(writer.GetNextRound() - first)
	}
	require.Equal(t, 2, countArchivedRounds(openingRound+1), "an archive that starts after the auctions")
	roundCount := countArchivedRounds(openingRound)
	knownbug.ExpectFailure(t, "a locked auction whose key is neither released nor lost holds up the archive", func(t require.TestingT) {
		require.Equal(t, 2, roundCount)
	})
}
