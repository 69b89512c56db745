package gateway

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
)

// A recovery may lose revocations, so it ends every earlier credential. A grant shows that it is a later one by naming the
// generation that the recovery started. A grant that names none is unbound, and cannot show that.

// unboundGrantsID stands for all unbound grants among the revoked IDs. Each recovery revokes it.
var unboundGrantsID = credential.ID(sha256.Sum256([]byte("tuvalo/unbound-grants/v1")))

// checkNoLaterRecovery fails if this replica knows of a recovery that has ended grant.
func (g *gateway) checkNoLaterRecovery(grant credential.Grant) error {
	const advice = "the gateways' recovery may have lost its revocation; issue a new one, for generation"
	switch current := g.group.GetGeneration().Number; {
	case grant.IsRoot():
	case grant.Generation != nil:
		if *grant.Generation < current {
			return fmt.Errorf("credential %q is of generation %d, and %s %d", grant.Name, *grant.Generation, advice, current)
		}
	// A recovery by wire level 4 has recorded only its time.
	case g.log.IsCredentialRevoked(unboundGrantsID) || !grant.IssuedAt.After(g.log.GetRecoveryTime(grant.Issuer)):
		return fmt.Errorf("credential %q names no generation, and %s %d", grant.Name, advice, current)
	}
	return nil
}

// confirmGeneration returns a generation that was the market's current one during the call.
func (g *gateway) confirmGeneration(ctx context.Context) (uint64, error) {
	// A registry majority answers no gateway of an obsolete generation. In the other order, a replica could confirm its log in
	// the old generation, be replaced, and get the registry's answer before it has applied the new one.
	if err := g.registryConfirmation.confirmNow(ctx); err != nil {
		return 0, err
	}
	if err := g.logConfirmation.confirmNow(ctx); err != nil {
		return 0, err
	}
	return g.group.GetGeneration().Number, nil
}
