package dkg

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// buildEntries returns the entries of a DKG in which every member answers. It
// signs reviews and endorsements directly, which avoids the cubic cost of running all members.
func buildEntries(h *harness) (entries [][]byte) {
	members := listRange(0, index(len(h.keys)-1))
	for _, member := range members {
		require.NoError(h, h.postEntry(h.buildDealing(member, func(*dealing) {})))
	}
	h.closePhase()
	for _, member := range members {
		require.NoError(h, h.postEntry(h.signEntry(member, KindReview, encodeDealerList(nil))))
	}
	h.closePhase()
	for _, member := range members {
		signature := network.Sign(h.keys[member], h.board.epochHash)
		require.NoError(h, h.postEntry(h.signEntry(member, KindEndorsement, slices.Concat(h.board.epochHash[:], signature[:]))))
	}
	h.closePhase()
	for _, entry := range h.board.GetEntries() {
		entries = append(entries, entry.Bytes())
	}
	return entries
}

// BenchmarkDKG measures all work of one node in one DKG.
func BenchmarkDKG(b *testing.B) {
	for _, size := range [][2]int{{64, 43}, {256, 171}} {
		b.Run(fmt.Sprintf("%d-of-%d", size[1], size[0]), func(b *testing.B) {
			h := newHarness(b, size[0], size[1])
			entries := buildEntries(h)
			for _, role := range []network.Role{network.RoleKeyper, network.RoleRegistry} {
				b.Run(string(role), func(b *testing.B) {
					for b.Loop() {
						node := &harness{TB: b, session: NewSession(network.Hash{1}, 5, h.session.roster), keys: h.keys, participants: map[index]*Participant{}}
						node.board = NewBoard(node.session)
						for _, data := range entries {
							if role == network.RoleKeyper {
								node.computeStep(index(size[1] - 1))
							}
							require.NoError(node, node.postEntry(data))
						}
					}
					b.ReportMetric(float64(len(slices.Concat(entries...))), "board-bytes")
				})
			}
		})
	}
}

func BenchmarkStep(b *testing.B) {
	h := newHarness(b, 64, 43)
	data := h.buildDealing(0, func(*dealing) {})
	entry, err := h.session.Verify(data)
	require.NoError(h, err)
	secrets, err := h.session.readDealerSecrets(rand.Reader)
	require.NoError(h, err)
	scalar := curve.NewScalar()
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"deal", func() { h.session.newDealing(0, secrets, func() {}) }},
		{"parse-dealing", func() { _, _ = h.session.Parse(data) }},
		{"verify-dealing", func() { _, _ = h.session.Verify(data) }},
		{"diffie-hellman", func() { curve.MultiplySecretG1(&entry.dealing.ephemeralKey, &scalar) }},
		{"verify-share", func() { entry.dealing.commitments.verifyShare(42, &scalar) }},
		{"compute-record", func() { h.board.dealers[0].dealing = entry.dealing; h.board.computeRecord() }},
	} {
		b.Run(step.name, func(b *testing.B) {
			for b.Loop() {
				step.run()
			}
		})
	}
}

// BenchmarkCoverage measures the work for one dealing with 21 of 64 members covered.
func BenchmarkCoverage(b *testing.B) {
	h := newCoverageHarness(b, 64, 43, listRange(43, 63)...)
	d := h.buildCoveredDealing(0, func(*dealing) {})
	proof, key := d.prove(), deriveDecryptionKey(getSeed(63))
	b.Run("prove", func(b *testing.B) {
		for b.Loop() {
			d.prove()
		}
		b.ReportMetric(float64(len(proof.encode())), "proof-bytes")
	})
	b.Run("verify", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, h.session.VerifyCoverage(d.entry, proof.encode(), func() {}))
		}
	})
	b.Run("decrypt", func(b *testing.B) {
		for b.Loop() {
			_, err := d.statement.decrypt(proof, 63, &key)
			require.NoError(b, err)
		}
	})
}
