package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// payloadSize fills the smallest size class.
const payloadSize = 256

func drawMessages(count, size int) [][]byte {
	messages := make([][]byte, count)
	for i := range messages {
		messages[i] = make([]byte, size)
		_, _ = rand.Read(messages[i]) // Read never returns an error.
	}
	return messages
}

// auction is one round under a new key, with one bid from each trader.
type auction struct {
	target   bid.Target
	roundKey network.G2
	sealer   *bid.Sealer
	traders  []ed25519.PrivateKey
	payloads [][]byte
	sealed   [][]byte
}

func newAuction(count int) (a *auction, err error) {
	const round = 1000
	secret := curve.NewScalar()
	identity := threshold.HashRound(round).GetPoint()
	publicKey, roundKey := curve.MultiplyGenerator(&secret), curve.MultiplySecretG2(&identity, new(curve.DecomposeSecret(&secret)))
	a = &auction{
		target:   bid.Target{Round: round, Epoch: 1, PublicKey: publicKey.Bytes()},
		roundKey: roundKey.Bytes(),
		payloads: drawMessages(count, payloadSize),
	}
	for _, seed := range drawMessages(count, ed25519.SeedSize) {
		a.traders = append(a.traders, ed25519.NewKeyFromSeed(seed))
	}
	a.sealer, err = bid.NewSealer(a.target)
	return a, err
}

// seal seals every payload with the encapsulation that encapsulate returns for its index.
func (a *auction) seal(encapsulate func(index int) (*bid.Encapsulation, error)) (time.Duration, error) {
	start := time.Now()
	for i, payload := range a.payloads {
		encapsulation, err := encapsulate(i)
		if err != nil {
			return 0, err
		}
		sealed, err := encapsulation.Seal(bid.NewID(), payload)
		if err != nil {
			return 0, err
		}
		a.sealed = append(a.sealed, sealed.Bytes())
	}
	return time.Since(start), nil
}

func (a *auction) encapsulate(index int) (*bid.Encapsulation, error) {
	return a.sealer.Encapsulate(a.traders[index]), nil
}

// open times everything from the bytes of the round key and the bids to the payloads, and then checks
// those. It leaves out the traders' signatures, which gateways verify before they acknowledge a bid.
func (a *auction) open() (time.Duration, error) {
	start := time.Now()
	opener, err := bid.NewOpener(a.target, a.roundKey)
	if err != nil {
		return 0, err
	}
	bids := make([]*bid.Sealed, len(a.sealed))
	for i, data := range a.sealed {
		if bids[i], err = bid.Parse(data); err != nil {
			return 0, err
		}
	}
	points, valid := bid.DecodePoints(bids)
	results, err := opener.Open(bids, points)
	elapsed := time.Since(start)
	if err != nil {
		return 0, err
	}
	for i, payload := range a.payloads {
		if !valid[i] || results[i].Invalid || !bytes.Equal(results[i].Payload, payload) {
			return 0, fmt.Errorf("bid %d does not open to its payload", i)
		}
	}
	return elapsed, nil
}

func measureOpen(count int) (time.Duration, error) {
	a, err := newAuction(count)
	if err != nil {
		return 0, err
	}
	if _, err := a.seal(a.encapsulate); err != nil {
		return 0, err
	}
	return a.open()
}

// measureSeal times sealing with the encapsulations of prepare's result, and then opens the bids.
func measureSeal(count int, prepare func(a *auction) func(index int) (*bid.Encapsulation, error)) (time.Duration, error) {
	a, err := newAuction(count)
	if err != nil {
		return 0, err
	}
	elapsed, err := a.seal(prepare(a))
	if err == nil {
		_, err = a.open()
	}
	return elapsed, err
}

func measureFreshSeal(count int) (time.Duration, error) {
	return measureSeal(count, func(a *auction) func(int) (*bid.Encapsulation, error) { return a.encapsulate })
}

func measurePreparedSeal(count int) (time.Duration, error) {
	return measureSeal(count, func(a *auction) func(int) (*bid.Encapsulation, error) {
		var prepared []*bid.Encapsulation
		for _, trader := range a.traders {
			prepared = append(prepared, a.sealer.Encapsulate(trader))
		}
		return func(index int) (*bid.Encapsulation, error) { return prepared[index], nil }
	})
}

// measureFirstSeal includes the pairing that a trader computes once per round. Kyber repeats it for
// every message.
func measureFirstSeal(count int) (time.Duration, error) {
	return measureSeal(count, func(a *auction) func(int) (*bid.Encapsulation, error) {
		return func(index int) (*bid.Encapsulation, error) {
			sealer, err := bid.NewSealer(a.target)
			if err != nil {
				return nil, err
			}
			return sealer.Encapsulate(a.traders[index]), nil
		}
	})
}
