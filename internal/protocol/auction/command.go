package auction

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The causes for which a command is refused.
var (
	ErrMalformed    = errors.New("malformed")
	ErrUnauthorized = errors.New("not authorized")
	ErrUnknown      = errors.New("no such auction")
	// ErrConflict means that the command was made for another state of the log.
	ErrConflict     = errors.New("conflict")
	ErrTooLate      = errors.New("too late")
	ErrAgainstTerms = errors.New("against the terms")
	ErrLimit        = errors.New("limit reached")
)

// maxGrantSize keeps a record of MaxOperationCount commands below 256 KiB.
const maxGrantSize = 1536

// A name is shorter than an identity in hex, so one string can select an auction by either.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// Action is the type of a command. The values are part of the encoding.
type Action uint8

// The actions.
const (
	ActionCreate Action = iota + 1
	ActionPostpone
	ActionHalt
	ActionResume
	ActionCancel
)

func (a Action) String() string {
	if a < ActionCreate || a > ActionCancel {
		return fmt.Sprintf("action %d", uint8(a))
	}
	return [...]string{"create", "postpone", "halt", "resume", "cancel"}[a-ActionCreate]
}

// Permissions is a set of changes. After the close, a resumption needs MayHalt or MayPostpone, and with a new close the latter.
type Permissions uint8

// The permissions. The values are part of the encoding.
const (
	MayPostpone Permissions = 1 << iota
	MayHalt
	MayCancel
	AllPermissions = MayPostpone | MayHalt | MayCancel
)

var requiredPermissions = map[Action]Permissions{ActionPostpone: MayPostpone, ActionHalt: MayHalt, ActionCancel: MayCancel}

// Allows reports whether the set has the permission that action needs, if it needs one.
func (p Permissions) Allows(action Action) bool { return requiredPermissions[action]&^p == 0 }

// Terms bound what the exchange can do with an auction.
type Terms struct {
	EarliestRound, LatestRound network.Round
	BeforeClose, AfterClose    Permissions
}

// Definition is the part of an auction that never changes.
type Definition struct {
	MarketID network.Hash
	Name     string
	// PublicKey is the long-term key.
	PublicKey network.G1
	Terms     Terms
}

// ComputeIdentity returns the value to which bids are sealed. It covers the terms,
// so a key that is released under other terms opens none of them.
func (d *Definition) ComputeIdentity(networkID network.Hash) network.Hash {
	return digest.New("tuvalo/auction/v1").AddFixed(networkID[:]).AddVariable(encode(d)).Sum()
}

// Command is the exchange's request to create or change an auction.
type Command struct {
	Definition
	// Version is 1 for ActionCreate, and otherwise the auction's version plus one.
	Version uint64
	Action  Action
	// ClosingRound and OpeningRound are 0 for ActionHalt and ActionCancel.
	ClosingRound, OpeningRound network.Round
	// LastRound is the highest round of a record that may hold the command, so that nobody can keep it for later.
	LastRound network.Round
}

func (c *Command) computeDigest(networkID network.Hash) network.Hash {
	return digest.New("tuvalo/auction-command/v1").AddFixed(networkID[:]).AddVariable(encode(c)).Sum()
}

func (c *Command) validate() error {
	hasRounds := c.Action != ActionHalt && c.Action != ActionCancel
	switch {
	case !namePattern.MatchString(c.Name):
		return fmt.Errorf("%w: the name must match %s", ErrMalformed, namePattern)
	case c.Action < ActionCreate || c.Action > ActionCancel:
		return fmt.Errorf("%w: unknown action", ErrMalformed)
	case (c.Terms.BeforeClose|c.Terms.AfterClose)&^AllPermissions != 0:
		return fmt.Errorf("%w: unknown permissions in %#x or %#x", ErrMalformed, c.Terms.BeforeClose, c.Terms.AfterClose)
	case !hasRounds && (c.ClosingRound != 0 || c.OpeningRound != 0):
		return fmt.Errorf("%w: this action takes no closing or opening round", ErrMalformed)
	case c.ClosingRound > c.OpeningRound:
		return fmt.Errorf("%w: closing round %d is after opening round %d", ErrMalformed, c.ClosingRound, c.OpeningRound)
	}
	return nil
}

func (c *Command) wrapError(err error) error {
	return fmt.Errorf("%s auction %.80q: %w", c.Action, c.Name, err)
}

// SignedCommand is a command with the signature of the exchange's root key or of a delegate.
type SignedCommand struct {
	Command
	// SignedGrant is that of credential.Credential.
	SignedGrant string
	Signature   network.Signature
}

// Sign refuses a malformed command, and otherwise signs it.
func (c Command) Sign(networkID network.Hash, signer credential.Credential) (SignedCommand, error) {
	if err := cmp.Or(c.validate(), checkGrantSize(signer.SignedGrant)); err != nil {
		return SignedCommand{}, c.wrapError(err)
	}
	return SignedCommand{c, signer.SignedGrant, network.Sign(signer.Key, c.computeDigest(networkID))}, nil
}

func checkGrantSize(signedGrant string) error {
	if len(signedGrant) > maxGrantSize {
		return fmt.Errorf("%w: the grant has %d bytes, expected at most %d", ErrMalformed, len(signedGrant), maxGrantSize)
	}
	return nil
}

// verifyAuthority judges by the roster and the round of the command's record, so no later event voids the command.
func (c *SignedCommand) verifyAuthority(chain *network.Chain, header *Header) error {
	roster, err := chain.GetRoster(header.RosterVersion)
	if err != nil {
		return err
	}
	if market, found := chain.SelectMarketID(c.MarketID).FindMarket(roster); !found || market.Retiring && c.Action == ActionCreate {
		return fmt.Errorf("%w: market %s is absent or retiring in roster version %d", ErrUnauthorized, c.MarketID, roster.Version)
	}
	signer := cmp.Or(roster.Exchange, chain.Genesis.Exchange)
	if c.SignedGrant != "" {
		grant, err := credential.VerifyGrant(c.SignedGrant, signer, c.MarketID, chain.Genesis.GetTriggerTime(header.Round))
		if err != nil {
			return fmt.Errorf("%w: %w", ErrUnauthorized, err)
		}
		if !grant.Allows(credential.ScopeManageAuctions) {
			return fmt.Errorf("%w: credential %q lacks the scope %s", ErrUnauthorized, grant.Name, credential.ScopeManageAuctions)
		}
		signer = network.Identity(grant.ID)
	}
	if !signer.Verify(c.computeDigest(chain.ID), c.Signature) {
		return fmt.Errorf("%w: the signature is not that of key %s", ErrUnauthorized, signer)
	}
	return nil
}
