package network

import (
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/hashpath"
)

// BatchedProofVersion is the Roster.ProofVersion with which a keyper signs the releases of several rounds at once.
const BatchedProofVersion = 2

const (
	// MaxBatchRounds and maxBatchDuration are the smallest with which ten rounds a second take
	// less than twice the permanent bytes of one. See journal/batched-attestations.md.
	MaxBatchRounds   = 32
	maxBatchDuration = 3200 * time.Millisecond
	// maxBatchPathSize is that of a tree with MaxBatchRounds leaves.
	maxBatchPathSize = 5 * len(Hash{})
	// MaxBatchTimesSize bounds a BatchWitness without its path. It allows 8 bytes for each time.
	MaxBatchTimesSize = 255
)

// GetBatchSize returns the number of rounds in a whole batch of BatchedProofVersion: a power of two.
func (g *Genesis) GetBatchSize() int {
	size := MaxBatchRounds
	for size > 1 && time.Duration(size)*g.GetPeriod() > maxBatchDuration {
		size /= 2
	}
	return size
}

// GetBatch returns the rounds whose releases a keyper signs together with that of round, which the entry covers.
// Batches end at the multiples of batchSize and with the entry. Without BatchedProofVersion each round is one.
func (e *ScheduleEntry) GetBatch(round Round, batchSize int) (first, last Round) {
	if e.Epoch.Roster.ProofVersion != BatchedProofVersion || batchSize <= 1 {
		return round, round
	}
	first = round - (round-1)%Round(batchSize)
	return max(first, e.Assignment.FirstRound), min(first+Round(batchSize)-1, e.Assignment.LastRound)
}

// BatchWitness links one round's release and time to a keyper's signature on a batch.
// The bytes are kept as a string, so that attestations can be compared with ==.
//
//	witness:  index of the round in the batch (1) | times | path from the release to the batch's root
//	times:    round count (1) | period in ms (uvarint) | for each later round, its time − the previous time − period (varint)
//
// The nodes send and store only the attestation of a batch's first round, without the path.
type BatchWitness string

// MarshalText returns hexadecimal text.
func (w BatchWitness) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, []byte(w)), nil }

// UnmarshalText parses hexadecimal text.
func (w *BatchWitness) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("attestation batch: %w", err)
	}
	*w = BatchWitness(decoded)
	return nil
}

// GetIndex returns the number of rounds that precede the attested one in its batch.
func (w BatchWitness) GetIndex() int {
	if w == "" {
		return 0
	}
	return int(w[0])
}

// GetRoundCount returns the number of rounds that the signature covers, or 0 if w is malformed.
func (w BatchWitness) GetRoundCount() int {
	if w == "" {
		return 1
	}
	return w.parse().roundCount
}

type parsedWitness struct {
	roundCount  int
	times, path []byte
	// offsets[i] is the time of round i minus that of round 0, modulo 2^64.
	offsets [MaxBatchRounds]uint64
}

// parse returns the zero value if w is malformed.
func (w BatchWitness) parse() parsedWitness {
	data := []byte(w)
	if len(data) < 2 || data[0] >= data[1] || data[1] < 2 || data[1] > MaxBatchRounds {
		return parsedWitness{}
	}
	parsed := parsedWitness{roundCount: int(data[1])}
	period, size := binary.Uvarint(data[2:])
	end := 2 + size
	for index := 1; index < parsed.roundCount && size > 0; index++ {
		var deviation int64
		deviation, size = binary.Varint(data[end:])
		parsed.offsets[index], end = parsed.offsets[index-1]+period+uint64(deviation), end+size
	}
	if size <= 0 || end > MaxBatchTimesSize || (len(data)-end)%len(Hash{}) != 0 || len(data)-end > maxBatchPathSize {
		return parsedWitness{}
	}
	parsed.times, parsed.path = data[1:end], data[end:]
	return parsed
}

