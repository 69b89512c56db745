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

Every confirmation carries the record, so it needs that bound, and a 33rd credential outlasted the restore. But an evicted one has an earlier time of issue than all 32.
A recovery that finds the record full now ends every credential up to the earliest of their times. The second test failed for the 33rd before that.
It also ends those that a correct clock issues until then, so the exchange waits or replaces its root key. Refusing a 33rd credential would only have made it an unused one.

**No fix keeps the released issuers working, for such a credential that was never used before the recovery.** By default a grant depends only on the root key, the arguments, randomness and the issuer's clock. Take two runs
with a recovery at noon. In one, a clock that is two hours fast issues a credential at 11:00. In the other, a correct clock issues it at 13:00. With the same randomness the bytes are equal, and
no node sees them before 14:00. Every node then has the same state in both runs, so it gives the same answer. The released guide and `IssueCredential` require that the second works, so the first does.

Each way out adds a step to the second run. If the operator names the generation, a grant without one either works after a recovery, which fixes nothing by default, or does not, which
breaks every released issuer just when a market needs new credentials. Asking the network, or activating each credential, takes the root key online. A revocation of such a credential does survive.

**Two prototypes failed.**

| Attempt | Result |
|---|---|
| Each new grant names its generation, and is valid only in that one. Offline, the issuer can only name the first | The unused credential ended. But so did every credential that was issued offline after the recovery, which `TestRecoveryAtAGatewayWithAFastClockEndsNoLaterCredential` showed |
| A recovery with a full record ends nothing by its time if a registry majority has all reservations, and so presumably all IDs | A valid new credential worked after a loss of the gateways alone. But after an earlier restart of the gateways with a restore of the registry, a used credential outlasted the recovery: the leader's report makes the reservations complete, and lacks those IDs |

The refusal of valid credentials can probably be fixed, by numbering the IDs in the bid log as the traders' revocations are, so that a recovery sees a gap. That changes the log's format, and was not tried.

**Cost.** One write at the registry and one call to the keypers for each such credential and gateway. After a recovery its refusal says that it is revoked.

**Tests.** `gateway.TestWrongClockOfAGatewayDecidesNoAccess` and `gateway.TestRecoveryAtAGatewayWithAFastClockEndsNoLaterCredential` failed before the fix.
So did `gateway.TestRecoveryEndsACredentialOfAnIssuerWithAFastClock`, whose last assertion, for the unused credential, is expected to fail.
The assertion of `TestKeypersRememberACredentialOfAnIssuerWithAFastClock` that a valid new credential works is expected to fail too.

**A second reader,** a model that wrote none of this, checked the argument on paper. It proposed that the operator name the generation, which the argument now covers.

## The grant names its generation

Both open bugs came from inferring "after the recovery" from a clock. The argument above stands, so one of its premises had to go: after a recovery, issuing now needs the new CLI or SDK.
A grant has the claim `generation`, and is valid only in that one. Each recovery ends all grants without it, whenever they were issued. The list at the keypers, its bound, the repeated
copies to the registry and the three tests named above are deleted.

The first prototype had failed because an offline issuer could only name generation 0. It lacked a way to carry the number over, which is `credential generation` and `--generation`.

| Question | Rejected | Chosen |
|---|---|---|
| How does a recovery end the grants without a generation? | A recovery time in the far future: a gateway that is not yet upgraded would refuse every new credential too. "The generation is not 0": that ends valid credentials of a market that was recovered before its upgrade. A new command needs a new format | It revokes one reserved ID, which old replicas store like any other. The rule on times stays for recoveries that recorded only a time |
| An issuer gets no answer | Failing breaks the documented offline command. Naming generation 0 fails in a market that the previous version recovered | It warns after 10 s, and names none. Such a grant can be refused, but never outlasts a recovery |
| Where does the number come from? | `GetStatus`: an obsolete or restarting replica answers it too | A call that first confirms with the registry and the leader |
| A grant names a higher generation than the gateway's | Refusing at once: lagging gateways would make an opener end a valid credential for good | The gateway confirms first, and `CheckGrant` never refuses for it |

An old follower forwards a write with a bearer that lacks the generation, which a new leader would refuse after a recovery of its own. I added a special case for that, and deleted it
once format 5 kept old gateways out of such a generation.

On real processes, before format 5, a read and a write with seven credentials at each of three gateways gave the expected answers with zero, one and three upgraded gateways, and after a recovery by either version.
Until it is upgraded, a gateway still goes by the time of issue, and so does a recovery that runs there.

**A token that expired after the year 9999** could read, but each write got 503: its expiry could not be encoded as JSON for the leader. Milliseconds in `exp` cause that. The expiry is now limited to the grant's.

**Tests.** `gateway.TestRecoveryEndsExactlyTheEarlierCredentialsWithAnyIssuersClock`, `TestRecoveryWithARestoredRegistryEndsAnyNumberOfCredentialsOfAFastClock` and
`TestTokenThatExpiresAfterTheYear9999Writes`, whose central assertions failed before, and `upgradetest.TestUpgradeNeitherEndsNorRevivesACredential`.
