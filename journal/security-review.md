# Security review

A model that had not written the code read the docs, then the Go source of the cryptography, the three servers, the
mesh and the Go SDK, and the TypeScript SDK's verification and submission. It is the project's own review, and no
third party has repeated it. [SECURITY.md](../SECURITY.md) states the result for users.

No way was found to get a key share or a bid early. The constructions held. Nearly every finding is at a
boundary where a message was authenticated but its sender's authority, or its cost, was not checked.

## Fixed

| # | Severity | Finding | Fix | Test |
|---|---|---|---|---|
| 1 | Critical | The Raft message kinds were open to "replicas" of either role. One registry node could propose to the bid log: enrol a trader, add a bid after the cutoff, close every round, or stop all gateways for good with an unknown command. One gateway could propose assignments | The receiver demands its own role | `TestReplicationKindsStayWithinOneRole` |
| 2 | High | A removed node stays a mesh peer for about two epochs, and the group took its proposals, statuses and snapshots | Senders must be in the roster or in a known Raft membership | `TestRemovedMemberHasNoEffectOnTheGroup` |
| 3 | High | Protobuf expands: an anonymous 6 MiB `ProposeRoster` of empty members held 1,820 MiB before any check, and allocated 5,734 MiB in all. A keyper could do the same with a schedule response or a board post, and to a client | `internal/protolimit` counts list elements before decoding, for Connect and for messages from outside a node's Raft group. Calls without lists take 4 KiB | `TestEmptyElementsAreRefusedAndRealOnesAccepted`, `TestEveryRouteOnEveryListener/limits` |
| 4 | High | Only `BidService` had a byte budget. A keyper's listener allowed 16,384 × 2,048 requests of 6 MiB, and a client that never read a response held it for good | One limiter on each listener: open requests, bytes per service, a write timeout | `limiter_test.go` |
| 5 | High | The Go SDK checked bid hashes against the root, but took trader and payload on trust, so any gateway could change a price | The SDK receives sealed bids and keys, and decrypts them itself. That path was being built for latency | `TestWrongAnswersAreNotReturned` |
| 6 | High | One trader could fill a round in 2 s at the default rate, which refused every rival, and could write 800 MB/s to each gateway's disk | After 400,000 bids a round takes 4 more per trader. The default rate is 200 a second, not 50,000 | `TestOneTraderCannotFillARound` |
| 7 | High | The complaint phase closed 100 ms after a threshold had answered. 21 quick liars could cheat one slow honest keyper and withhold its repair | Connected keypers get the whole timeout. Another check found and fixed this at the same time | `TestReviewOfAConnectedKeyperIsAwaitedUntilTheTimeout` |
| 8 | High | A new client sends the exchange's token to the gateways of the genesis. Whoever had a removed one's URL got a token that read all bids at the others | The SDK's tokens name one gateway | `TestVerifyToken` |
| 9 | Medium | The SDKs accepted new receipts and roots from a removed gateway, which could also hide its removal | A live answer's signer must be in the latest roster, and a second node is asked for changes | `TestRemovedGatewayCannotHideItsRemovalOrSignNewReceipts` |
| 10 | Medium | Any peer made a node allocate 16 MiB per frame before the kind was checked, also for unsolicited responses, and hold 1,024 calls and 32 MiB of responses per lane | Frames are admitted by their header. Outside a Raft group: 32 calls and 2 MiB | `TestUnsolicitedAndOversizedResponsesAreDiscarded`, `TestKeyperHoldsFewCallsAtARegistryNode` |
| 11 | Medium | A board post costs a polynomial evaluation per complaint before its signature is checked, without a limit, on the node that ticks | 100 checks a second per keyper | `TestRegistryStopsCheckingAFloodOfPosts` |
| 12 | Medium | Anonymous lookups of old schedule entries queued on a mutex that a backfilling keyper takes inside its release machine | Only clients and peers queue | `TestOwnLookupDoesNotQueueBehindAClientsLookup` |
| 13 | Medium | Go's Ed25519 accepts public keys of small order, for which anyone can sign. The all-zero placeholder is one, and could be enrolled | Go refuses them in rosters, the genesis, enrolment and every verification. The TypeScript SDK verifies only roster members, and no node accepts such a roster | `TestSmallOrderIdentitiesSignNothing` |
| 14 | Medium | A truncated snapshot chunk made Pebble's batch reader panic | The batch is validated first | `TestMalformedSnapshotChunkDoesNotStopTheReplica` |
| 15 | Docs | The docs said that a lying registry node can only stall DKGs, and that forging an epoch needs registry keys as well as old keyper keys. It can make honest nodes sign any assignment, and old keyper keys alone can replace the registry in a forked roster chain | Corrected | |

