package bid

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

type fixture struct {
	network *networktest.Network
	target  Target
	key     network.G2
	sealer  *Sealer
	opener  *Opener
	trader  ed25519.PrivateKey
}

func newFixture(t testing.TB) *fixture {
	t.Helper()
	n := networktest.New(t, networktest.Options{})
	return newTargetFixture(t, n, NewTarget(n.Chain.ID, n.GetEpoch(1).Verified, 7), n.ComputeRelease(7).Key)
}

func newTargetFixture(t testing.TB, n *networktest.Network, target Target, key network.G2) *fixture {
	t.Helper()
	f := &fixture{network: n, target: target, key: key, trader: n.DeriveKey("trader")}
	var err error
	if f.sealer, err = NewSealer(f.target); err != nil {
		t.Fatal(err)
	}
	if f.opener, err = NewOpener(f.target, key); err != nil {
		t.Fatal(err)
	}
	return f
}

func sealBid(t testing.TB, encapsulation *Encapsulation, payload []byte) *Sealed {
	t.Helper()
	sealed, err := encapsulation.Seal(NewID(), payload)
	if err != nil {
		t.Fatal(err)
	}
	return sealed
}

func (f *fixture) openBids(t testing.TB, bids ...*Sealed) []Result {
	t.Helper()
	points, _ := DecodePoints(bids)
	results, err := f.opener.Open(bids, points)
	if err != nil {
		t.Fatal(err)
	}
	return results
}

func TestEverySizeClassOpens(t *testing.T) {
	f := newFixture(t)
	for size, class := range map[int]int{0: 256, 1: 256, 256: 256, 257: 512, 1024: 1024, 8193: 16384, MaxPayloadSize: 16384} {
		payload := make([]byte, size)
		_, _ = f.network.NewRandom("payload").Read(payload)
		sealed := sealBid(t, f.sealer.Encapsulate(f.trader), payload)
		if err := sealed.VerifySignature(f.target.NetworkID); err != nil || len(sealed.Bytes()) != class+207 {
			t.Errorf("size %d: %d sealed bytes, expected %d (error %v)", size, len(sealed.Bytes()), class+207, err)
		}
		if result := f.openBids(t, sealed)[0]; result.Invalid || !bytes.Equal(result.Payload, payload) {
			t.Errorf("size %d: opened payload differs", size)
		}
	}
}

func parseBid(t testing.TB, data []byte) *Sealed {
	t.Helper()
	sealed, err := Parse(data)
	if err != nil {
		t.Fatal(err)
	}
	return sealed
}

func TestSizeLimits(t *testing.T) {
	f := newFixture(t)
	if _, err := f.sealer.Encapsulate(f.trader).Seal(ID{}, make([]byte, MaxPayloadSize+1)); !errors.Is(err, ErrOversized) {
		t.Errorf("oversized payload: error %v, expected ErrOversized", err)
	}
	data, acceptedCount := append([]byte{roundFormat}, make([]byte, MaxSealedSize)...), 0
	for size := range len(data) + 1 {
		_, err := Parse(data[:size])
		if err == nil {
			acceptedCount++
		}
		if errors.Is(err, ErrOversized) != (size > MaxSealedSize) {
			t.Fatalf("size %d: error %v", size, err)
		}
	}
	if acceptedCount != 7 {
		t.Errorf("accepted %d sizes, expected 7", acceptedCount)
	}
}

func TestAnyFlippedBitIsRefused(t *testing.T) {
	f := newFixture(t)
	sealed := sealBid(t, f.sealer.Encapsulate(f.trader), []byte("price 7"))
	points, _ := DecodePoints([]*Sealed{sealed})
	key := f.opener.DeriveKeys([]KeyRequest{{Trader: sealed.Trader, Point: points[0]}})[0]
	if _, err := sealed.Decrypt(key); err != nil || sealed.VerifySignature(network.Hash{1}) == nil {
		t.Fatalf("expected the bid to decrypt, and not to verify in another network (error %v)", err)
	}
	for bit := range 8 * len(sealed.Bytes()) {
		data := bytes.Clone(sealed.Bytes())
		data[bit/8] ^= 1 << (bit % 8)
		changed, err := Parse(data)
		if err != nil {
			continue
		}
		if changed.VerifySignature(f.target.NetworkID) == nil {
			t.Fatalf("bit %d: the signature verifies", bit)
		}
		if _, err := changed.Decrypt(key); err == nil && bit/8 < len(data)-signatureSize {
			t.Fatalf("bit %d: the ciphertext authenticates", bit)
		}
	}
}

// buildInvalidBids returns correctly signed bids that must open as invalid.
func (f *fixture) buildInvalidBids(t testing.TB, encapsulation *Encapsulation) map[string]*Sealed {
	bids := map[string]*Sealed{}
	addBid := func(name string, payloadSize int, edit func(*Encapsulation, []byte)) {
		changed, plaintext := *encapsulation, padPayload(make([]byte, payloadSize))
		edit(&changed, plaintext)
		bids[name] = parseBid(t, changed.sealPlaintext(ID{1}, make([]byte, 12), plaintext))
	}
	addBid("non-zero padding", 5, func(_ *Encapsulation, plaintext []byte) { plaintext[len(plaintext)-1] = 1 })
	addBid("length beyond the size class", 5, func(_ *Encapsulation, plaintext []byte) { plaintext[0] = 0xff })
	addBid("size class too large", 300, func(_ *Encapsulation, plaintext []byte) { plaintext[0] = 0 })
	addBid("wrong key", 5, func(e *Encapsulation, _ []byte) { e.cipher = new(Key).newCipher() })
	addBid("encapsulation of another trader", 5, func(e *Encapsulation, _ []byte) { e.trader = f.network.DeriveKey("other trader") })
	for name, point := range map[string]network.G1{"identity": {0xc0}, "outside the subgroup": {0x80}, "not compressed": {1}} {
		addBid("U is "+name, 5, func(e *Encapsulation, _ []byte) { e.point, e.cipher = point, new(Key).newCipher() })
	}
	return bids
}

