package api

import (
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
)

// A recovery may lose revocations, so it ends every earlier credential. A grant shows that it is a later one by naming the
// generation that the recovery started. A grant that names none is unbound, and cannot show that.

// checkNoLaterRecovery fails if this replica knows of a recovery that has ended grant.
func (a *authorizer) checkNoLaterRecovery(grant credential.Grant) error {
	const advice = "the gateways' recovery may have lost its revocation; issue a new one, for generation"
	switch current := a.group.GetGeneration().Number; {
	case grant.IsRoot():
	case grant.Generation != nil:
		if *grant.Generation < current {
			return fmt.Errorf("credential %q is of generation %d, and %s %d", grant.Name, *grant.Generation, advice, current)
		}
	// A recovery in data format 4 has recorded only its time.
	case a.log.IsCredentialRevoked(bidlog.UnboundGrantsID) || !grant.IssuedAt.After(a.log.GetRecoveryTime(grant.Issuer)):
		return fmt.Errorf("credential %q names no generation, and %s %d", grant.Name, advice, current)
	}
	return nil
}
