package client

import (
	"context"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// EarlyRound is an opened round without the keypers' signature on its key, so Release.Signature is zero.
//
// Nothing in it can change with that signature. A round has one valid key, which has been verified against the
// epoch's public key, and the signed root, its incomplete mark and the anchor have been verified as for any round.
type EarlyRound struct {
	OpenedRound

	client *Client
	// release may be read once watchEnded is closed. It is nil if no gateway has sent it by then.
	release    *network.Release
	watchEnded chan struct{}
}

// WaitRelease waits for the signature and returns the round's verified release.
// It may be called from any goroutine, also after the sequence has ended.
func (r *EarlyRound) WaitRelease(ctx context.Context) (network.Release, error) {
	select {
	case <-r.watchEnded:
	case <-ctx.Done():
		return network.Release{}, fmt.Errorf("wait for the release of round %d: %w", r.Release.Round, context.Cause(ctx))
	}
	if r.release != nil {
		return *r.release, nil
	}
	return r.client.GetRelease(ctx, r.Release.Round)
}

// addRelease waits for the signature and returns the round with it.
func (r *EarlyRound) addRelease(ctx context.Context) (*OpenedRound, error) {
	release, err := r.WaitRelease(ctx)
	if err != nil {
		return nil, err
	}
	r.Release = release
	return &r.OpenedRound, nil
}
