package proof

import (
	"crypto/ed25519"
	"fmt"
	"strings"
	"time"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// GatewaySignature is a gateway's signature on a receipt or a bid root.
type GatewaySignature struct {
	Gateway network.Identity `json:"gateway"`
	// RosterVersion names a roster that lists Gateway.
	RosterVersion uint64            `json:"roster_version"`
	Signature     network.Signature `json:"signature"`
}

func (g *GatewaySignature) computeDigest(statement *digest.Builder) network.Hash {
	return statement.AddFixed(g.Gateway[:]).AddUint64(g.RosterVersion).Sum()
}

func (g *GatewaySignature) signStatement(key ed25519.PrivateKey, rosterVersion uint64, statement *digest.Builder) {
	g.Gateway, g.RosterVersion = network.GetIdentity(key), rosterVersion
	g.Signature = network.Sign(key, g.computeDigest(statement))
}

func (g *GatewaySignature) verifyStatement(chain *network.Chain, statement *digest.Builder) error {
	return g.verifyStatementWith(chain, statement, network.Identity.Verify)
}

// signatureCheck has the result of network.Identity.Verify.
type signatureCheck func(network.Identity, network.Hash, network.Signature) bool

func (g *GatewaySignature) verifyStatementWith(chain *network.Chain, statement *digest.Builder, isSigned signatureCheck) error {
	roster, err := chain.GetRoster(g.RosterVersion)
	if err != nil {
		return err
	}
	if err := chain.CheckMarket(); err != nil {
		return err
	}
	gateway, found := chain.FindMember(roster, network.RoleGateway, g.Gateway)
	if !found {
		return fmt.Errorf("signer %s is not a gateway of roster version %d in the expected market %q",
			g.Gateway, g.RosterVersion, chain.GetMarketName())
	}
	if !isSigned(g.Gateway, g.computeDigest(statement), g.Signature) {
		return fmt.Errorf("invalid signature of %s", gateway.Name)
	}
	return nil
}

// Receipt is a gateway's statement that a bid is stored durably and will be in its round.
type Receipt struct {
	Round   network.Round    `json:"round"`
	Epoch   network.Epoch    `json:"epoch"`
	Trader  network.Identity `json:"trader"`
	BidID   bid.ID           `json:"bid_id"`
	BidHash network.Hash     `json:"bid_hash"`
	// ReceivedAt is signed through the first hash of Path. Without this field, the receipt still verifies.
	ReceivedAt ReceiptTime `json:"received_at,omitzero"`
	GatewaySignature
	Path ReceiptPath `json:"path,omitempty"`
	// AuctionIdentity is set for the bid of an auction. Round is then a closing round, and Epoch the auction's number.
	AuctionIdentity network.Hash `json:"auction_identity,omitzero"`
	// TriggerTime is that of Round in RFC 3339, which the CLI adds for the reader. Verify checks it if it is set.
	TriggerTime string `json:"trigger_time,omitempty"`
	// ClientID is the trader's own name for the bid, which "bid stream" adds. Nobody signs it.
	ClientID string `json:"client_id,omitempty"`
}

func checkTriggerTime(genesis *network.Genesis, round network.Round, text string) error {
	if text == "" {
		return nil
	}
	expected := genesis.GetTriggerTime(round)
	if claimed, err := time.Parse(time.RFC3339, text); err != nil || !claimed.Equal(expected) {
		return fmt.Errorf("trigger_time is %.64q, but round %d is due at %s", text, round, expected.UTC().Format(time.RFC3339Nano))
	}
	return nil
}

// NewReceipt returns the unsigned receipt for sealed.
func NewReceipt(sealed *bid.Sealed) Receipt {
	return Receipt{Round: sealed.Round, Epoch: sealed.Epoch, Trader: sealed.Trader, BidID: sealed.ID, BidHash: sealed.ComputeHash()}
}

func (r *Receipt) buildStatement(marketID network.Hash) *digest.Builder {
	return digest.New("tuvalo/receipt/v1").AddFixed(marketID[:]).AddUint64(uint64(r.Round)).AddUint64(uint64(r.Epoch)).
		AddFixed(r.Trader[:]).AddFixed(r.BidID[:]).AddFixed(r.BidHash[:])
}

// Sign sets GatewaySignature. Roster rosterVersion must list the gateway that has key.
func (r *Receipt) Sign(key ed25519.PrivateKey, marketID network.Hash, rosterVersion uint64) {
	r.Path = ReceiptPath(r.startPath(nil, marketID))
	statement, _ := r.buildSignedStatement(marketID) // The path is valid.
	r.signStatement(key, rosterVersion, statement)
}

// Verify checks that a gateway of chain signed the receipt.
func (r *Receipt) Verify(chain *network.Chain) error {
	return r.verifyWith(chain, network.Identity.Verify)
}

func (r *Receipt) verifyWith(chain *network.Chain, isSigned signatureCheck) error {
	var statement *digest.Builder
	chain, err := selectBids(chain, r.AuctionIdentity)
	if err == nil {
		statement, err = r.buildSignedStatement(chain.MarketID)
	}
	if err == nil {
		err = r.verifyStatementWith(chain, statement, isSigned)
	}
	// This follows the signature, because it also fails for the receipt of another market.
	if err == nil && !strings.HasPrefix(string(r.Path), string(r.startPath(nil, chain.MarketID))) {
		err = fmt.Errorf("received_at is %s, but the gateway has not signed that time", r.ReceivedAt)
	}
	if err == nil {
		err = checkTriggerTime(chain.Genesis, r.Round, r.TriggerTime)
	}
	if err != nil {
		return fmt.Errorf("receipt for bid %s: %w", r.BidID, err)
	}
	return nil
}

// VerifyBid is Verify, and also checks that the receipt is for exactly sealed.
func (r *Receipt) VerifyBid(chain *network.Chain, sealed *bid.Sealed) error {
	expected := NewReceipt(sealed)
	if sealed.IsAuction() {
		expected.AuctionIdentity = r.AuctionIdentity
	}
	expected.GatewaySignature, expected.Path, expected.TriggerTime, expected.ClientID = r.GatewaySignature, r.Path, r.TriggerTime, r.ClientID
	if expected.ReceivedAt = r.ReceivedAt; *r != expected {
		return fmt.Errorf("receipt for bid %s of round %d with hash %s does not describe bid %s of round %d with hash %s",
			r.BidID, r.Round, r.BidHash, sealed.ID, sealed.Round, expected.BidHash)
	}
	return r.Verify(chain)
}
