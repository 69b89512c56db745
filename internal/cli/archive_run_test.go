package cli_test

import (
	"context"
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/client/archive"
	"github.com/tuvalo-exchange/tuvalo/internal/cli"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// singleRoundOpener yields one round. If stalls is set, it then blocks as in an outage of the gateways.
type singleRoundOpener struct {
	*client.Exchange
	stalls bool
}

func (o singleRoundOpener) OpenRounds(ctx context.Context, first network.Round) iter.Seq2[*client.OpenedRound, error] {
	return func(yield func(*client.OpenedRound, error) bool) {
		if yield(o.OpenRound(ctx, first)) && o.stalls {
			<-ctx.Done()
		}
	}
}

func TestUnfinishedArchiveFileIsStored(t *testing.T) {
	t.Parallel()
	cluster := startServiceCluster(t, 0).Cluster
	connection, exchange := devnettest.Connect(t, cluster)
	ctx := devnettest.NewContext(t)
	first, err := connection.FindRoundAfter(ctx, 1)
	require.NoError(t, err)
	createWriter := func(t *testing.T, options archive.WriterOptions) *archive.Writer {
		options.GetChain, options.GetCredential = connection.GetChain, func() client.Credential { return client.Credential{Key: cluster.ExchangeKey} }
		store, err := archive.OpenStore("file://" + t.TempDir())
		require.NoError(t, err)
		writer, err := archive.Create(ctx, store, first, options)
		require.NoError(t, err)
		return writer
	}

	t.Run("after a refusal of the lease", func(t *testing.T) {
		writer := createWriter(t, archive.WriterOptions{})
		require.NoError(t, writer.WriteRounds(ctx, connection, singleRoundOpener{Exchange: exchange}))
		leaseContext, endLease := context.WithCancelCause(ctx)
		endLease(client.ErrUnknownConsumer)
		require.Error(t, cli.WriteArchiveRounds(ctx, leaseContext, connection, exchange, writer))
		require.Equal(t, first+1, writer.GetNextRound())
	})

	t.Run("while no round opens", func(t *testing.T) {
		writeContext, cancel := context.WithCancel(ctx)
		defer cancel()
		writer := createWriter(t, archive.WriterOptions{FileDuration: 400 * time.Millisecond, OnStored: func(archive.File) { cancel() }})
		_ = writer.WriteRounds(writeContext, connection, singleRoundOpener{exchange, true}) // It may report the cancellation.
		require.Equal(t, first+1, writer.GetNextRound())
	})
}

// expiredAuctionOpener yields the rounds through last, and refuses every auction as the gateways refuse one that has expired.
type expiredAuctionOpener struct {
	*client.Exchange
	last network.Round
}

func (o expiredAuctionOpener) OpenRounds(ctx context.Context, first network.Round) iter.Seq2[*client.OpenedRound, error] {
	return func(yield func(*client.OpenedRound, error) bool) {
		for round := first; round <= o.last && yield(o.OpenRound(ctx, round)); round++ {
		}
	}
}

func (expiredAuctionOpener) OpenAuction(context.Context, string) (*client.OpenedAuction, error) {
	return nil, fmt.Errorf("open round: %w", client.ErrExpired)
}

func TestArchiveRecordsAnExpiredAuctionAsLostAndItsReadersShowEachGap(t *testing.T) {
	t.Parallel()
	c, ctx, location := startServiceCluster(t, 0), devnettest.NewContext(t), "file://"+t.TempDir()
	connection, exchange := devnettest.Connect(t, c.Cluster)
	require.NoError(t, exchange.PrepareAuctions(ctx))
	closingRound, err := connection.FindRoundAfter(ctx, 110)
	require.NoError(t, err)
	created, err := exchange.CreateAuction(ctx, "bridge", client.AuctionOptions{ClosingRound: closingRound})
	require.NoError(t, err)
	opening := created.OpeningRound
	store, err := archive.OpenStore(location)
	require.NoError(t, err)
	options := archive.WriterOptions{GetChain: connection.GetChain, GetCredential: func() client.Credential { return client.Credential{Key: c.ExchangeKey} }}
	writer, err := archive.Create(ctx, store, opening, options)
	require.NoError(t, err)
	require.NoError(t, writer.WriteRounds(ctx, connection, expiredAuctionOpener{exchange, opening + 1}))
	require.NoError(t, writer.Flush(ctx))

	query := fmt.Sprint("archive query --store ", location, " --trader ", network.GetIdentity(c.TraderKey))
	verify, export := "archive verify --store "+location, "archive export --auction bridge -o bridge.json --store "+location
	for _, line := range []string{query, verify, export} {
		c.requireFailure(line, `auction "bridge"`)
		c.requireFailure(line, "--accept-incomplete")
	}
	require.NoFileExists(t, c.Join("bridge.json"))
	gap := fmt.Sprintf(`{"reason":"lost_auction","first_round":%d,"last_round":%[1]d,"auction":"bridge"}`, opening)
	require.JSONEq(t, `{"gap":`+gap+"}", string(c.requireOutput(query+" --json --accept-incomplete")))
	require.Contains(t, string(c.requireOutput(query+" --csv --accept-incomplete")), ",gap,")
	require.Contains(t, string(c.requireOutput(verify+" --json --accept-incomplete")), `"gaps":[`+gap+"]")
	c.requireOutput(export + " --accept-incomplete")
	require.Contains(t, string(c.requireOutput("verify bridge.json")), "locked")

	c.requireOutput(fmt.Sprint(query, " --from ", opening+1))
	c.requireFailure(fmt.Sprint(query, " --from ", opening+1, " --to ", opening+3), fmt.Sprintf("the archive lacks rounds %d to %[1]d", opening+2))
	c.requireFailure(query+" --from 20300131", "the archive lacks rounds")
}
