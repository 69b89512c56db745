package releasedriver

import (
	"crypto/ed25519"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/releaseseries"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/roundlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// attester signs a keyper's attestations. An observer's has no key, and is a member of no committee.
type attester struct {
	key    ed25519.PrivateKey
	series *releaseseries.Series
	store  *store
	period time.Duration
}

// duty is what the node attests together with one round.
type duty struct {
	// batch is empty unless isMember.
	batch    roundset.Range
	keyper   network.KeyperIndex
	isMember bool
}

// findDuty fails while the entry of round is being fetched again.
func (a *attester) findDuty(round network.Round) (duty, error) {
	if a.key == nil {
		return duty{}, nil
	}
	entry, err := a.series.GetEntry(round)
	if err != nil {
		return duty{}, err
	}
	index, isMember := entry.Epoch.Roster.FindMember(network.RoleKeyper, network.GetIdentity(a.key))
	if !isMember {
		return duty{}, nil
	}
	first, last := entry.GetBatch(round, a.series.BatchSize)
	return duty{roundset.Range{First: first, Last: last}, network.KeyperIndex(index), true}, nil
}

func (a *attester) encodeAttestations(first network.Round, count int) ([]byte, error) {
	attestations, err := a.listAttestations(first, count)
	if err != nil {
		return nil, err
	}
	return proto.Marshal(&peerpb.AttestationBatch{Attestations: attestations})
}

// listAttestations returns those of the batches that overlap count rounds from first, each under its first round.
// Of a batch whose releases or times are incomplete, it returns that of the longest prefix.
// It reads from the round log, which returns only synced records.
func (a *attester) listAttestations(first network.Round, count int) (attestations []*peerpb.RoundAttestation, err error) {
	last := first + network.Round(count) - 1
	// A round whose entry is being fetched again is left to a later request.
	if own, _ := a.findDuty(first); own.isMember {
		first = own.batch.First
	}
	if own, _ := a.findDuty(last); own.isMember {
		last = own.batch.Last
	}
	records, err := a.store.rounds.ReadRange(first, int(last-first+1))
	if err != nil {
		return nil, err
	}
	for index, record := range records {
		round := record.Release.Round
		own, _ := a.findDuty(round)
		if !own.isMember || own.batch.First != round {
			continue
		}
		end := index + 1
		for end < len(records) && records[end].Release.Round == round+network.Round(end-index) && records[end].Release.Round <= own.batch.Last {
			end++
		}
		if attestation, hasTimes := a.attestRecords(own.keyper, records[index:end]); hasTimes {
			attestations = append(attestations, &peerpb.RoundAttestation{Round: uint64(round), Attestation: convert.EncodeAttestation(attestation)})
		}
	}
	return attestations, nil
}

// attestRecords attests the records of one batch, up to the first without a time.
// The signature of several rounds is not saved: their saved times determine it.
func (a *attester) attestRecords(keyper network.KeyperIndex, records []roundlog.Record) (_ network.Attestation, hasTimes bool) {
	if record := records[0]; len(records) == 1 && record.Attestation != (network.Signature{}) {
		return network.Attestation{Keyper: keyper, HeldAtMillis: record.HeldAtMillis, Signature: record.Attestation}, true
	}
	releases, times := make([]network.Release, len(records)), make([]uint64, len(records))
	for index, record := range records {
		if releases[index], times[index] = record.Release, record.HeldAtMillis; times[index] == 0 {
			times[index] = a.store.findTimestamp(record.Release.Round)
		}
	}
	if count := slices.Index(times, 0); count >= 0 {
		releases, times = releases[:count], times[:count]
	}
	if len(times) == 0 {
		return network.Attestation{}, false
	}
	return network.NewReleaseBatch(releases).Attest(a.key, keyper, a.series.AttestationID, a.period, times), true
}
