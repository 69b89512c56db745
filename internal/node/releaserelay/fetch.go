// Package releaserelay carries releases through the registry to a gateway that reaches none of their holders.
//
// A released round must open while the registry and the gateways are connected, but shares and range sync need a link
// between keypers and gateways. So a gateway whose next release is overdue asks the registry nodes for it, and each asks
// a few of its own peers: keypers, and the gateways of all markets. The registry stores nothing. Both verify what they
// receive, so that a fast liar cannot displace an honest answer. See journal/bugs/keypers-cut-off-from-the-gateways.md.
package releaserelay

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/releaseseries"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release/rangesync"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// BatchSize is the number of rounds that each request asks for.
	BatchSize = rangesync.MaxRequestRounds
	// registryHedgeDelay lets a gateway pass the two registry nodes that may be silent within half of fetchTimeout.
	registryHedgeDelay = 200 * time.Millisecond
	// fetchTimeout leaves time for a second attempt within the 3 s of an opening.
	fetchTimeout = 1200 * time.Millisecond
)

// ErrInvalid marks releases that fail verification.
var ErrInvalid = errors.New("invalid releases")

// Mesh is a transport.Mesh, or its substitute in a test.
type Mesh interface {
	transport.Caller
	IsConnected(network.Identity) bool
}

// Peers is a registrysync.Follower, or its substitute in a test.
type Peers interface {
	ListPeers(...network.Role) []network.Identity
}

// Fetcher obtains verified releases from a node's peers.
type Fetcher struct {
	Mesh   Mesh
	Peers  Peers
	Series *releaseseries.Series
}

// FetchFromRegistry returns up to BatchSize consecutive releases from first, or none.
func (f Fetcher) FetchFromRegistry(ctx context.Context, first network.Round) []network.Release {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	return f.fetchFromAny(ctx, f.shuffleConnectedPeers(network.RoleRegistry), registryHedgeDelay, first)
}

func (f Fetcher) shuffleConnectedPeers(roles ...network.Role) []network.Identity {
	peers := slices.DeleteFunc(f.Peers.ListPeers(roles...), func(peer network.Identity) bool { return !f.Mesh.IsConnected(peer) })
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers
}

// fetchFromAny reports no error, because an unreleased round is no fault and the gateway asks again.
func (f Fetcher) fetchFromAny(ctx context.Context, peers []network.Identity, hedgeDelay time.Duration, first network.Round) []network.Release {
	call := func(ctx context.Context, peer network.Identity) ([]network.Release, error) {
		return f.callPeer(ctx, peer, first)
	}
	for result := range transport.CallHedged(ctx, peers, hedgeDelay, call) {
		if releases := result.Value; result.Err == nil && len(releases) > 0 && releases[0].Round == first && f.VerifyReleases(ctx, releases) == nil {
			return releases
		}
	}
	return nil
}

func (f Fetcher) callPeer(ctx context.Context, peer network.Identity, first network.Round) ([]network.Release, error) {
	request, err := proto.Marshal(&peerpb.RoundRangeRequest{FirstRound: uint64(first), Count: BatchSize})
	if err != nil {
		return nil, err
	}
	payload, err := f.Mesh.Call(ctx, peer, f.Series.Kinds.RelayReleases, request)
	if err != nil {
		return nil, err
	}
	var batch peerpb.ReleaseBatch
	if err := protolimit.Unmarshal(payload, &batch); err != nil {
		return nil, err
	}
	var reader convert.Reader
	releases := convert.Map(batch.GetReleases(), reader.ReadRelease)
	return releases, reader.Err
}

// VerifyReleases fails unless releases are the valid ones of at most BatchSize consecutive rounds.
func (f Fetcher) VerifyReleases(ctx context.Context, releases []network.Release) error {
	if len(releases) > BatchSize {
		return fmt.Errorf("%w: there are %d, limit %d", ErrInvalid, len(releases), BatchSize)
	}
	for index, release := range releases {
		if expected := releases[0].Round + network.Round(index); release.Round != expected {
			return fmt.Errorf("%w: release %d is for round %d, expected %d", ErrInvalid, index, release.Round, expected)
		}
	}
	for len(releases) > 0 {
		entry, err := f.Series.FetchEntry(ctx, releases[0].Round)
		if err != nil {
			return err
		}
		count := min(network.Round(len(releases)), entry.Assignment.LastRound+1-releases[0].Round)
		if err := f.Series.Domain.VerifyReleases(entry, releases[:count]); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		releases = releases[count:]
	}
	return nil
}
