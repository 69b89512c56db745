package devnettest

import (
	"context"
	"crypto/ed25519"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// SealFresh is Client.Seal without the reuse of encapsulations, so that a benchmark pays one pairing for each bid.
func SealFresh(
	ctx context.Context, connection *client.Client, trader ed25519.PrivateKey, round network.Round, payload []byte,
) (*bid.Sealed, error) {
	prepared, err := connection.Prepare(ctx, trader, round)
	if err != nil {
		return nil, err
	}
	return prepared.Seal(bid.NewID(), payload)
}
