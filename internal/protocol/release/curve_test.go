package release_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// signRound returns the key shares of a threshold of keypers that are spread over the committee.
func signRound(epoch *networktest.Epoch, round network.Round) (indexes []network.KeyperIndex, shares []*release.Share) {
	count := epoch.Committee.GetThreshold()
	for position := range count {
		index := position * len(epoch.Keypers) / count
		indexes, shares = append(indexes, network.KeyperIndex(index)), append(shares, new(epoch.SecretShares[index].Sign(threshold.HashRound(round))))
	}
	return indexes, shares
}

func TestCurveBackendAcceptsOnlyRightValues(t *testing.T) {
	fixture := networktest.New(t, networktest.Options{})
	epoch, backend := fixture.GetEpoch(1), release.NewCurveBackend(threshold.NewRoundDomain(fixture.Chain), nil)
	expected, other := epoch.ComputeRelease(7), epoch.ComputeRelease(8)
	statements := []release.Statement{backend.NewStatement(epoch.Verified, 7, nil), backend.NewStatement(epoch.Verified, 7, &expected.Key)}
	indexes, shares := signRound(epoch, 7)
	if key, valid := backend.Combine(statements[:1], indexes, [][]*release.Share{shares}); !valid || key[0] != expected.Key || !statements[0].VerifyShare(indexes[0], shares[0]) {
		t.Fatalf("combined %s, valid %t, expected %s", key, valid, expected.Key)
	}
	for name, share := range map[string]*release.Share{"another keyper's": shares[1], "off the curve": {1}, "identity": {0x40}} {
		if _, valid := backend.Combine(statements[:1], indexes, [][]*release.Share{{share, shares[1], shares[2]}}); valid || statements[0].VerifyShare(indexes[0], share) {
			t.Errorf("accepted a share that is %s", name)
		}
	}
	if !backend.Verify(statements, []network.G2{expected.Key, expected.Signature}) || !backend.Verify(statements[:1], []network.G2{expected.Key}) {
		t.Error("refused a right release")
	}
	for _, values := range [][]network.G2{{expected.Signature, expected.Key}, {expected.Key, other.Signature}, {other.Key}, {{0xc0}}} {
		if backend.Verify(statements[:len(values)], values) {
			t.Errorf("accepted %s", values)
		}
	}
}

// savedShares is the release.Secrets of a keyper that has saved shares, from round 1.
type savedShares struct {
	secret *threshold.SecretShare
	shares []*release.Share
}

func (s savedShares) GetSecretShare(network.Epoch) (*threshold.SecretShare, bool) {
	return s.secret, true
}

func (s savedShares) LoadKeyShares([]*network.ScheduleEntry, network.Round, release.HashRoundsFunc) []*release.Share {
	return s.shares
}

// saveShares returns keyper 0's shares of the first roundCount rounds, and the keys of those rounds.
func saveShares(epoch *networktest.Epoch, roundCount int) (saved savedShares, keys []network.G2) {
	saved.secret = epoch.SecretShares[0]
	for index, share := range saved.secret.SignAll(threshold.HashRounds(1, roundCount)) {
		saved.shares, keys = append(saved.shares, &share), append(keys, epoch.ComputeRelease(network.Round(index+1)).Key)
	}
	return saved, keys
}

// verifyAfterLoad verifies keys on a new backend that has loaded saved.
func verifyAfterLoad(chain *network.Chain, epoch *networktest.Epoch, saved savedShares, keys []network.G2) (isValid bool, hashCount uint64) {
	backend := release.NewCurveBackend(threshold.NewRoundDomain(chain), saved)
	statements := make([]release.Statement, len(keys))
	for index := range statements {
		statements[index] = backend.NewStatement(epoch.Verified, network.Round(index+1), nil)
	}
	backend.LoadKeyShares(nil, 1, statements, false)
	isValid = backend.Verify(statements, keys)
	return isValid, backend.Counts.Hash.Load()
}

func TestSavedSharesReplaceHashesAndAcceptOnlyRightKeys(t *testing.T) {
	t.Parallel()
	fixture := networktest.New(t, networktest.Options{})
	epoch := fixture.GetEpoch(1)
	for _, roundCount := range []int{1, 2, 41} {
		saved, keys := saveShares(epoch, roundCount)
		isValid, hashCount := verifyAfterLoad(fixture.Chain, epoch, saved, keys)
		require.True(t, isValid)
		require.Zero(t, hashCount)

		for _, index := range []int{0, roundCount / 2, roundCount - 1} {
			wrongKeys := slices.Clone(keys)
			wrongKeys[index] = epoch.ComputeRelease(100).Key
			isValid, _ = verifyAfterLoad(fixture.Chain, epoch, saved, wrongKeys)
			require.False(t, isValid, "key %d of %d is that of another round", index, roundCount)
		}
		for _, wrongShare := range []*release.Share{nil, {1}, new(saved.secret.Sign(threshold.HashRound(100)))} {
			saved.shares[0] = wrongShare
			isValid, _ = verifyAfterLoad(fixture.Chain, epoch, saved, keys)
			require.True(t, isValid, "a missing or wrong saved share made %d valid keys fail", roundCount)
		}
	}
}

// BenchmarkVerifyKeys times a keyper's verification of a backlog's keys.
func BenchmarkVerifyKeys(b *testing.B) {
	fixture := networktest.New(b, networktest.Options{})
	epoch := fixture.GetEpoch(1)
	saved, keys := saveShares(epoch, 1024)
	for _, keyCount := range []int{256, 512, 1024} {
		for _, shareCount := range []int{0, keyCount} {
			b.Run(fmt.Sprintf("%d-keys-%d-shares", keyCount, shareCount), func(b *testing.B) {
				for b.Loop() {
					verifyAfterLoad(fixture.Chain, epoch, savedShares{saved.secret, saved.shares[:shareCount]}, keys[:keyCount])
				}
			})
		}
	}
}

// BenchmarkOperations times the terms of the roofline at 43 of 64.
func BenchmarkOperations(b *testing.B) {
	fixture := networktest.New(b, networktest.Options{Keypers: 64})
	epoch, backend := fixture.GetEpoch(1), release.NewCurveBackend(threshold.NewRoundDomain(fixture.Chain), nil)
	indexes, shares := signRound(epoch, 1)
	var statements []release.Statement
	var keys []network.G2
	for round := network.Round(1); round <= 32; round++ {
		statements, keys = append(statements, backend.NewStatement(epoch.Verified, round, nil)), append(keys, epoch.ComputeRelease(round).Key)
	}
	message := threshold.HashRound(1)
	for _, operation := range []struct {
		name string
		run  func()
	}{
		{"hash", func() { threshold.HashRound(1) }},
		{"sign", func() { epoch.SecretShares[0].Sign(message) }},
		{"combine_and_verify", func() { backend.Combine(statements[:1], indexes, [][]*release.Share{shares}) }},
		{"verify_1", func() { backend.Verify(statements[:1], keys[:1]) }},
		{"verify_2", func() { backend.Verify(statements[:2], keys[:2]) }},
		{"verify_32", func() { backend.Verify(statements, keys) }},
	} {
		b.Run(operation.name, func(b *testing.B) {
			for b.Loop() {
				operation.run()
			}
		})
	}
}