Tests for 1, 2, 6, 7, 10 and 14 were seen to fail before their fixes, and those for 3 and 9 with the fix removed. The
route test also fails when an admin service is registered on the public listener. The other tests were run only with
their fixes. Of the sizes and rates above, only those of 3 were measured; the rest follow from the constants.

### Choices

- **Element limit.** Per-call size limits do not help `ProposeRoster` or `SubmitBids`, which must be large. A limit per
  field needs an annotation on every list. One rule, an element per 24 bytes, covers all, because every long list holds
  keys or hashes.
- **Stalled HTTP/2 readers.** net/http sends a small response after the handler returns, so a limiter around the handler
  does not count a stream whose window is closed. The limiter therefore flushes. With client and server in one process,
  a request took 235, 254 and 248 µs of CPU without the limiter and 266, 273 and 289 µs with it (alternating, 5,000
  requests each, on a loaded machine).
- **Full rounds.** A count per trader for every bid would add a write to the acknowledgement path. Counting only in the
  last fifth costs nothing in ordinary rounds and leaves room for 25,000 traders.
- **An empty replica** accepts any peer of its role, because the only holder of the data may be the voter that it replaces.

## Left as they are

| Severity | Finding | Why it stays |
|---|---|---|
| High | One lying registry node can stop the others or get a permanent wrong assignment signed. One lying gateway controls the bid log | Raft tolerates no lies. Verifying DKG entries in `Apply` was considered, but the liar can still install a snapshot. It needs Byzantine agreement or a chain |
| High | 43 retired keyper keys fork the roster chain for a new client | Any chain of signatures has this limit. It needs a newer checkpoint in the network file |
| Medium | The exchange's key cannot be replaced, and tokens cannot be revoked | The key is part of the network ID |
| Medium | A keyper that is disconnected for a complaint phase can be cheated, and liars can withhold the repair | It needs publicly verifiable dealings |
| Medium | No limit per client address, so one client can have others refused | Behind a proxy or NAT an address is not a client. It belongs in the proxy |
| Medium | Loopback is the admin listener's only credential | Its two calls need a dead peer or only start a DKG |
| Low | AES-GCM is not key-committing, so a trader and a gateway together can give a bid two outcomes | That gateway can already insert a bid after the cutoff. Checking each key would repeat the pairing at the client |
| Low | The order of a round's bids, refusals and the current round number are unsigned | They come from the gateways, which are trusted for the cutoff. Break ties by bid hash |
| Low | Each change of the gateways discards pending committee proposals, so the exchange can obstruct one | A proposal names its predecessor. Every such change is signed and public |
| Low | A stack trace can print a few bytes of a secret that is passed by value | It reaches only loopback and the node's own log |

## Checked and found sound

- **Domain separation.** There are 23 domains, listed in docs/design/cryptography.md; `TestEveryDomainIsDefinedOnceAndDocumented`
  keeps them distinct. The domain has a length prefix, and so has each variable field and list. Every signed digest binds
  the network, the DKG's through the session ID. TLS, X.509 and JWT inputs are longer than the 32 bytes of a digest and
  differ in their first byte. Round keys and release signatures use different hash-to-curve tags, so a signature share
  is never a key share. The round tag is drand's and names no network, which is safe because each epoch has its own key.