func TestWronglySealedBidsAreInvalidAndAffectNoOther(t *testing.T) {
	f := newFixture(t)
	encapsulation := f.sealer.Encapsulate(f.trader)
	valid := sealBid(t, encapsulation, []byte("valid"))
	for name, sealed := range f.buildInvalidBids(t, encapsulation) {
		results := f.openBids(t, valid, sealed, valid)
		if !results[1].Invalid || results[1].Payload != nil || string(results[0].Payload) != "valid" || string(results[2].Payload) != "valid" {
			t.Errorf("%s: results %+v", name, results)
		}
		if _, pointValid := DecodePoints([]*Sealed{sealed}); pointValid[0] == strings.HasPrefix(name, "U is") {
			t.Errorf("%s: DecodePoints returned valid = %t", name, pointValid[0])
		}
	}
}

func TestBatchWithSharedEncapsulationsOpensInOrder(t *testing.T) {
	f := newFixture(t)
	var encapsulations []*Encapsulation
	for i := range BatchSize + 3 {
		encapsulations = append(encapsulations, f.sealer.Encapsulate(f.network.DeriveKey(fmt.Sprint(i%5))))
	}
	var bids []*Sealed
	for i := range 2 * len(encapsulations) {
		bids = append(bids, sealBid(t, encapsulations[i%len(encapsulations)], fmt.Append(nil, i)))
	}
	points, _ := DecodePoints(bids)
	requests := make([]KeyRequest, len(bids))
	for i := range bids {
		requests[i] = KeyRequest{Trader: bids[i].Trader, Point: points[i]}
	}
	// Open would hide a wrong key behind its second attempt.
	for i, key := range f.opener.DeriveKeys(requests) {
		if payload, err := bids[i].Decrypt(key); err != nil || string(payload) != fmt.Sprint(i) {
			t.Fatalf("bid %d: payload %q, error %v", i, payload, err)
		}
	}
	points[0], points[1] = points[2], Point{}
	if results, err := f.opener.Open(bids[:2], points[:2]); err != nil || results[0].Invalid || results[1].Invalid {
		t.Errorf("a damaged stored point made a bid invalid (error %v)", err)
	}
}

func TestWrongRoundKeyIsAnErrorAndNotInvalid(t *testing.T) {
	f := newFixture(t)
	sealed := sealBid(t, f.sealer.Encapsulate(f.trader), nil)
	otherRound := f.target
	otherRound.Round++
	for name, test := range map[string]struct {
		target Target
		key    network.G2
	}{
		"key of another round": {f.target, f.network.ComputeRelease(8).Key},
		"key of another epoch": {f.target, f.network.GetEpoch(2).ComputeRelease(7).Key},
		"bid of another round": {otherRound, f.network.ComputeRelease(8).Key},
	} {
		opener, err := NewOpener(test.target, test.key)
		if err != nil {
			t.Fatal(err)
		}
		points, _ := DecodePoints([]*Sealed{sealed})
		if results, err := opener.Open([]*Sealed{sealed}, points); err == nil {
			t.Errorf("%s: results %+v, expected an error", name, results)
		}
	}
}

func TestInvalidTargetsAreRefused(t *testing.T) {
	f := newFixture(t)
	for _, target := range []Target{{Round: 1, PublicKey: network.G1{0xc0}}, {Round: 1, PublicKey: network.G1{0x80}}, {PublicKey: f.target.PublicKey}} {
		if _, err := NewSealer(target); err == nil {
			t.Errorf("accepted round %d with public key %s", target.Round, target.PublicKey)
		}
	}
	if _, err := NewOpener(f.target, network.G2{0xc0}); err == nil {
		t.Error("accepted the identity as a round key")
	}
}

func FuzzParse(f *testing.F) {
	fixture := newFixture(f)
	f.Add(sealBid(f, fixture.sealer.Encapsulate(fixture.trader), []byte("seed")).Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if sealed, err := Parse(data); err == nil && fixture.opener.target.CheckBid(sealed) == nil {
			if result := fixture.openBids(t, sealed)[0]; !result.Invalid && string(result.Payload) != "seed" {
				t.Fatalf("a changed bid opened to %q", result.Payload)
			}
		}
	})
}

// FuzzPadding checks that exactly one plaintext opens to each payload.
func FuzzPadding(f *testing.F) {
	fixture, key := newFixture(f), Key{1}
	encapsulation := fixture.sealer.Encapsulate(fixture.trader)
	encapsulation.cipher = key.newCipher()
	f.Add([]byte{0, 1, 7}, uint8(0))
	f.Fuzz(func(t *testing.T, prefix []byte, class uint8) {
		plaintext := make([]byte, lengthSize+minSizeClass<<(class%7))
		copy(plaintext, prefix)
		payload, err := parseBid(t, encapsulation.sealPlaintext(ID{}, make([]byte, 12), plaintext)).Decrypt(key)
		if err == nil && !bytes.Equal(padPayload(payload), plaintext) {
			t.Fatalf("accepted a second padding of %x", payload)
		}
	})
}
