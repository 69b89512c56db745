package bid

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
)

func TestVectors(t *testing.T) { checkVectors(t, newFixture(t), "bid.json") }

// In these vectors, epoch is the auction's number, epoch_hash its identity and round_key its key.
func TestAuctionVectors(t *testing.T) { checkVectors(t, newAuctionFixture(t), "auction_bid.json") }

func checkVectors(t *testing.T, f *fixture, fileName string) {
	random := f.network.NewRandom("bid vectors")
	var encapsulation *Encapsulation
	var valid []map[string]any
	for i, payload := range [][]byte{{}, []byte(`{"price":"101.25"}`), bytes.Repeat([]byte{0xab}, 256), bytes.Repeat([]byte{0}, 257)} {
		scalar, err := curve.ReadScalar(random)
		if err != nil {
			t.Fatal(err)
		}
		encapsulation = f.sealer.encapsulate(f.trader, &scalar)
		id, nonce := ID{15: byte(i)}, bytes.Repeat([]byte{byte(i + 1)}, 12)
		sealed := parseBid(t, encapsulation.sealPlaintext(id, nonce, padPayload(payload)))
		if result := f.openBids(t, sealed)[0]; result.Invalid || !bytes.Equal(result.Payload, payload) {
			t.Errorf("vector %d does not open", i)
		}
		value := f.sealer.powers.Raise(&scalar)
		key := f.target.DeriveKey(&value, sealed.Trader, sealed.Point)
		valid = append(valid, map[string]any{
			"payload": hex.EncodeToString(payload), "bid_id": id, "scalar": hex.EncodeToString(scalar.Marshal()), "nonce": hex.EncodeToString(nonce),
			"point": sealed.Point, "pairing_value": hex.EncodeToString(value.Marshal()), "key": hex.EncodeToString(key[:]),
			"sealed": hex.EncodeToString(sealed.Bytes()), "bid_hash": sealed.ComputeHash(), "lookup_digest": ComputeLookupDigest(f.sealer.marketID, sealed.Trader, id),
		})
	}
	invalid := map[string]string{}
	for name, sealed := range f.buildInvalidBids(t, encapsulation) {
		invalid[name] = hex.EncodeToString(sealed.Bytes())
	}
	f.network.CheckVectors("../testdata/vectors/"+fileName, map[string]any{
		"network_id": f.target.NetworkID, "round": f.target.Round, "epoch": f.target.Epoch, "epoch_hash": f.target.EpochHash, "public_key": f.target.PublicKey,
		"round_key": f.key, "trader_seed": hex.EncodeToString(f.trader.Seed()), "valid": valid, "invalid": invalid,
	})
}