func computeBatchLeaf(release *Release) Hash {
	return digest.New("tuvalo/attested-release/v1").AddUint64(uint64(release.Epoch)).AddUint64(uint64(release.Round)).
		AddFixed(release.Key[:]).AddFixed(release.Signature[:]).Sum()
}

func computeBatchDigest(networkID Hash, first Round, root Hash, firstHeldAtMillis uint64, times []byte) Hash {
	return digest.New("tuvalo/attestation-batch/v1").AddFixed(networkID[:]).AddUint64(uint64(first)).AddFixed(root[:]).
		AddUint64(firstHeldAtMillis).AddVariable(times).Sum()
}

// computeDigest returns what the keyper has signed if a is valid for release. ok is false if a is malformed.
func (a *Attestation) computeDigest(networkID Hash, release *Release) (_ Hash, ok bool) {
	if a.Batch == "" {
		return computeAttestationDigest(networkID, release, a.HeldAtMillis), true
	}
	// The leaf names its round and the digest the first, so only the true index selects a signed time.
	parsed, index := a.Batch.parse(), a.Batch.GetIndex()
	if parsed.roundCount == 0 {
		return Hash{}, false
	}
	root := hashpath.ComputeRoot(computeBatchLeaf(release), parsed.path)
	return computeBatchDigest(networkID, release.Round-Round(index), root, a.HeldAtMillis-parsed.offsets[index], parsed.times), true
}

// ReleaseBatch holds the releases that a keyper signs together. A batch of one has the attestations of Attest.
type ReleaseBatch struct {
	Releases []Release
	root     Hash
	paths    [][]byte
}

// NewReleaseBatch takes the releases of 1 to MaxBatchRounds consecutive rounds.
func NewReleaseBatch(releases []Release) *ReleaseBatch {
	batch := &ReleaseBatch{Releases: releases}
	if len(releases) > 1 {
		leaves := make([]Hash, len(releases))
		for index := range releases {
			leaves[index] = computeBatchLeaf(&releases[index])
		}
		batch.paths = make([][]byte, len(releases))
		batch.root = hashpath.BuildPaths(leaves, batch.paths)
	}
	return batch
}

// Attest signs the releases as the committee member keyper, who first held Releases[i] at heldAtMillis[i].
// The result is in the stored form. period only makes it short.
func (b *ReleaseBatch) Attest(key ed25519.PrivateKey, keyper KeyperIndex, networkID Hash, period time.Duration, heldAtMillis []uint64) Attestation {
	if len(b.Releases) == 1 {
		return Attest(key, keyper, networkID, &b.Releases[0], heldAtMillis[0])
	}
	periodMillis := uint64(period.Milliseconds())
	witness := binary.AppendUvarint([]byte{0, byte(len(b.Releases))}, periodMillis)
	for index := 1; index < len(b.Releases); index++ {
		witness = binary.AppendVarint(witness, int64(heldAtMillis[index]-heldAtMillis[index-1]-periodMillis))
	}
	signature := Sign(key, computeBatchDigest(networkID, b.Releases[0].Round, b.root, heldAtMillis[0], witness[1:]))
	return Attestation{Keyper: keyper, HeldAtMillis: heldAtMillis[0], Signature: signature, Batch: BatchWitness(witness)}
}

// Expand returns the attestation of Releases[index] that stored contains. It verifies no signature.
// ok is false unless stored is in the stored form and has a time for each release. If the result is valid for one index, it is for all.
func (b *ReleaseBatch) Expand(stored Attestation, index int) (_ Attestation, ok bool) {
	if len(b.Releases) == 1 {
		return stored, stored.Batch == ""
	}
	parsed := stored.Batch.parse()
	if parsed.roundCount != len(b.Releases) || stored.Batch.GetIndex() != 0 || len(parsed.path) > 0 {
		return Attestation{}, false
	}
	stored.HeldAtMillis += parsed.offsets[index]
	stored.Batch = BatchWitness(string([]byte{byte(index)}) + string(parsed.times) + string(b.paths[index]))
	return stored, true
}
