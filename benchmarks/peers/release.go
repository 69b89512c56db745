package main

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr/polynomial"
	drand "github.com/drand/drand/v2/crypto"
	"github.com/drand/kyber/share"
	"github.com/drand/kyber/util/random"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	committeeSize      = 64
	committeeThreshold = 43
)

// measureDrandRound times the scheme calls that one drand node makes for a round: it signs,
// verifies each peer's partial signature, recovers the beacon and verifies that.
func measureDrandRound(count int) (elapsed time.Duration, err error) {
	scheme := drand.NewPedersenBLSUnchained()
	signer, secret := scheme.ThresholdScheme, share.NewPriPoly(scheme.KeyGroup, committeeThreshold, nil, random.New())
	public, shares := secret.Commit(nil), secret.Shares(committeeSize)
	for range count {
		digest := random.Bits(256, false, random.New())
		partials := make([][]byte, committeeSize)
		for index := 1; index < committeeSize; index++ {
			if partials[index], err = signer.Sign(shares[index], digest); err != nil {
				return 0, err
			}
		}
		start := time.Now()
		partials[0], err = signer.Sign(shares[0], digest)
		for _, partial := range partials[1:] {
			err = errors.Join(err, signer.VerifyPartial(public, digest, partial))
		}
		beacon, recoverErr := signer.Recover(public, digest, partials[:committeeThreshold], committeeThreshold, committeeSize)
		if err = errors.Join(err, recoverErr, signer.VerifyRecovered(public.Commit(), digest, beacon)); err != nil {
			return 0, err
		}
		elapsed += time.Since(start)
	}
	return elapsed, nil
}

func newCommittee() (*threshold.Committee, []*threshold.SecretShare, error) {
	coefficients := make(polynomial.Polynomial, committeeThreshold)
	for index := range coefficients {
		coefficients[index] = curve.NewScalar()
	}
	epoch := &network.VerifiedEpoch{Roster: &network.Roster{Threshold: committeeThreshold}}
	publicKey := curve.MultiplyGenerator(&coefficients[0])
	epoch.Record.PublicKey = publicKey.Bytes()
	var secrets []*threshold.SecretShare
	for index := range committeeSize {
		value := coefficients.Eval(new(fr.Element).SetInt64(int64(index + 1)))
		secret, err := threshold.ParseSecretShare(value.Marshal())
		if err != nil {
			return nil, nil, err
		}
		secrets, epoch.Record.VerificationKeys = append(secrets, secret), append(epoch.Record.VerificationKeys, secret.ComputeVerificationKey())
	}
	committee, err := threshold.NewCommittee(epoch)
	return committee, secrets, err
}

// measureCombinerRound times the curve work of a keyper that combines a round, which is the
// most that a keyper does. It hashes, signs, combines and verifies for the key and for the signature.
func measureCombinerRound(count int) (elapsed time.Duration, err error) {
	committee, secrets, err := newCommittee()
	if err != nil {
		return 0, err
	}
	for range 2 * count {
		round := network.Round(rand.Uint64())
		indexes, shares := make([]network.KeyperIndex, committeeThreshold), make([]threshold.Share, committeeThreshold)
		message := threshold.HashRound(round)
		for position, index := range rand.Perm(committeeSize)[:committeeThreshold] {
			indexes[position], shares[position] = network.KeyperIndex(index), secrets[index].Sign(message)
		}
		start := time.Now()
		message = threshold.HashRound(round)
		shares[0] = secrets[indexes[0]].Sign(message)
		value, err := committee.Combine(indexes, shares)
		if err != nil || !committee.Verify(message, value) {
			return 0, errors.Join(errors.New("the combined value is invalid"), err)
		}
		elapsed += time.Since(start)
	}
	return elapsed, nil
}
