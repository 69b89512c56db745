package demo

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/demo/secondprice"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const reservePrice = 100_00

type trader struct {
	name string
	key  ed25519.PrivateKey
}

// Auction is the checked outcome of one auction.
type Auction struct {
	*proof.Opening
	*secondprice.Sale
	BidCount int `json:"bid_count"`
}

func (d *demo) enrollTraders(ctx context.Context) error {
	var enrolments []client.Trader
	for _, name := range []string{"alder", "birch", "cedar", "hazel", "maple"} {
		_, key, err := ed25519.GenerateKey(nil)
		if err != nil {
			return err
		}
		d.traders = append(d.traders, trader{name, key})
		enrolments = append(enrolments, client.Trader{Identity: network.GetIdentity(key)})
	}
	return d.exchange.EnrollTraders(ctx, enrolments...)
}

func (d *demo) getTraderName(identity network.Identity) string {
	return d.traders[slices.IndexFunc(d.traders, func(trader trader) bool { return network.GetIdentity(trader.key) == identity })].name
}

func formatPrice(cents uint64) string { return fmt.Sprintf("$%d.%02d", cents/100, cents%100) }

type sealFunc = func(ctx context.Context, trader ed25519.PrivateKey, payload []byte) (*bid.Sealed, error)

// submitPrices seals a random price per trader, and adds it to prices under its bid hash.
func (d *demo) submitPrices(ctx context.Context, traders []trader, seal sealFunc, prices map[network.Hash]uint64) error {
	for _, trader := range traders {
		price := reservePrice + rand.Uint64N(reservePrice)
		sealed, err := seal(ctx, trader.key, strconv.AppendUint(nil, price, 10))
		if err != nil {
			return err
		}
		start := time.Now()
		receipt, err := d.client.Submit(ctx, sealed)
		if err != nil {
			return err
		}
		prices[receipt.BidHash] = price
		d.printf("    %s  sealed %x...  stored durably in %s", trader.name, sealed.Point[:12], formatLatency(time.Since(start)))
	}
	return nil
}

// settlePrices checks that bids have exactly prices, and sells to the highest.
func (d *demo) settlePrices(bids []client.OpenedBid, prices map[network.Hash]uint64) (*secondprice.Sale, error) {
	if len(bids) != len(prices) {
		return nil, fmt.Errorf("%d bids have opened, expected %d", len(bids), len(prices))
	}
	for _, opened := range bids {
		price, err := strconv.ParseUint(string(opened.Payload), 10, 64)
		if err != nil || price != prices[opened.Hash] {
			return nil, fmt.Errorf("bid %s did not open to the price that was sealed", opened.ID)
		}
		d.printf("    %s  bid %s", d.getTraderName(opened.Trader), formatPrice(price))
	}
	sale := secondprice.Settle(bids, reservePrice)
	d.printf("  Winner: %s, who bid %s and pays the second price, %s.", d.getTraderName(sale.Winner), formatPrice(sale.HighestBid), formatPrice(sale.Price))
	return sale, nil
}

// collectBids stores a random price per trader in one round after epoch. If that closes first, all bid again in a later one.
func (d *demo) collectBids(ctx context.Context, epoch network.Epoch) (network.Round, map[network.Hash]uint64, error) {
	for offset := uint64(biddingRounds); ; offset = min(2*offset, maxBiddingRounds) {
		round, roundEpoch, err := d.findRoundOfLaterEpoch(ctx, epoch, offset)
		if err != nil {
			return 0, nil, err
		}
		d.printf("  Traders seal bids to round %d under the key of epoch %d. Nobody can read them before %s.", round, roundEpoch, d.formatTriggerTime(round))
		prices := map[network.Hash]uint64{}
		seal := func(ctx context.Context, trader ed25519.PrivateKey, payload []byte) (*bid.Sealed, error) {
			return d.client.Seal(ctx, trader, round, payload)
		}
		if err := d.submitPrices(ctx, d.traders, seal, prices); !errors.Is(err, client.ErrTooLate) {
			return round, prices, err
		}
		d.printf("  This machine was too slow for round %d, so the auction starts again.", round)
	}
}

// runAuction collects bids in a round after epoch, calls afterBidding, then opens, settles and proves the round.
func (d *demo) runAuction(ctx context.Context, epoch network.Epoch, afterBidding func()) (Auction, error) {
	round, prices, err := d.collectBids(ctx, epoch)
	if err != nil {
		return Auction{}, err
	}
	afterBidding()

	opened, err := d.exchange.OpenRound(ctx, round)
	if err != nil {
		return Auction{}, err
	}
	d.printf("  Round %d opened %s after its trigger time:", round, formatLatency(time.Since(d.cluster.Genesis.GetTriggerTime(round))))
	auction := Auction{BidCount: len(opened.Bids)}
	if auction.Sale, err = d.settlePrices(opened.Bids, prices); err != nil {
		return Auction{}, err
	}
	if auction.Opening, err = d.auditRound(ctx, opened); err != nil {
		return Auction{}, err
	}
	if d.options.Report != nil {
		err = d.options.Report(auction)
	}
	return auction, err
}

// auditRound verifies the round's export as a regulator would, and then a copy without its last bid.
func (d *demo) auditRound(ctx context.Context, opened *client.OpenedRound) (*proof.Opening, error) {
	var file bytes.Buffer
	if err := d.client.ExportRound(ctx, &file, opened); err != nil {
		return nil, err
	}
	auditExport := func(export []byte) (*proof.Audit, error) {
		return proof.AuditRound(ctx, d.cluster.Genesis, bytes.NewReader(export), func(proof.AuditedBid) error { return nil })
	}
	audit, err := auditExport(file.Bytes())
	if err != nil {
		return nil, err
	}
	opening := audit.Opening
	d.printf("  Proof verified offline from the genesis: %d keypers signed key %.16s..., opened by %s.",
		len(opening.Signers), opening.Key, opening.OpenedAt.Local().Format("15:04:05.000"))
	if !opening.Anchored {
		d.printf("  The round is %s: its export has no anchor, so only the gateways vouch for its cutoff.", opening.AnchorStatus)
		return opening, nil
	}
	d.printf("  Anchored: the registry countersigned exactly these %d bids before the trigger time.", audit.BidCount)
	export := bytes.TrimSpace(file.Bytes())
	if _, err = auditExport(export[:bytes.LastIndexByte(export, '\n')]); err == nil {
		return nil, fmt.Errorf("the audit of round %d accepted an export without its last bid", audit.Round)
	}
	d.printf("  Dropping a bid afterwards fails the audit: %v.", err)
	return opening, nil
}

func formatLatency(latency time.Duration) string {
	return fmt.Sprintf("%.1f ms", latency.Seconds()*1000)
}
