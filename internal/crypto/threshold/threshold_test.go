package threshold

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr/polynomial"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// sharing is a polynomial with its shares, so that tests know the expected signature.
type sharing struct {
	epoch     *network.VerifiedEpoch
	committee *Committee
	secret    *SecretShare
	shares    []*SecretShare
}

func newSharing(t testing.TB, size, threshold int) *sharing {
	t.Helper()
	coefficients := make(polynomial.Polynomial, threshold)
	for i := range coefficients {
		coefficients[i] = curve.NewScalar()
	}
	s := &sharing{epoch: &network.VerifiedEpoch{Roster: &network.Roster{Threshold: threshold}}, secret: newSecretShare(&coefficients[0])}
	s.epoch.Record.PublicKey = s.secret.ComputeVerificationKey()
	for i := range size {
		value := coefficients.Eval(new(fr.Element).SetInt64(int64(i + 1)))
		s.shares = append(s.shares, newSecretShare(&value))
		s.epoch.Record.VerificationKeys = append(s.epoch.Record.VerificationKeys, s.shares[i].ComputeVerificationKey())
	}
	var err error
	if s.committee, err = NewCommittee(s.epoch); err != nil {
		t.Fatal(err)
	}
	return s
}

// signSubset returns the shares of count random keypers.
func (s *sharing) signSubset(random *rand.Rand, message *Message, count int) (indexes []network.KeyperIndex, shares []Share) {
	for _, index := range random.Perm(len(s.shares))[:count] {
		indexes, shares = append(indexes, network.KeyperIndex(index)), append(shares, s.shares[index].Sign(message))
	}
	return indexes, shares
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

func TestAnyThresholdCombinesToTheSameSignature(t *testing.T) {
	random, message := newRandom(), HashRound(7)
	for _, size := range [][2]int{{1, 1}, {2, 2}, {4, 3}, {64, 43}, {256, 171}} {
		s := newSharing(t, size[0], size[1])
		for range 4 {
			signature, err := s.committee.Combine(s.signSubset(random, message, size[1]))
			if err != nil || signature.point.RawBytes() != s.secret.Sign(message) {
				t.Fatalf("%v: combined value differs from the secret's signature (error %v)", size, err)
			}
			if !s.committee.Verify(message, signature) || s.committee.Verify(HashRound(8), signature) {
				t.Fatalf("%v: expected the signature to verify for round 7 only", size)
			}
		}
	}
}

func (s *sharing) signRounds(count int) (messages []*Message, signatures []Signature) {
	for round := range network.Round(count) {
		message := HashRound(round + 1)
		messages, signatures = append(messages, message), append(signatures, Signature{curve.MultiplySecretG2(new(message.GetPoint()), s.secret.digits)})
	}
	return messages, signatures
}

func TestPreparedMessageAcceptsOnlyItsSignature(t *testing.T) {
	s, other := newSharing(t, 4, 3), newSharing(t, 4, 3)
	messages, signatures := s.signRounds(2)
	s.committee.Prepare(messages[0])
	require.True(t, s.committee.Verify(messages[0], signatures[0]))
	require.False(t, s.committee.Verify(messages[0], signatures[1]))
	require.False(t, s.committee.Verify(messages[0], Signature{}))
	// The prepared value belongs to one key.
	require.False(t, other.committee.Verify(messages[0], signatures[0]))
	require.True(t, s.committee.VerifyShare(messages[0], 1, s.shares[1].Sign(messages[0])))
}

func TestOneShareBelowTheThresholdFails(t *testing.T) {
	s, message := newSharing(t, 64, 43), HashRound(1)
	indexes, shares := s.signSubset(newRandom(), message, 42)
	if _, err := s.committee.Combine(indexes, shares); err == nil {
		t.Error("combined 42 shares")
	}
	if _, err := s.committee.Combine(append(indexes, indexes[0]), append(shares, shares[0])); err == nil {
		t.Error("combined 42 shares and a repeated one")
	}
	if _, err := s.committee.Combine(append(indexes, 64), append(shares, shares[0])); err == nil {
		t.Error("combined a share of keyper 64 of 64")
	}
	s.committee.threshold = 42
	if signature, err := s.committee.Combine(indexes, shares); err != nil || s.committee.Verify(message, signature) {
		t.Errorf("expected 42 shares to interpolate to a wrong value (error %v)", err)
	}
}

func TestInvalidSharesAreFound(t *testing.T) {
	s, message := newSharing(t, 7, 5), HashRound(1)
	indexes, shares := s.signSubset(newRandom(), message, 5)
	valid, _ := curve.ParseUncompressedG2((*[ShareSize]byte)(&shares[2]))
	torsion, offCurve := bls12381.GeneratePointNotInG2(bls12381.E2{A0: fp.NewElement(5)}), shares[2]
	offCurve[100] ^= 1
	for name, share := range map[string]Share{
		"zeros":          {},
		"identity":       new(bls12381.G2Affine).RawBytes(),
		"off the curve":  offCurve,
		"wrong subgroup": new(bls12381.G2Affine).FromJacobian(torsion.AddMixed(&valid)).RawBytes(),
		"other message":  s.shares[indexes[2]].Sign(HashRelease(network.Hash{})),
		"other keyper":   shares[3],
	} {
		changed := slices.Clone(shares)
		changed[2] = share
		signature, err := s.committee.Combine(indexes, changed)
		if !errors.Is(err, ErrInvalidShare) && (err != nil || s.committee.Verify(message, signature)) {
			t.Errorf("%s: expected ErrInvalidShare or a failed Verify, got error %v", name, err)
		}
		for i := range changed {
			if s.committee.VerifyShare(message, indexes[i], changed[i]) != (i != 2) {
				t.Errorf("%s: wrong verdict on share %d", name, i)
			}
		}
	}
	if s.committee.VerifyShare(message, 7, shares[0]) || s.committee.Verify(message, Signature{}) {
		t.Error("accepted an index beyond the committee or the zero Signature")
	}
}

func TestIdentityIsRefusedAsKey(t *testing.T) {
	s := newSharing(t, 1, 1)
	s.epoch.Record.PublicKey = network.G1{0xc0}
	if _, err := NewCommittee(s.epoch); err == nil {
		t.Error("accepted the identity as the public key")
	}
	if _, err := ParseSignature(network.G2{0xc0}); err == nil {
		t.Error("accepted the identity as a signature")
	}
	for _, data := range [][]byte{nil, make([]byte, 32), fr.Modulus().Bytes()} {
		if _, err := ParseSecretShare(data); err == nil {
			t.Errorf("accepted the secret share %x", data)
		}
	}
}

func TestBatchRefusesErrorsThatCancel(t *testing.T) {
	s := newSharing(t, 1, 1)
	messages, signatures := s.signRounds(9)
	if !s.committee.VerifyBatch(messages, signatures) || !s.committee.VerifyBatch(nil, nil) || s.committee.VerifyBatch(messages, signatures[1:]) {
		t.Fatal("expected valid and empty batches to pass, and unequal lengths to fail")
	}
	for i := range signatures {
		changed, other := slices.Clone(signatures), (i+1)%len(signatures)
		changed[i], changed[other] = changed[other], changed[i]
		if s.committee.VerifyBatch(messages, changed) {
			t.Errorf("accepted signatures %d and %d swapped", i, other)
		}
	}
}

// A large batch is summed in stripes that share their weights, so errors must cancel neither within nor across those.
func TestLargeBatchRefusesEverySwap(t *testing.T) {
	s := newSharing(t, 1, 1)
	messages, signatures := s.signRounds(35)
	require.True(t, s.committee.VerifyBatch(messages, signatures))
	for _, i := range []int{0, 5, 33} {
		for other := range signatures {
			changed := slices.Clone(signatures)
			changed[i], changed[other] = changed[other], changed[i]
			require.Equal(t, i == other, s.committee.VerifyBatch(messages, changed), "signatures %d and %d", i, other)
		}
	}
}

func TestBatchesEqualSingleCalls(t *testing.T) {
	s, indexes := newSharing(t, 7, 5), []network.KeyperIndex{6, 0, 2, 3, 5}
	messages, expected := s.signRounds(11)
	shareLists := make([][]Share, len(messages))
	for _, index := range indexes {
		for i, share := range s.shares[index].SignAll(messages) {
			require.Equal(t, s.shares[index].Sign(messages[i]), share)
			shareLists[i] = append(shareLists[i], share)
		}
	}
	actual, err := s.committee.CombineAll(indexes, shareLists)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	outside := bls12381.GeneratePointNotInG2(bls12381.E2{A0: fp.NewElement(5)})
	shareLists[9][1] = new(bls12381.G2Affine).FromJacobian(&outside).RawBytes()
	_, err = s.committee.CombineAll(indexes, shareLists)
	require.ErrorIs(t, err, ErrInvalidShare)
}

func TestSecretShareIsNeverPrinted(t *testing.T) {
	scalar := fr.NewElement(123456789)
	secret := newSecretShare(&scalar)
	text := fmt.Sprintf("%v %+v %#v %x %d %+v", secret, *secret, secret, secret, secret, struct{ hidden SecretShare }{*secret})
	if strings.Contains(text, "123456789") || strings.Contains(text, fmt.Sprint(scalar[0])) || strings.Count(text, "redacted") != 5 {
		t.Errorf("printed %s", text)
	}
}
