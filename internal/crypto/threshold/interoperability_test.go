package threshold

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"os"
	"testing"

	kyberbls "github.com/drand/kyber-bls12381"
	"github.com/drand/kyber/sign/tbls"
)

func TestHashToCurveMatchesRFC9380(t *testing.T) {
	var vectors struct {
		Tag   string
		Cases []struct {
			Message string
			Point   string `json:"uncompressed_point"`
		}
	}
	data, err := os.ReadFile("../../../testdata/vectors/hash_to_g2.json")
	if err == nil {
		err = json.Unmarshal(data, &vectors)
	}
	if err != nil || len(vectors.Cases) != 5 {
		t.Fatalf("read %d vectors, expected 5 (error %v)", len(vectors.Cases), err)
	}
	for _, vector := range vectors.Cases {
		if actual := hex.EncodeToString(new(HashAll(Preimage{Message: []byte(vector.Message), Tag: vectors.Tag})[0].GetPoint()).Marshal()); actual != vector.Point {
			t.Errorf("message %.20q hashes to %s, expected %s", vector.Message, actual, vector.Point)
		}
	}
}

// The scheme and the message are those of drand's pedersen-bls-unchained.
func TestKyberVerifiesRoundKey(t *testing.T) {
	s, suite := newSharing(t, 7, 5), kyberbls.NewBLS12381Suite()
	signature, err := s.committee.Combine(s.signSubset(newRandom(), HashRound(0x0102), 5))
	if err != nil {
		t.Fatal(err)
	}
	publicKey, key := suite.G1().Point(), signature.Bytes()
	if err := publicKey.UnmarshalBinary(s.epoch.Record.PublicKey[:]); err != nil {
		t.Fatal(err)
	}
	for lastByte, expected := range map[byte]bool{2: true, 3: false} {
		message := sha256.Sum256([]byte{0, 0, 0, 0, 0, 0, 1, lastByte})
		if err := tbls.NewThresholdSchemeOnG2(suite).VerifyRecovered(publicKey, message[:], key[:]); (err == nil) != expected {
			t.Errorf("round 0x01%02x: error %v, expected valid = %t", lastByte, err, expected)
		}
	}
}
