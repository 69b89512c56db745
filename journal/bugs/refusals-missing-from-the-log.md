# Refused credentials were missing from the log

A model that tested access found no `credential refused` for an expired credential, a replaced root key or one of its credentials. A
`RevokeCredential` without its scope was logged as an `administrative act`.

**Cause.** Only the refusals after a token's verification were logged, and the scope of a revocation was checked after its log line.

**Fix.** A token that does not verify is logged with its claimed name and ID and `is_verified: false`. Anyone can send one, so these lines have their
own rate limit. Refusals during a call are logged too, and the scope of a revocation is checked with the other conditions of an act.

**Cost.** Up to one more log line a second.

**Test.** `gateway.TestEveryRefusedCredentialIsLoggedAndNoneAsAnAct` failed before the fix.
