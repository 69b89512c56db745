package proof

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/hashpath"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxPathLength hashes let 64 receipts share a signature, which then costs less than their paths. Earlier verifiers have the same limit.
const maxPathLength = 6

// ReceiptPath holds the sibling hashes from a receipt up to the root that the gateway has signed. It is empty if
// the gateway signed the receipt alone. The bytes are kept as a string, so that receipts can be compared with ==.
type ReceiptPath string

// MarshalText returns hexadecimal text.
func (p ReceiptPath) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, []byte(p)), nil }

// UnmarshalText parses hexadecimal text.
func (p *ReceiptPath) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, bytes.TrimSpace(text))
	if err != nil {
		return fmt.Errorf("receipt path: %w", err)
	}
	*p = ReceiptPath(decoded)
	return nil
}

func buildRootStatement(marketID, root network.Hash) *digest.Builder {
	return digest.New("tuvalo/receipt-root/v1").AddFixed(marketID[:]).AddFixed(root[:])
}

// startPath appends the digest of the receipt's time, if it has one. As the receipt's first sibling, the time
// needs no signature of its own, and a verifier that does not know it sees an ordinary path.
func (r *Receipt) startPath(path []byte, marketID network.Hash) []byte {
	if r.ReceivedAt == 0 {
		return path
	}
	sibling := buildTimesStatement(marketID, []network.Hash{r.BidHash}, []ReceiptTime{r.ReceivedAt}).Sum()
	return append(path, sibling[:]...)
}

// buildSignedStatement returns what the gateway's signature covers: the receipt, or the root that its path leads to.
func (r *Receipt) buildSignedStatement(marketID network.Hash) (*digest.Builder, error) {
	statement := r.buildStatement(marketID)
	if r.Path == "" {
		return statement, nil
	}
	if len(r.Path)%sha256.Size != 0 || len(r.Path) > maxPathLength*sha256.Size {
		return nil, fmt.Errorf("path has %d bytes, expected up to %d hashes of %d", len(r.Path), maxPathLength, sha256.Size)
	}
	return buildRootStatement(marketID, hashpath.ComputeRoot(statement.Sum(), []byte(r.Path))), nil
}

// SignReceipts is Sign for each of receipts, with one signature for up to 64 of them, or 32 if any has a time.
// A path shows how many receipts were signed together, so they should all go to one client.
func SignReceipts(receipts []Receipt, key ed25519.PrivateKey, marketID network.Hash, rosterVersion uint64) {
	groupSize := 1 << maxPathLength
	if slices.ContainsFunc(receipts, func(receipt Receipt) bool { return receipt.ReceivedAt != 0 }) {
		groupSize /= 2
	}
	for group := range slices.Chunk(receipts, groupSize) {
		if len(group) == 1 {
			group[0].Sign(key, marketID, rosterVersion)
			continue
		}
		paths := make([][]byte, len(group))
		var signature GatewaySignature
		signature.signStatement(key, rosterVersion, buildRootStatement(marketID, buildPaths(group, paths, marketID)))
		for i := range group {
			group[i].GatewaySignature, group[i].Path = signature, ReceiptPath(paths[i])
		}
	}
}

// buildPaths returns the root of receipts, and sets paths to each one's path to it.
func buildPaths(receipts []Receipt, paths [][]byte, marketID network.Hash) network.Hash {
	leaves := make([]network.Hash, len(receipts))
	for i := range receipts {
		paths[i] = receipts[i].startPath(make([]byte, 0, maxPathLength*sha256.Size), marketID)
		leaves[i] = hashpath.ComputeRoot(receipts[i].buildStatement(marketID).Sum(), paths[i])
	}
	return hashpath.BuildPaths(leaves, paths)
}

// ReceiptVerifier verifies the receipts of one response, and checks a signature that they share only once.
// The zero value is ready and safe for concurrent use.
type ReceiptVerifier struct {
	// checks maps a signedDigest to its func() bool.
	checks sync.Map
}

type signedDigest struct {
	signer    network.Identity
	digest    network.Hash
	signature network.Signature
}

// VerifyReceipt has the result of receipt.Verify(chain).
func (v *ReceiptVerifier) VerifyReceipt(chain *network.Chain, receipt *Receipt) error {
	return receipt.verifyWith(chain, func(signer network.Identity, digest network.Hash, signature network.Signature) bool {
		key := signedDigest{signer, digest, signature}
		check, found := v.checks.Load(key)
		if !found {
			check, _ = v.checks.LoadOrStore(key, sync.OnceValue(func() bool { return signer.Verify(digest, signature) }))
		}
		return check.(func() bool)()
	})
}