- **Sealing.** It is BasicIdent's pairing value as a key encapsulation. BasicIdent alone is malleable; here the key binds
  `U`, the round, the epoch and the trader, the header is associated data, and the trader signs all bytes. Nothing
  decrypts before the key is public, so there is no decryption oracle. HKDF has no salt, which RFC 5869 allows, and keeps
  the extract step that a non-uniform input needs.
- **Points.** Parsers refuse the identity and non-canonical coordinates. The SIMD decoder checks flags, range, the curve
  equation and the subgroup, and is fuzzed against gnark-crypto. A share outside the subgroup can only make the combined
  point fail its own check or cancel out. A commitment's cofactor component is removed in the share check and in the
  record alike, so the two agree. The points that meet a secret or a proof (`C[0]`, `R`, `K`, `X`) have full checks.
- **DKG.** Challenges cover the session, the author and the whole statement. The proof for `R` means that a complaint
  reveals only what its dealer could compute. An honest dealer cannot be excluded or exposed, and 43 qualified dealers
  include an honest one. A registry that shows different boards gets fresh dealings, and a share is used only for a
  scheduled record. Scalars are reduced from 512 bits. Complaint nonces are deterministic.
- **Early shares.** The one reader of the key share store takes a `Trigger`, which only verified ticks construct. Range
  sync reads the round log, which holds releases only. The machine signs only verified keys.
- **Secrets.** Key files are created with mode 0600 and refused if looser. The stores' subdirectories are 0700, and their
  secrets are encrypted. Secret types redact themselves in every format verb. The route test finds no long-term key in
  metrics, profiles or a data directory. The command line quotes payloads and strips control characters.
- **Merkle proofs.** Leaves and nodes have RFC 6962's prefixes. Absence needs adjacent indexes under one signed count.
- **Tokens.** The algorithm is fixed, `exp` and `aud` are required, and the body is not read before the check.
- **Release messages.** A share counts only from its author's connection, windows bound future rounds, and each peer has a budget.

## Fuzzing

Nine parser targets were added: the configuration, descriptor and scenario files, the data directory's binding, the Raft
segment header, snapshot batches, the element counter, all signed protobuf messages, and the public handlers of running
nodes. A tenth sends every peer message kind to running nodes. All 38 targets ran for 20 s each on two workers of a loaded
machine, and the ten new ones for a further minute. None found a failing input; one run ended with the fuzzer's own "context deadline exceeded" and passed when repeated. That is a short run; `make fuzz` takes a longer time.

## Sources

The search index had the specifications only in part. Opened: the hash-to-field and domain separation sections of RFC 9380's
draft source (cfrg/draft-irtf-cfrg-hash-to-curve); quotations of RFC 5869 section 3.1, RFC 8032 section 5.1.7, RFC 6962
section 2.1 and RFC 7519 section 4.1.3; a description of BasicIdent (owiki.org/wiki/BonehFranklinScheme); and the abstract of
"Distributed Private-Key Generators for Identity-Based Cryptography". The original papers on Boneh-Franklin encryption,
threshold BLS and joint Feldman were not opened, so those parts were checked by reasoning and not against a text.

## Second review: the changes since 18f1e5e

A model that had not written them read the snapshot transfer, the signing ladder, the hash to G2, the changes to the gateways,
the SDKs, the release machine and the mesh, and the AVX2 generator. It found nothing that loses data, gives a wrong answer or
reveals a bid. The admission code, and with it the cutoff, did not change.

### Fixed

| # | Severity | Finding | Fix | Test |
|---|---|---|---|---|
| 16 | Medium | Handshakes compute one at a time, and an anonymous client chose their cost: a P-521 key exchange, or a certificate chain of up to 256 KiB. The node's own dials wait in the same queue | Only X25519MLKEM768, X25519 and P-256, and 8 KiB per handshake | `TestHandshakeRefusesExpensiveInput` |
| 17 | Low | The ladder's masks had a fixed top bit, and one had a fixed parity. The secret share therefore biased columns 46 to 48: a value that should occur 500 times in 8,000 occurred from 0 to over 2,000 times. That matters only if a masked table read leaks. The ladder's own test drew a random secret and sometimes failed for this reason | Whole 32-bit masks, and one masked addition that corrects an even first digit | `TestBlindedColumnsAreUniformForEverySecret` |

