package archive

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ErrUnauthorizedSigner means that a credential of the exchange may not sign the archive, or not these rounds; see Options.Signers.
var ErrUnauthorizedSigner = errors.New("may not sign the archive")

// signerChecker accepts each root key that the exchange has had, and their credentials that may write archives.
// A signature outlasts its credential, but covers no round that was due after the expiry.
type signerChecker struct {
	chain *network.Chain
	roots []network.Identity
	// pinned is Options.Signers.
	pinned []string
	// grants maps the signerKey of each accepted signer to its verified grant.
	grants sync.Map
}

type signerKey struct {
	signer network.Identity
	grant  string
}

func newSignerChecker(chain *network.Chain, pinned []string) *signerChecker {
	checker := &signerChecker{chain: chain, roots: []network.Identity{chain.Genesis.Exchange}, pinned: pinned}
	for _, change := range chain.GetChangesAfter(0) {
		if root := change.Roster.Exchange; root != (network.Identity{}) {
			checker.roots = append(checker.roots, root)
		}
	}
	return checker
}

// checkSigner takes the last round of a file, or 0 for a head.
func (c *signerChecker) checkSigner(line signedLine, lastRound network.Round) error {
	grant, err := c.verifyGrant(line)
	if err != nil {
		return err
	}
	// The gateways open no round for a credential that has expired, so no archiver has signed such a file.
	dueAt := c.chain.Genesis.GetTriggerTime(lastRound)
	if lastRound != 0 && !grant.IsRoot() && dueAt.After(grant.ExpiresAt.Add(credential.MaxClockSkew)) && !slices.Contains(c.pinned, grant.ID.String()) {
		return fmt.Errorf("credential %q with ID %s %w: it had expired before round %d", grant.Name, grant.ID, ErrUnauthorizedSigner, lastRound)
	}
	return nil
}

func (c *signerChecker) verifyGrant(line signedLine) (grant client.Grant, err error) {
	key := signerKey{line.Signer, line.Grant}
	if known, isKnown := c.grants.Load(key); isKnown {
		return known.(client.Grant), nil
	}
	if line.Grant != "" {
		grant, err = credential.VerifyPastGrant(line.Grant, c.roots, c.chain.MarketID)
	} else if grant = (client.Grant{Name: credential.RootName, ID: credential.ID(line.Signer), Issuer: line.Signer}); !slices.Contains(c.roots, line.Signer) {
		err = fmt.Errorf("signer %s is %w", line.Signer, credential.ErrUnknownIssuer)
	}
	isPinned := slices.Contains(c.pinned, grant.Name) || slices.Contains(c.pinned, grant.ID.String())
	switch {
	case err != nil:
	case network.Identity(grant.ID) != line.Signer:
		err = fmt.Errorf("signer %s is not the holder of credential %q", line.Signer, grant.Name)
	case len(c.pinned) > 0 && !isPinned:
		err = fmt.Errorf("credential %q with ID %s %w: the expected signers are %q", grant.Name, grant.ID, ErrUnauthorizedSigner, c.pinned)
	// An archiver of an earlier version does not know ScopeWriteArchive, and signs with any credential that reads bids.
	case !grant.Allows(client.ScopeWriteArchive) && (!isPinned || !grant.Allows(client.ScopeReadBids)):
		err = fmt.Errorf("credential %q with ID %s %w: it has the scopes %q, expected %q", grant.Name, grant.ID, ErrUnauthorizedSigner, grant.Scopes, client.ScopeWriteArchive)
	default:
		c.grants.Store(key, grant)
	}
	return grant, err
}

// ListSigners returns the root keys and credentials that have signed what was read so far, by name and then by the time of issue.
func (a *Archive) ListSigners() (signers []client.Grant) {
	for _, grant := range a.signers.grants.Range {
		signers = append(signers, grant.(client.Grant))
	}
	slices.SortFunc(signers, func(a, b client.Grant) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), a.IssuedAt.Compare(b.IssuedAt))
	})
	return signers
}
