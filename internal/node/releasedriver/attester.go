package releasedriver

import (
	"crypto/ed25519"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/releaseseries"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// attester signs a keyper's attestations. An observer's has no key, and is a member of no committee.
type attester struct {
	key    ed25519.PrivateKey
	series *releaseseries.Series
	store  *store
}

// findOwnIndex returns the node's index in the committee of round.
func (a *attester) findOwnIndex(round network.Round) (index network.KeyperIndex, isMember bool, err error) {
	if a.key == nil {
		return 0, false, nil
	}
	entry, err := a.series.GetEntry(round)
	if err != nil {
		return 0, false, err
	}
	position, isMember := entry.Epoch.Roster.FindMember(network.RoleKeyper, network.GetIdentity(a.key))
	return network.KeyperIndex(position), isMember, nil
}

func (a *attester) encodeAttestations(first network.Round, count int) ([]byte, error) {
	attestations, err := a.listAttestations(first, count)
	if err != nil {
		return nil, err
	}
	return proto.Marshal(&peerpb.AttestationBatch{Attestations: attestations})
}

// listAttestations reads from the round log, which returns only synced records.
func (a *attester) listAttestations(first network.Round, count int) (attestations []*peerpb.RoundAttestation, err error) {
	records, err := a.store.rounds.ReadRange(first, count)
	if err != nil {
		return nil, err
	}
	for _, record := range records {
		// A round whose entry is being fetched again is left to a later request.
		round := record.Release.Round
		index, isMember, _ := a.findOwnIndex(round)
		if !isMember {
			continue
		}
		attestation := network.Attestation{Keyper: index, HeldAtMillis: record.HeldAtMillis, Signature: record.Attestation}
		if record.Attestation == (network.Signature{}) {
			heldAtMillis := a.store.findTimestamp(round)
			if heldAtMillis == 0 {
				continue
			}
			attestation = network.Attest(a.key, index, a.series.AttestationID, &record.Release, heldAtMillis)
		}
		item := &peerpb.RoundAttestation{Round: uint64(round), Attestation: convert.EncodeAttestation(attestation)}
		attestations = append(attestations, item)
	}
	return attestations, nil
}
