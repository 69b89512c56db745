# A gateway's wall clock decided which credentials work

Two models that tested wrong clocks found it. A slow gateway served an expired credential, and fast ones refused valid tokens. A recovery at a gateway
that was 30 days fast made the whole market refuse new credentials for 30 days.

**Cause.** Expiries and the time of a recovery came from the gateway's own clock.

**Fix.** Both use the registry's time: the later of the cutoff's estimate and the last trigger's time plus its age. A gateway that has neither answers `unavailable`.

**Still open.** A credential from an issuer with a fast clock can outlast a recovery, unless it was revoked. It is issued offline, so its claimed time is all
that orders it against the recovery. Refusing a credential that claims a future time would only delay that. Naming the generation in the grant would end offline issuing.

**Cost.** None was seen.

**Tests.** `gateway.TestWrongClockOfAGatewayDecidesNoAccess` and `gateway.TestRecoveryAtAGatewayWithAFastClockEndsNoLaterCredential` failed before the fix.
`gateway.TestRecoveryEndsACredentialOfAnIssuerWithAFastClock` is expected to fail.
