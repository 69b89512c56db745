# A change with a misspelt JSON field succeeded

A model that tested the HTTP interface sent `RevokeTraders` with `traders` for `identities`. It got status 200 and a new revision, and nobody was revoked.

**Cause.** The JSON codec dropped unknown fields.

**Fix.** `ExchangeService` and `CredentialService` refuse them. The other services still drop them, so that newer clients can call older nodes.

**Cost.** A JSON request to those two services is parsed twice, and must not carry fields of its own.

**Test.** `gateway.TestChangeWithAMisspeltFieldIsRefused` failed before the fix.
