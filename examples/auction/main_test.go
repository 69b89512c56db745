package main

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"io"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/examples/auction/secondprice"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

func TestSettleRounds(t *testing.T) {
	cluster := devnettest.Start(t, devnet.Options{RegistryCount: 1, GatewayCount: 1})
	connection, exchange := devnettest.Connect(t, cluster)
	ctx, cancel := context.WithCancel(devnettest.NewContext(t))
	defer cancel()
	_, rival, _ := ed25519.GenerateKey(nil)
	if err := exchange.EnrollTraders(ctx, client.Trader{Identity: network.GetIdentity(rival)}); err != nil {
		t.Fatal(err)
	}
	// The winner bids last. If a round closes in between, bid again in a more distant one.
	var round network.Round
	err := client.ErrTooLate
	for offset := uint64(5); errors.Is(err, client.ErrTooLate); offset *= 2 {
		round, err = connection.FindRoundAfter(ctx, offset)
		for _, offer := range []struct {
			key     ed25519.PrivateKey
			payload string
		}{{rival, "900"}, {rival, "not a price"}, {cluster.TraderKey, "1250\n"}} {
			if err == nil {
				sealed, sealError := connection.Seal(ctx, offer.key, round, []byte(offer.payload))
				if err = sealError; err == nil {
					_, err = connection.Submit(ctx, sealed)
				}
			}
		}
	}
	if err != nil {
		t.Fatal(err)
	}

	reader, writer := io.Pipe()
	done := make(chan struct{})
	go func() {
		defer close(done)
		writer.CloseWithError(settleRounds(ctx, settings{cluster.Join(devnet.NetworkFileName), cluster.Join(devnet.ExchangeKeyFileName), uint64(round), 100}, writer))
	}()
	var settled settlement
	err = json.NewDecoder(reader).Decode(&settled)
	cancel()
	reader.Close()
	<-done
	expected := secondprice.Sale{Winner: network.GetIdentity(cluster.TraderKey), HighestBid: 1250, Price: 900}
	if err != nil || settled.Round != round || settled.Sale != expected || settled.OpenedAt.Before(cluster.Genesis.GetTriggerTime(round)) {
		t.Fatalf("settlement is %+v, %v; expected %+v in round %d", settled, err, expected, round)
	}
}
