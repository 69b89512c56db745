package bidlog

import (
	"context"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// LockKeyOffset plus the number of an auction's lock is the round under which the archive holds that lock's attestations.
// It is above every key of package setkey. So the archive stores, repairs and salvages them like those of a round.
const LockKeyOffset network.Round = 1 << 61

func isLockKey(key network.Round) bool {
	return key > LockKeyOffset && key <= LockKeyOffset+auction.MaxAuctionCount
}

// LockAttestations has the methods of Log for attestations, with the numbers of locks as their rounds.
type LockAttestations struct{ log *Log }

// GetLockAttestations returns the part of the archive that is about auction locks.
func (l *Log) GetLockAttestations() LockAttestations { return LockAttestations{l} }

// AddAttestations is that of Log.
func (a LockAttestations) AddAttestations(ctx context.Context, attestations []RoundAttestation) error {
	attestations = slices.Clone(attestations)
	for index := range attestations {
		attestations[index].Round += LockKeyOffset
	}
	return a.log.AddAttestations(ctx, attestations)
}

// AcceptsPrefixes returns false, because locks are not batched.
func (LockAttestations) AcceptsPrefixes() bool { return false }

// ReadAttestations is that of Log.
func (a LockAttestations) ReadAttestations(first network.Round, count int) ([][]network.Attestation, error) {
	return a.log.ReadAttestations(LockKeyOffset+first, count)
}

// MayHaveLostProof is that of Log.
func (a LockAttestations) MayHaveLostProof(number network.Round, threshold int) (bool, error) {
	return a.log.MayHaveLostProof(LockKeyOffset+number, threshold)
}

// GetSalvagedRounds is that of Log.
func (a LockAttestations) GetSalvagedRounds() roundset.Set {
	numbers := a.log.GetSalvagedRounds().Intersect(roundset.New(LockKeyOffset+1, roundset.MaxRound))
	for index, span := range numbers {
		numbers[index] = roundset.Range{First: span.First - LockKeyOffset, Last: span.Last - LockKeyOffset}
	}
	return numbers
}

// computeLockCursorKey returns what stands for keyper among the cursors of rounds.
func computeLockCursorKey(keyper network.Identity) network.Identity {
	return network.Identity(digest.New("tuvalo/auction-cursor/v1").AddFixed(keyper[:]).Sum())
}

// AdvanceCursors is that of Log.
func (a LockAttestations) AdvanceCursors(ctx context.Context, version HistoryVersion, cursors []KeyperCursor) error {
	cursors = slices.Clone(cursors)
	for index := range cursors {
		cursors[index].Keyper = computeLockCursorKey(cursors[index].Keyper)
	}
	return a.log.AdvanceCursors(ctx, version, cursors)
}

// GetHistoryVersion is that of Log.
func (a LockAttestations) GetHistoryVersion() HistoryVersion { return a.log.GetHistoryVersion() }

// ReadCursor is that of Log.
func (a LockAttestations) ReadCursor(keyper network.Identity) (network.Round, error) {
	return a.log.ReadCursor(computeLockCursorKey(keyper))
}

// WatchAttestations is that of Log.
func (a LockAttestations) WatchAttestations() <-chan struct{} { return a.log.WatchAttestations() }

// WaitCurrent is that of Log.
func (a LockAttestations) WaitCurrent(ctx context.Context) error { return a.log.WaitCurrent(ctx) }
