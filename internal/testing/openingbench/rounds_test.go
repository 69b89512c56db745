package openingbench

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// These follow the format in bid/sealed.go.
	traderOffset, pointOffset, nonceOffset, headerSize = 17, 65, 113, 125
	lengthSize, tagSize, signatureSize                 = 2, 16, 64
	// sealingBatchSize bids share one real pairing.
	sealingBatchSize = 256
)

// mockRound holds a round's sealed bids, whose traders are random bytes and whose signatures are zero.
type mockRound struct {
	bids [][]byte
	// values holds the concatenated pairing values.
	values  []byte
	set     proof.BidSet
	release network.Release
	anchor  *tuvalov1.Anchor
}

func (r *mockRound) getValue(index uint64) []byte {
	return r.values[index*keypool.ValueSize:][:keypool.ValueSize]
}

// listMultiples returns the points U of a round's bids. That of index i is i + 1 times the generator.
func listMultiples(count int) []bls12381.G1Affine {
	_, _, generator, _ := bls12381.Generators()
	points := make([]bls12381.G1Jac, count)
	points[0].FromAffine(&generator)
	for index := 1; index < count; index++ {
		points[index].Set(&points[index-1]).AddMixed(&generator)
	}
	return bls12381.BatchJacobianToAffineG1(points)
}

// drawPayloadSize follows the scenarios' default distribution, and also returns the padded size.
func drawPayloadSize(random *rand.Rand) (size, paddedSize int) {
	index, _ := slices.BinarySearch([]float64{0.7, 0.9, 0.98, 0.995}, random.Float64())
	maxSize := 64 << (2 * index)
	return maxSize - random.IntN(maxSize/2), max(maxSize, 256)
}

func sealMockBid(source *rand.ChaCha8, target *bid.Target, point network.G1, value *bls12381.GT) (*bid.Sealed, error) {
	size, paddedSize := drawPayloadSize(rand.New(source))
	data := make([]byte, headerSize+lengthSize+paddedSize+tagSize+signatureSize)
	binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(data[:0], 1), uint64(target.Round)), uint64(target.Epoch))
	_, _ = source.Read(data[traderOffset:headerSize]) // It never fails.
	copy(data[pointOffset:], point[:])
	plaintext, key := data[headerSize:][:lengthSize+paddedSize], target.DeriveKey(value, network.Identity(data[traderOffset:]), point)
	binary.BigEndian.PutUint16(plaintext, uint16(size))
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	sealer, err := cipher.NewGCM(block)
	if err != nil {
		return nil, err
	}
	sealer.Seal(plaintext[:0], data[nonceOffset:headerSize], plaintext, data[:headerSize])
	return bid.Parse(data)
}

// sealRound needs one multiplication instead of a pairing for most bids, because consecutive points differ by the generator.
func (m *mockNetwork) sealRound(b *testing.B, round network.Round, points []bls12381.G1Affine) *mockRound {
	mock := &mockRound{bids: make([][]byte, len(points)), values: make([]byte, len(points)*keypool.ValueSize), release: m.ComputeRelease(round)}
	target, hashes := bid.NewTarget(m.Chain.ID, m.GetEntry(round).Epoch, round), make([]network.Hash, len(points))
	opener, err := bid.NewOpener(target, mock.release.Key)
	require.NoError(b, err)
	step := opener.GetPairing().PairReference(&points[0])
	var batches errgroup.Group
	batches.SetLimit(runtime.GOMAXPROCS(0))
	for first := 0; first < len(points); first += sealingBatchSize {
		batches.Go(func() error {
			source := rand.NewChaCha8([32]byte(binary.BigEndian.AppendUint64(make([]byte, 24), uint64(round)<<32+uint64(first))))
			values, value := make([]bls12381.GT, min(sealingBatchSize, len(points)-first)), opener.GetPairing().PairReference(&points[first])
			for offset := range values {
				sealed, err := sealMockBid(source, &target, points[first+offset].Bytes(), &value)
				if err != nil {
					return err
				}
				mock.bids[first+offset], hashes[first+offset], values[offset] = sealed.Bytes(), sealed.ComputeHash(), value
				value.Mul(&value, &step)
			}
			pairing.CompressValues(mock.values[:first*keypool.ValueSize], values)
			return nil
		})
	}
	require.NoError(b, batches.Wait())
	mock.set = proof.NewBidTree(hashes).ComputeBidSet(round)
	votes := networktest.SignVotes(m.Registries, len(m.Registries), mock.set.ComputeAnchorDigest(m.Chain.ID))
	mock.anchor = convert.EncodeAnchor(&proof.Anchor{BidSet: mock.set, Signatures: votes})
	return mock
}
