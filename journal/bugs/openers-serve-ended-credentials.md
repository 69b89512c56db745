# Openers served revoked credentials and replaced root keys

SECURITY.md listed the first as a limit. A model that read the code noted the second, and that an opener's connections had no bound.

**Cause.** An opener verified a grant against the root key that it was started with, and never asked a node anything.

**Fix.** Once a second it fetches roster changes, which it verifies, and asks the gateways about each credential in use (`GrantService`). A refusal by a majority of
the market's voters ends that credential and its waiting requests. Its listener has a gateway's limits on connections.

An opener that reaches no node keeps serving. Refusing instead would stop the openers of a network whose gateways are not upgraded yet, or that run behind a
firewall, and would protect only CPU: an opener answers a client from what that client has sent. For the same reason a credential's first second is not checked.

**Cost.** An opener makes about 10 small requests a second, and five more per credential in use (computed for five registry nodes and five gateways).

**Tests.** `markettest.TestOpenerFollowsRevocationsAndTheRootKey` and `operationstest.TestIdleConnectionsDoNotUseUpAnOpenersDescriptors` failed before the fix.