Both tests failed before their fixes. For 17, freeing only the top bit was tried first and left column 48 biased.

For 16, 1,000 loopback sockets repeated a ClientHello at one mesh while it reconnected to a peer. These are single runs, with
the clients and both meshes on four shared cores.

| Mesh | ClientHello | Inbound reconnection | Outbound |
|---|---|---|---|
| Concurrent handshakes, as at 18f1e5e | P-521 | 2.0 s | 0.6 s |
| One at a time | P-521 | 5.4 s | 7.7 s |
| With the fix | P-521, now refused | 0.2 s | 0.2 s |
| With the fix | P-256 or X25519MLKEM768 | 0.7 to 0.8 s | 0.9 to 1.0 s |

### Left as they are

| Severity | Finding | Why it stays |
|---|---|---|
| Medium | A flood of handshakes still delays a reconnection, as the table shows, and up to 2,048 can queue | The firewall is the defence. Established connections do not use the queue |
| Low | Lying keypers can advertise current rounds during an outage, so a returning keyper keeps pacing its dials. That adds up to 1 s (computed) | Believing a few peers that they are behind would let the liars turn the pacing off |
| Low | The change log keeps the keys and small values of expired bids, such as the trader and bid ID, until it is trimmed | It holds no sealed bid |
| Low | A trader's bid that is valid under two AES-GCM keys can now get its second key from any gateway, through `GetBidKeys` | It is the limit listed above, and needs a lying gateway |
| Low | With a majority of the gateways unreachable, a wrong token or an expired round ends in a timeout, not in its own error | A single refusal may be a proxy's. The timeout's message quotes the last error |

### Checked and found sound

- **Snapshots.** The invariant in `chunk.go` holds for every order of inline values, references and deletions, also when a chunk ends
  inside an entry. Both state machines write only with `Set` and `Delete`, so retention is in the change log. There are no digests:
  local data is reused only if the group, index and term of its source match the sender's history, and Pebble's checksums cover the bytes.
  Each chunk is one batch with its cursor, and the database is flushed before Raft sees it.
- **Rolling upgrade.** A devnet of 18f1e5e with 4 keypers, 5 registry nodes and 5 gateways was upgraded one node of each role at a time, across a
  key change. The old and the new command line each submitted 6 bids, and each opened all 12. An upgraded gateway that was wiped under an old leader
  stayed `not_ready`, the leader logged "upgrade the sender", and it recovered by the end of the upgrade.
- **Ladder.** The blinded digits are positive and below 2⁹⁶. gnark-crypto's `AddMixed` handles the identity and equal points, and its formula
  gives the identity for opposite points. `Select` is branch-free.
- **Hash to G2.** It uses gnark-crypto's field hash, isogeny and cofactor clearing, and reproduces the five vectors of RFC 9380. `E2.Sqrt`
  handles a real input. Only rounds and release digests, which are public, are hashed.
- **64-bit batch weights.** They are drawn after the inputs are fixed, and every `Signature` is in the subgroup, so no small factor
  of the cofactor lowers the bound of 2⁻⁶⁴ per batch.
- **Work stealing.** `GetBidKeys` is behind the token and waits for the key and the close. Its keys can only add a payload that
  authenticates; the signed root still decides completeness.
- **Deferred requests.** A peer has at most 2,048. They count against its budget and block only its own.
- **AVX2.** It needs AVX2 and FMA, which Go reports only with the operating system's support, and the generated code calls no AVX-512 method.
  The rules for the FMA chains, carries and quotient were read. The Winograd step and the last limb's bound were not derived again; they rest
  on the tests against gnark-crypto.
