package auctionlog

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ServeApprovals makes a keyper approve erasures, and a takeover by the keypers of takeoverVersion unless that is 0.
// It needs KeepCommittees with the lock through which the keyper has synced every release. It may be called only during setup.
func ServeApprovals(log *Log, key ed25519.PrivateKey, takeoverVersion uint64) {
	handleApproval := func(kind transport.Kind, computeDigest func(uint64) (network.Hash, error)) {
		log.host.Mesh.HandleCall(kind, func(_ context.Context, _ network.Identity, request []byte) ([]byte, error) {
			if len(request) != 8 {
				return nil, fmt.Errorf("%s: the request has %d bytes, expected 8", kind, len(request))
			}
			digest, err := computeDigest(binary.BigEndian.Uint64(request))
			if err != nil {
				return nil, err
			}
			signature := network.Sign(key, digest)
			return signature[:], nil
		})
	}
	handleApproval(transport.KindErasureApproval, func(epoch uint64) (network.Hash, error) { return log.approveErasure(network.Epoch(epoch)) })
	handleApproval(transport.KindTakeoverApproval, func(version uint64) (network.Hash, error) { return log.approveTakeover(takeoverVersion, version) })
}

func (l *Log) approveErasure(epoch network.Epoch) (network.Hash, error) {
	var sharing *network.VerifiedEpoch
	if l.View(func(state *auction.State) { sharing = state.FindSharing(epoch) }); sharing == nil || !l.readSharings().IsObsolete(epoch) {
		return network.Hash{}, fmt.Errorf("this keyper lacks sharing %d, or the release of a lock that names it or can name it", epoch)
	}
	return auction.ComputeErasureDigest(l.host.Chain.ID, sharing), nil
}

// approveTakeover lets the operator's consent end with the next change of the keypers, so a forgotten setting approves no later takeover.
func (l *Log) approveTakeover(approvedVersion, version uint64) (network.Hash, error) {
	chain := l.follower.GetChain()
	latest := chain.GetLatestRoster()
	approved, err := chain.GetRoster(approvedVersion)
	if approvedVersion == 0 || err != nil || version != latest.Version || auction.FindLastVersion(chain, approved) != version {
		return network.Hash{}, fmt.Errorf("keyper.take_over_auctions is %d, which does not approve a takeover by roster version %d", approvedVersion, version)
	}
	if !l.NeedsTakeover() {
		return network.Hash{}, errors.New("this keyper reaches a threshold of every committee that the auctions need")
	}
	return auction.ComputeTakeoverDigest(chain.ID, latest), nil
}
