# Review of coverage proofs, anchors, credentials and recovery

A model that wrote none of this code made the review. It is no audit. It covers the changes since a70d850 in the areas below, and looked
for counterexamples by reading. Each fault has a test that failed before its fix.

## Faults

| Counterexample | Test | Fix |
|---|---|---|
| One gateway reports round 2^64 − 1 as closed. The keypers remember it, also after that gateway's removal, so the next start of any gateway would mark all future rounds as incomplete for good | `TestKeyperRemembersNoClosedRoundBeyondItsTrigger` | A keyper remembers no round beyond its trigger |
| A recovery, or a restore from backups, makes a revoked credential work again | `TestLostRevocationRevivesNoCredential` | Both end all credentials issued before them |
| Revoking a mistyped ID reports success, and the leaked credential goes on working | `TestLeakedCredential` | IDs end with a 32-bit checksum |
| A revoked credential repeats its own revocation. Each such connection is exempt from eviction, so it can use up a gateway's file descriptors | `TestRevokedCredentialCannotExhaustDescriptors` | Only a credential in force is exempt |
| A revoked credential gives an opener a false key for a future round. The opener then refuses the exchange's real one | `TestOneClientsRoundKeyDoesNotReachAnother` | Round keys are kept per caller |
| The gateways put one signed bid into a round twice, before the anchor. The export verifies, with the order doubled | `TestAuditRefusesABidThatTheGatewaysRepeatedBeforeTheAnchor` | The verifier refuses a repeated hash |

For the lost revocation, a copy of the revocations at the keypers would have kept the other credentials working. It needs durable state
there that any gateway can grow, and a second quorum in every revocation. Ending them all costs one use of the root key after a rare event
that needs an operator anyway. The comparison uses the issuing machine's and the gateway's clocks. The mark names the root key, so a
rotation undoes one that a fast clock has put in the future.

## The rounds that were 34 s late

`TestDuplicateKeysAndWrongAddressAreNamed` once had such rounds on two overloaded cores. Beside about ten other networks on two cores of a
busy machine it had them again, up to 37 s. In that run the duplicate had disconnected itself 0.13 s after its start.

The first guess was that a self-dial times out under load and lets the duplicate reconnect. These runs of the same network (one node per
role, 4 rounds a second, a DKG every 2 s) separate the causes. "Starved" is 40 s on two cores with 100 busy loops and seven other such networks.

| Run | Latest round, each run | The keyper's CPU |
|---|---|---|
| Not starved, with and without a duplicate | under 0.5 s | 0.12 cores |
| Not starved, the duplicate undetected for 10 s | 1.1 s | |
| Starved, with a duplicate | 27 s, 34 s | 0.02 to 0.05 cores |
| Starved, **without** a duplicate | 26 s, 44 s | 0.02 to 0.03 cores |
| Starved, with a duplicate, no thread of low priority | 17 s, 44 s | 0.03 to 0.05 cores |
| Starved, without a duplicate, no thread of low priority | 15 s, 17 s | 0.03 to 0.04 cores |

So the detector is not the cause: the keyper got less than half of the CPU that it otherwise uses. Every network caught up once it had
the cores again. Threads of low priority may add to the delay, but four runs do not show it. The test is right to run alone.

## No counterexample found

| Area | What was checked |
|---|---|
| Coverage proofs: soundness | The weights hash the statement, all ephemeral keys and all ciphertexts, and the challenge hashes the weights and the commitments. A zero scalar, a closed key outside the subgroup and a cofactor component in a commitment give a dealer nothing |
| Coverage proofs: secrecy | Pads are bound to session, dealer, member and key index. Scalars derive from the statement, so none meets two challenges. A complaint cannot decrypt a closed key, because a dealing proves knowledge of its ephemeral scalar |
| Boards | No complaint phase closes while a member is neither covered nor has reviewed. The version never falls, also not through a restore |
| Anchors and times | For 1 to 5 and for 7 nodes, two anchors share a correct signer. The abstention outlasts the window. The attested time is never early with a wrong minority |
| Receipt paths | Leaves, inner nodes and the signed root have separate domains |
| Ed25519 | Single and batch verification refuse the same encodings, and the coefficients are fresh |
| Reused encapsulations | Both SDKs draw a new 96-bit nonce per bid, and the key is bound to trader, round and epoch |
| The duplicate detector | A node disconnects only after a TLS proof of its own key under another certificate, which no peer can make. It decides again every 5 s |
| The founding guard | A lying gateway, or two founders, can bar the first founding. `admin recover` then starts the group. A founded group never consults the guard |

| Library | Assumption, confirmed in its source |
|---|---|
| gnark-crypto 0.22.0 | `ClearCofactor` multiplies by the seed plus one, `BatchInvert` skips zeros, affine addition handles the identity and equal points, and an empty inner product is 0 |
| edwards25519 1.2.0 | `MultiplyAdd` allows its receiver as the addend, and `VarTimeMultiScalarMult` ignores its receiver's value |
| golang-jwt 5.5.0 | `WithAudience` requires the claim, and accepts any one of its values |
| @noble/curves | With `zip215` it hashes the encodings as given and clears the cofactor. It accepts keys of small order, so the SDK's own check is needed |

## Limits that remain

These follow from reading, and have no test.

- Registry nodes cannot see whether an anchored tree is sorted. An unsorted one can prove a bid both present and absent, but has no valid export.
- A former root key can sign another roster history with false gateways, for a verifier that has only the network file.
- A revoked credential can use an opener's CPU until it expires.

## Fuzzing

New targets cover clock samples, founding claims and closed rounds, credential IDs, anchors and receipt paths in protobuf, the opener's
requests and the list of openers. They and the area's earlier targets ran for 15 s each on two cores, and found nothing. No target of
package `client` could be fuzzed before: the worker process inherited the variable that makes a test binary act as the CLI.
