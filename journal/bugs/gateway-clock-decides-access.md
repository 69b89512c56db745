# A gateway's wall clock decided which credentials work

Two models that tested wrong clocks found it. A slow gateway served an expired credential, and fast ones refused valid tokens. A recovery at a gateway
that was 30 days fast made the whole market refuse new credentials for 30 days.

**Cause.** Expiries and the time of a recovery came from the gateway's own clock.

**Fix.** Both use the registry's time: the later of the cutoff's estimate and the last trigger's time plus its age. A gateway that has neither answers `unavailable`.

**An issuer's fast clock** let a credential outlast a recovery, because its time of issue came after the recovery's. Refusing such a credential would only delay that.
Before a gateway accepts one whose time of issue is in the future, it now copies its ID to the registry's revocations, which only a recovery applies.

A model that read this fix saw that a restored registry forgets the ID. Each gateway now repeats its copies when a registry node connects, and every minute.
For a restore of both groups, the ID is also in the record that the keypers hold, until its time of issue has passed. That record has room for 32, and keeps the latest.
`gateway.TestRestoredRegistryRelearnsACredentialOfAnIssuerWithAFastClock` and `TestKeypersRememberACredentialOfAnIssuerWithAFastClock` failed before.
The second one's last assertion, for a 33rd credential, is expected to fail: every confirmation carries the record, so it needs a bound.

**No fix exists for such a credential that was never used before the recovery.** It is issued offline, so no node has seen it, and its bytes are those of a
credential that a correct clock issues later, which must work. Only a value from the network in each grant would tell them apart, and that ends offline issuing,
which the guide promises so that the root key can stay offline. Its revocation does survive.

**Cost.** One write at the registry and one call to the keypers for each such credential and gateway. After a recovery its refusal says that it is revoked.

**Tests.** `gateway.TestWrongClockOfAGatewayDecidesNoAccess` and `gateway.TestRecoveryAtAGatewayWithAFastClockEndsNoLaterCredential` failed before the fix.
So did `gateway.TestRecoveryEndsACredentialOfAnIssuerWithAFastClock`, whose last assertion, for the unused credential, is expected to fail.

**A second reader,** a model that wrote none of this, checked the argument on paper. A fix remains to try: the operator names the generation when issuing a credential, which keeps the issuing offline.
