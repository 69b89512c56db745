// Package convert translates between protobuf messages and the types of the
// other packages. Decoders check lengths and ranges; they verify no signature.
package convert

import (
	"fmt"
	"math"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Reader decodes fields and keeps the first error, so that a message is decoded
// in one expression and checked once.
type Reader struct{ Err error }

// ReadFixed returns field as an array of type T, or records a wrong length.
func ReadFixed[T ~[16]byte | ~[32]byte | ~[48]byte | ~[64]byte | ~[96]byte](reader *Reader, name string, field []byte) (value T) {
	if len(field) == len(value) {
		return T(field)
	}
	if reader.Err == nil {
		reader.Err = fmt.Errorf("%s has %d bytes, expected %d", name, len(field), len(value))
	}
	return value
}

// readOptional is ReadFixed for a field whose zero value is encoded as empty.
func readOptional[T ~[32]byte | ~[48]byte | ~[64]byte](reader *Reader, name string, field []byte) (value T) {
	if len(field) == 0 {
		return value
	}
	return ReadFixed[T](reader, name, field)
}

func (r *Reader) readIndex(name string, field uint32) uint16 {
	if field > math.MaxUint16 && r.Err == nil {
		r.Err = fmt.Errorf("%s is %d, limit %d", name, field, math.MaxUint16)
	}
	return uint16(field)
}

// Map applies function to each item.
func Map[From, To any](items []From, function func(From) To) []To {
	var results []To
	for _, item := range items {
		results = append(results, function(item))
	}
	return results
}

func encodeMember(member network.Member) *tuvalov1.Member {
	message := &tuvalov1.Member{Name: member.Name, Identity: member.Identity[:], PeerAddress: member.PeerAddress, Url: member.URL, NonVoting: member.NonVoting}
	if member.EncryptionKey != (network.G1{}) {
		message.EncryptionKey = member.EncryptionKey[:]
	}
	return message
}

func (r *Reader) readMember(message *tuvalov1.Member) network.Member {
	return network.Member{
		Name:          message.GetName(),
		Identity:      ReadFixed[network.Identity](r, "member identity", message.GetIdentity()),
		EncryptionKey: readOptional[network.G1](r, "member encryption_key", message.GetEncryptionKey()),
		PeerAddress:   message.GetPeerAddress(),
		URL:           message.GetUrl(),
		NonVoting:     message.GetNonVoting(),
	}
}

func encodeMarket(market network.Market) *tuvalov1.Market {
	return &tuvalov1.Market{
		Name: market.Name, CreatedVersion: market.CreatedVersion, Retiring: market.Retiring,
		Gateways: Map(market.Gateways, encodeMember),
	}
}

func (r *Reader) readMarket(message *tuvalov1.Market) network.Market {
	return network.Market{
		Name: message.GetName(), CreatedVersion: message.GetCreatedVersion(), Retiring: message.GetRetiring(),
		Gateways: Map(message.GetGateways(), r.readMember),
	}
}

// EncodeRoster converts a roster.
func EncodeRoster(roster network.Roster) *tuvalov1.Roster {
	message := &tuvalov1.Roster{
		Version: roster.Version, Previous: roster.Previous[:], Threshold: uint32(roster.Threshold),
		Keypers: Map(roster.Keypers, encodeMember), Registries: Map(roster.Registries, encodeMember), Gateways: Map(roster.Gateways, encodeMember),
		Markets: Map(roster.Markets, encodeMarket),
	}
	message.ProofVersion = roster.ProofVersion
	if roster.Exchange != (network.Identity{}) {
		message.Exchange = roster.Exchange[:]
	}
	return message
}

// ReadRoster decodes a roster.
func (r *Reader) ReadRoster(message *tuvalov1.Roster) network.Roster {
	return network.Roster{
		Version:      message.GetVersion(),
		Previous:     ReadFixed[network.Hash](r, "roster previous", message.GetPrevious()),
		Threshold:    int(r.readIndex("roster threshold", message.GetThreshold())),
		Keypers:      Map(message.GetKeypers(), r.readMember),
		Registries:   Map(message.GetRegistries(), r.readMember),
		Gateways:     Map(message.GetGateways(), r.readMember),
		Exchange:     readOptional[network.Identity](r, "roster exchange", message.GetExchange()),
		ProofVersion: message.GetProofVersion(),
		Markets:      Map(message.GetMarkets(), r.readMarket),
	}
}

// EncodeVote converts a vote.
func EncodeVote(vote network.Vote) *tuvalov1.Vote {
	return &tuvalov1.Vote{Index: uint32(vote.Index), Signature: vote.Signature[:]}
}

// ReadVote decodes a vote.
func (r *Reader) ReadVote(message *tuvalov1.Vote) network.Vote {
	return network.Vote{Index: r.readIndex("vote index", message.GetIndex()), Signature: ReadFixed[network.Signature](r, "vote signature", message.GetSignature())}
}

// EncodeRosterChange converts a roster change.
func EncodeRosterChange(change network.RosterChange) *tuvalov1.RosterChange {
	message := &tuvalov1.RosterChange{Roster: EncodeRoster(change.Roster), Approvals: Map(change.Approvals, EncodeVote)}
	if change.ExchangeApproval != (network.Signature{}) {
		message.ExchangeApproval = change.ExchangeApproval[:]
	}
	return message
}

// ReadRosterChange decodes a roster change.
func (r *Reader) ReadRosterChange(message *tuvalov1.RosterChange) network.RosterChange {
	return network.RosterChange{
		Roster:           r.ReadRoster(message.GetRoster()),
		Approvals:        Map(message.GetApprovals(), r.ReadVote),
		ExchangeApproval: readOptional[network.Signature](r, "exchange_approval", message.GetExchangeApproval()),
	}
}

// EncodeEpoch converts an endorsed epoch.
func EncodeEpoch(epoch network.EndorsedEpoch) *tuvalov1.EndorsedEpoch {
	record := &epoch.Record
	return &tuvalov1.EndorsedEpoch{
		Epoch: uint64(record.Epoch), RosterVersion: record.RosterVersion, RosterHash: record.RosterHash[:], PublicKey: record.PublicKey[:],
		VerificationKeys: Map(record.VerificationKeys, func(key network.G1) []byte { return key[:] }),
		Endorsements:     Map(epoch.Endorsements, EncodeVote),
	}
}

// ReadEpoch decodes an endorsed epoch.
func (r *Reader) ReadEpoch(message *tuvalov1.EndorsedEpoch) network.EndorsedEpoch {
	return network.EndorsedEpoch{
		Record: network.EpochRecord{
			Epoch:            network.Epoch(message.GetEpoch()),
			RosterVersion:    message.GetRosterVersion(),
			RosterHash:       ReadFixed[network.Hash](r, "epoch roster_hash", message.GetRosterHash()),
			PublicKey:        ReadFixed[network.G1](r, "epoch public_key", message.GetPublicKey()),
			VerificationKeys: Map(message.GetVerificationKeys(), func(key []byte) network.G1 { return ReadFixed[network.G1](r, "verification key", key) }),
		},
		Endorsements: Map(message.GetEndorsements(), r.ReadVote),
	}
}

// EncodeAssignment converts a signed assignment.
func EncodeAssignment(signed network.SignedAssignment) *tuvalov1.SignedAssignment {
	return &tuvalov1.SignedAssignment{
		Index: signed.Index, FirstRound: uint64(signed.FirstRound), LastRound: uint64(signed.LastRound), Epoch: uint64(signed.Epoch),
		EpochHash: signed.EpochHash[:], RosterVersion: signed.RosterVersion, Signatures: Map(signed.Signatures, EncodeVote),
	}
}

// ReadAssignment decodes a signed assignment.
func (r *Reader) ReadAssignment(message *tuvalov1.SignedAssignment) network.SignedAssignment {
	return network.SignedAssignment{
		Assignment: network.Assignment{
			Index:         message.GetIndex(),
			FirstRound:    network.Round(message.GetFirstRound()),
			LastRound:     network.Round(message.GetLastRound()),
			Epoch:         network.Epoch(message.GetEpoch()),
			EpochHash:     ReadFixed[network.Hash](r, "assignment epoch_hash", message.GetEpochHash()),
			RosterVersion: message.GetRosterVersion(),
		},
		Signatures: Map(message.GetSignatures(), r.ReadVote),
	}
}

// EncodeRelease converts a release.
func EncodeRelease(release network.Release) *tuvalov1.Release {
	return &tuvalov1.Release{Round: uint64(release.Round), Epoch: uint64(release.Epoch), Key: release.Key[:], Signature: release.Signature[:]}
}

// ReadRelease decodes a release.
func (r *Reader) ReadRelease(message *tuvalov1.Release) network.Release {
	return network.Release{
		Round:     network.Round(message.GetRound()),
		Epoch:     network.Epoch(message.GetEpoch()),
		Key:       ReadFixed[network.G2](r, "release key", message.GetKey()),
		Signature: ReadFixed[network.G2](r, "release signature", message.GetSignature()),
	}
}

// EncodeAttestation converts an attestation.
func EncodeAttestation(attestation network.Attestation) *tuvalov1.Attestation {
	return &tuvalov1.Attestation{Keyper: uint32(attestation.Keyper), HeldAtMs: attestation.HeldAtMillis, Signature: attestation.Signature[:], Batch: []byte(attestation.Batch)}
}

// ReadAttestation decodes an attestation.
func (r *Reader) ReadAttestation(message *tuvalov1.Attestation) network.Attestation {
	return network.Attestation{
		Keyper:       network.KeyperIndex(r.readIndex("attestation keyper", message.GetKeyper())),
		HeldAtMillis: message.GetHeldAtMs(),
		Signature:    ReadFixed[network.Signature](r, "attestation signature", message.GetSignature()),
		Batch:        network.BatchWitness(message.GetBatch()),
	}
}
