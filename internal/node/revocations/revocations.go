// Package revocations keeps a copy of each market's revoked credentials at the registry nodes.
//
// A recovery of the gateways can lose a revocation. It therefore ends the credentials that were issued before it,
// but that compares the issuer's clock with a gateway's, and either may be wrong. The copy depends on no clock.
//
// Invariant: a revocation is acknowledged only after a majority of the registry nodes has synced it, and a
// recovered gateway accepts credentials only after it has heard a majority. The sets only grow, so they need no log.
package revocations

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// Subdirectory holds one file per market, in the format that datadir.VerifyFiles checks.
	Subdirectory = "revocations"
	// MaxCount bounds the copied revocations of one market, so that they fit into one message.
	MaxCount = 100_000

	idSize = len(credential.ID{})
)

func encodeIDs(ids []credential.ID) (data []byte) {
	for _, id := range ids[:min(len(ids), MaxCount)] {
		data = append(data, id[:]...)
	}
	return data
}

// findNewIDs returns the IDs of data that known lacks, once each. It ignores a partial last one.
func findNewIDs(data []byte, known []credential.ID) (ids []credential.ID) {
	isKnown := make(map[credential.ID]bool, len(known))
	for _, id := range known {
		isKnown[id] = true
	}
	for ; len(data) >= idSize; data = data[idSize:] {
		if id := credential.ID(data); !isKnown[id] {
			isKnown[id], ids = true, append(ids, id)
		}
	}
	return ids
}

// ServeCopies makes a registry node add each gateway's revocations to its market's copy, and answer with that copy.
func ServeCopies(directory *datadir.Directory, mesh *transport.Mesh) {
	var mutex sync.Mutex
	mesh.HandleCall(transport.KindRevocations, func(_ context.Context, gateway network.Identity, payload []byte) ([]byte, error) {
		var request peerpb.RevokedCredentials
		if err := proto.Unmarshal(payload, &request); err != nil {
			return nil, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		merged, err := mergeIntoFile(directory, Subdirectory+"/"+mesh.GetPeerMarket(gateway).String(), request.GetIds())
		if err != nil {
			return nil, err
		}
		return proto.Marshal(&peerpb.RevokedCredentials{Ids: merged})
	})
}

// mergeIntoFile starts again from ids if the file is damaged, which the gateways' next calls make up for.
func mergeIntoFile(directory *datadir.Directory, fileName string, ids []byte) ([]byte, error) {
	stored, err := directory.ReadFile(fileName)
	if err != nil && !datadir.IsLost(err) {
		return nil, err
	}
	merged := encodeIDs(findNewIDs(slices.Concat(stored, ids), nil))
	if isDamaged := err != nil && !errors.Is(err, datadir.ErrNotFound); len(merged) == len(stored) && !isDamaged {
		return merged, nil
	}
	return merged, directory.WriteFile(fileName, merged)
}

// ExchangeIDs stores known at a majority of roster's registry nodes, and returns the other IDs that they have.
func ExchangeIDs(
	ctx context.Context, mesh transport.Caller, roster *network.Roster, known []credential.ID,
) (others []credential.ID, err error) {
	registries := convert.Map(roster.Registries, func(member network.Member) network.Identity { return member.Identity })
	request := &peerpb.RevokedCredentials{Ids: encodeIDs(known)}
	call := transport.NewCall[peerpb.RevokedCredentials](mesh, transport.KindRevocations, request)
	answerCount, majority := 0, len(registries)/2+1
	for result := range transport.CallAll(ctx, registries, call) {
		// A node of the previous version keeps no copy, which must not stop revocations during an upgrade.
		if result.Err != nil && !errors.Is(result.Err, transport.ErrUnsupportedKind) {
			continue
		}
		others = append(others, findNewIDs(result.Value.GetIds(), slices.Concat(known, others))...)
		if answerCount++; answerCount == majority {
			return others, nil
		}
	}
	return nil, fmt.Errorf("copy the revoked credentials: %d registry nodes answered, expected %d", answerCount, majority)
}
