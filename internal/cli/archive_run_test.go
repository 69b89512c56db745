package cli_test

import (
	"context"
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
