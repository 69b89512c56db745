# Auctions that can be halted, postponed or cancelled

A round's key is released whatever happens, and its epoch is known at most 48 hours ahead. A tender is open for 45 days, its deadline moves,
and if it is cancelled nobody may read its bids. So an **auction** has a key of its own, which the keypers release only after a decision.

The difficulty is who decides. If the exchange held a part of the key, it could read the bids and then withhold that part. Here it holds none.
It can only ask for changes, in a log that ends for each auction before any keyper computes a share.

Figures are for 43 of 64 keypers. 42 stands for `t − 1`. 21 stands for `2t − n − 1` where safety is concerned, and for `n − t` where progress is.
From "What is reused" on, this page is the plan and the record of the implementation. The arguments are model-written, and no proof assistant has checked them.

## Terms

| Term | Meaning |
|---|---|
| long-term key | A public key for auctions. A DKG makes one every 30 days, and one for each new committee. It is **live** while it is the newest or a pending auction uses it |
| sharing | One committee's shares of a long-term key, from its DKG or from a **resharing**. Its public part is an ordinary epoch record, numbered from 2⁴⁰ |
| terms | The earliest and latest opening rounds, and which of postpone, halt and cancel are allowed before the close, and which after it |
| definition, identity | The market ID, name, long-term key and terms; and their digest with the network ID. Neither ever changes, and a market uses a name once |
| auction key | The long-term key's signature on the identity. Bids are sealed to it |
| command, version | The exchange's signed `create`, `postpone`, `halt`, `resume` or `cancel`; and its position among those of one auction, from 1 |
| closing round | A round at whose cutoff one bid set of the auction is fixed. An auction has one or more. Its **close** is the last |
| change deadline | Ten seconds before the opening round, rounded up to whole rounds |
| lock | The registry's statement that changes have ended. It fixes the version, the closing rounds, the opening round and the sharing |
| pending | Neither locked nor cancelled. A halted auction is pending, and its opening round is its latest |
| record | One element of the hash-chained **auction log**: a round and up to 128 **operations**, which are commands, locks and sharings |
| signed, final | A record with a registry majority's signatures; and one that also has 43 keypers' **votes**, from each of two committees during a handover |
| handover | The records from a new committee's first long-term key to the resharing of the last live key, both included |

## Fault model

Any node may crash, be cut off, or return with an old or empty disk. The exchange and its gateways may lie, except where a promise names them.
A keyper is **faulty** if it lies, or has lost a vote that it sent. The registry is **honest** if a majority follows the protocol with correct clocks.
A restored registry is honest only if at most 21 keypers were faulty when it read them: it has no other memory.

| What holds | Keypers | Registry |
|---|---|---|
| No opening before the earliest round | At most 42 faulty | A majority of correct clocks |
| A final postponement holds | As a cancellation | As a cancellation, and a majority of correct clocks |
| A final cancellation holds, and a final lock excludes one | At most 42 faulty | Honest |
| The same | At most 21 faulty | Anything |
| A due auction opens | 43 correct and connected | Honest, with a leader |

The bounds apply to every committee that the auction's long-term key was dealt to, also a retired one. 43 of its key directories and its board open all
auctions of that key for good, also cancelled ones. Resharing cannot change that, because the board is encrypted to static keys.

## One tender

With one round a second:

1. At round 1,000 the exchange signs `create`: close at 5,000, open at 5,100, latest 9,000, cancellable. A gateway checks the credential and forwards it.
2. The registry's leader builds record 7 with round 1,000, and a majority signs that no later round is due. The leader commits it and stores it at 43 keypers as its proposal.
3. A registry majority signs record 7. Each keyper validates it, syncs it and votes. With 43 votes it is final, and the exchange gets its acknowledgement.
4. A trader fetches the final commands, verifies them and sees the terms. It seals a bid to the identity, naming closing round 5,000.
5. At 4,000 the exchange postpones to close at 6,000 and open at 6,100. New bids name 6,000. The first bid stays valid, since the identity is the same.
6. At the cutoffs of 5,000 and 6,000 the gateways fix one bid set each, and the registry anchors them.
7. At 6,090 the registry locks version 2 with closing rounds 5,000 and 6,000, as lock 31. A `cancel` that arrives now is too late.
8. Each keyper that sees the final lock computes its share and syncs it.
9. On trigger 6,100 the keypers send their shares. They sign the key and attest it, as they do for a round.

Had the exchange cancelled at 6,089, no lock could follow, and no keyper would ever compute a share.

## Rules

### Commands

- **C1.** A command carries the whole definition, its version and the last round at which it may be recorded. The exchange's root key signs it, or a credential with the scope
  `manage-auctions`. Everyone checks that signature. The gateway and the registry also check revocations, when the command arrives.
- **C2.** Its version is the auction's plus one, so it cannot be replayed or reordered. Repeating a recorded command returns its record.
- **C3.** Its record's round is below the change deadline, both before and after the change, and the terms allow the action. It is "before the close" if that round is below the close.
- **C4.** `create` opens at the earliest round and uses the newest long-term key. The latest round is at most 90 days ahead. `postpone` and `resume` never lower the opening round
  that a command has set, and never pass the latest.
- **C5.** No closing round is after the opening round. Only a postponement before the close, or the resumption of a halt before the close, adds one. It is above all earlier ones and not yet due.

### The log

- **L1.** A record's round is no lower than its predecessor's. The leader sends the finished record to the registry nodes as a **probe**. A node signs it if it has ticked no later round, the round is at most
  2 s ahead, and the roster version is its latest confirmed one. Everyone requires a majority of these signatures, so a leader cannot backdate a command.
- **L2.** A lock is for a pending auction whose deadline has come, and repeats its state. Locks are numbered from 1, in the order of opening round and then creation, and skip no auction.
  With C3, opening rounds never decrease along the lock numbers.
- **L3.** Nothing follows an auction's lock or cancellation.
- **L4.** The registry signs a record only once it is committed, its predecessor is final, and 43 keypers have synced it as the **proposal**, in a `quorum.Register`.
  A new leader reads that register with a fence, and the log, from 43 keypers. For the next index it takes the first that exists of: a final record, a signed record that any keyper
  reports, the group's committed record, and the register's proposal, validated again with its probe. A node never signs two records for one index.
- **L5.** Only final records are acknowledged, served, sealed to or acted on. The minimum of 22 keypers does not apply, and neither does lifting it.
- **L6.** A record starts at least 250 ms after its predecessor, because it costs fsyncs on the disks that rounds need. Due locks go in first. Nodes replay the log in the background, and rounds never wait for that.

### Keypers

- **K1.** A keyper takes no command from the exchange. It votes only for a record that a majority of its latest roster's registry nodes has signed, that follows its last final record,
  that passes all C rules, L2 and L3, and whose round it has seen triggered.
- **K2.** It votes for one record per index, and syncs that record first. A final record replaces a conflicting one for which it has voted.
- **K3.** It computes a share only for a final lock, and saves it. It sends it on the trigger of the lock's opening round, and on no other condition.
- **K4.** It serves its final records to every peer. A node that gets a share of an unknown lock fetches them from the sender.
- **K5.** After every start it reads the head and the last voted record of 43 keypers, itself included unless its disk is empty. It votes only once it has the highest verified head, and adopts a signed record
  of the next index as its own vote if it has none. So replaced disks do not accumulate as faults.
- **K6.** A wiped keyper derives its secret shares from the boards, with `DeriveScheduledShare` or a coverage proof. Every keyper and registry node keeps the boards and proofs of the sharings that are still needed,
  so one copy is enough, also after a recovery of the registry. The verification keys in the log prove the result.

### Committee changes

- **H1.** A handover starts when the log takes a new long-term key of another committee, which the roster chain has approved. A second one waits for the first.
- **H2.** Each old keyper deals its share of each live key, with fresh coefficients, only to the successor that its final log names. The constant term must be its old verification key.
  The first 43 qualified dealings combine by Lagrange weights. Late complaints and repairs are refused, since a repair would publish a dealer's long-term share.
- **H3.** A dealing names its dealer's last final record. The registry refuses one that names no record of its log. Before a successor endorses, it verifies and syncs those records,
  the board and its coverage proofs.
- **H4.** A lock names the newest sharing of its key in the log. So a failed resharing delays no opening, and it is retried under a new number. Rounds have their own boards and never wait for it.
- **H5.** A successor votes for the erasure that retires the old committee only once it holds the handover's last record, a share of every live key, and the releases of all locks that name old sharings.
  The 48-hour limit on that vote does not apply to this condition.

Roster changes and rounds never wait for a handover. After quick changes from A to B to C, the log goes straight to C unless it has B's key already; then it passes through B.
43 keypers of each committee on that path must run until they are retired. A network makes its first long-term key on the first request for one, so without auctions it has no log, and H5 holds nothing back.

If 22 keypers of the log's committee lose their key directories before a handover ends, the log cannot continue, even with no auction pending. Only that committee could show that none is.
Erasures then stop, and after 64 epochs so do new hourly keys; rounds go on under the last one. An operator's way out, a new log that the successor approves, is not designed.

### Bids

Format 2 has the layout of format 1. Byte 0 is 2, the round is the closing round, and the epoch field holds the auction's **number**, which the log assigns from 1.

- **B1.** The identity takes the place of the market ID in the digests `bid`, `receipt`, `bid-root`, `incomplete-bid-root`, `bid-set`, `anchor` and `anchor-denial`, and of the epoch hash in `bid-key`.
  So no signature on an auction's bids passes for one on a round's, and the verifiers in `proof` work unchanged.
- **B2.** The pairing value is `e(P, H(identity))^r`, where `H` has the tag `TUVALO_AUCTION_V1_BLS12381G2_XMD:SHA-256_SSWU_RO_`.
- **B3.** A gateway admits a bid for any closing round of a final version that has not closed, after the usual probe and reservation. It refuses one for a halted or cancelled auction.
  The probe's answers carry the last final index, which a registry majority holds before any acknowledgement, and the gateway waits for that record. So do `GetAuction` and `ListAuctions`. A trader's bid IDs are unique per auction.
- **B4.** Each pair of auction and closing round has its own segment, bid set, anchor, reservation and mark. No round contains such a bid. Exactly the lock's closing rounds count.
  Each needs a bid set and an anchor, also if it is empty. The auction's anchor status is the weakest of theirs.
- **B5.** A recovery marks every reserved pair, also beyond the schedule. A mark never voids an anchored set.
- **B6.** The registry keeps the anchors, and the gateways the bids, until `bid_retention` after the opening or the cancellation. A market with such bids cannot be removed.

The registry starts no long-term DKG until every node has wire level 5. Without a long-term key, `create` is refused.

## Security argument

**Lemma 1: there is one final record per index.** With at most 21 faulty keypers, two sets of 43 share a correct one, which votes once (K2). Both records need the same committee, because the records
before them determine it. A second log under another committee would have none of this one's keys (H3). The last record of a handover needs both committees, so 43 successors hold the whole log when they take over.
With an honest registry, no second record is signed. Within one history Raft ensures that. After a restore, the read of L4 meets a correct holder of every proposal that was signed, and its fence stops an older leader.

**Lemma 2: an auction key exists only after a final lock and its trigger.** Sealing is Boneh-Franklin encryption to the identity, so opening needs 43 shares of one sharing, and one comes from a correct keyper (K3).
Shares of two sharings do not combine, since each has a correct dealer's fresh coefficients (H2). A lying registry cannot have the key dealt to a committee of its own (H1, H2), or have a share published (H2).
No other signature of the long-term key is an auction key, because of the tag (B2), and no two auctions share an identity.

### 1. Nobody opens a bid before the earliest time that its trader saw

The trader computes the identity from the terms. A log with other terms yields another identity and so a useless key. By lemma 2, a correct keyper has validated a lock of this identity, whose opening round
is at least the earliest (C4, L2), and has seen its trigger. That needs no lemma 1, so it holds even if the log forks. It needs every keyper to validate final records too, instead of trusting their votes.

### 2. An acknowledged postponement or cancellation holds

It is final (L5). By lemma 1 every final lock is in the same chain. There, none precedes or follows a cancellation (L3), and one that follows a postponement opens no earlier (C4). Lemma 2 does the rest.
A crash loses no vote (K2). A restored keyper or registry can only propose or vote for a conflicting record, which lemma 1 covers. Successors cannot start from a shorter log, because they vote on the handover
and hold each dealer's last record (H3).

### The exchange cannot read and then veto

Reading needs a final lock (lemma 2). From then on:

| Attempt | Stopped by |
|---|---|
| Cancel, halt or postpone, also with a backdated round | L3 and lemma 1. No clock is involved |
| Get a cancellation signed earlier, hide it, and show it after reading | Only final records count (L5). The lock's predecessor is final, so no earlier index is undecided (K1) |
| Collect shares from 22 correct and 21 lying keypers, then stop the others | They take nothing from the exchange (K1), always send (K3), and learn the lock from those 22 (K4) |
| Revoke the credential, replace the root key or retire the market | Each is judged at the command's own record. A lock needs no signature of the exchange |
| Choose among the closing rounds, or add one | The lock lists them (B4), and each was anchored before the opening (C5) |
| Stage a recovery that marks the auction | B5 |
| Show the cancellation of another auction with the same name | A market uses a name once, and receipts name the identity |
| Cut off the registry, watch the market, and cancel after the deadline | The probe follows the command's arrival (L1) |

As with a round, gateways can refuse to hand out anchored bids, which the anchor and the receipts then prove, and they are trusted for the cutoff of a set without an anchor.
A lying leader can also hold back a cancellation that was probed in time, and commit it after the deadline. Any other record voids it, so it never follows a lock or a reading.

### 3. Once changes have ended, the key is released

A lock needs only the leader, a registry majority and 43 votes. Correct keypers never split their votes, because an honest registry signs one record per index (L4).
They all accept it, because validation depends only on the log and the roster chain. Each has its secret share, from its review or from a coverage proof (H3), and sends its key share (K3).
Without the permission to cancel, an auction can only be pending or locked, and no opening round exceeds the latest (C4). So it is locked by then, also if it is halted.

During a handover this needs 43 keypers of each committee. The opening takes at most 3 s from the later of the trigger and the final lock.

### 4. Everything verifies offline

A record's hash covers its header and the digest of each operation. So an **excerpt**, which keeps one auction's operations and only the digests of the others, has the same hash and the same votes.
The header names the committees. A verifier takes the roster chain and the excerpts, and runs the keypers' own rules over them. Consecutive versions and the lock show that no change is missing;
a history that ends in neither a lock nor a cancellation may have continued.

The lock names the closing rounds, whose anchors verify as a round's do (B1). It also names the sharing, whose keypers attest the release. `opened_at` is the median of their times, as for a round.
A cancellation's evidence shows that the key will not be released within the bounds above. Nothing can show that 43 keypers have not colluded.

## Limits

| Limit | Value | Beyond it |
|---|---|---|
| Pending auctions | 10,000 | `create` is refused |
| Auctions that open, or that close, at one round | 100 each | The command is refused. A halt is not, so halted auctions with one latest round open as a backlog |
| Latest round | 90 days after the `create` | Refused |
| Closing rounds of one auction | 64 | Refused |
| Versions of one auction | 256 | `postpone` and `halt` are refused; `resume` and `cancel` never are |
| Auctions of one network | 1,000,000 | `create` is refused. Every node keeps the log and replays it at a start; a checkpoint would lift this |
| Bids of one closing round | Those of a round | `ROUND_FULL` |

## Options that were rejected

| Option | Why not |
|---|---|
| One operation per record | A record takes two rounds of fsyncs at 43 keypers, one after another. 100 locks must be final within ten seconds |
| Signing a record without L4's proposal | A restored registry can miss a record for which 21 keypers have voted, and sign another. After one more fault neither gets 43 votes, and the log stops for good |
| Ballots at the keypers, so that they may vote again | Safety against a lying registry would then need a second round of votes and a view change |
| Aborting a handover | Old keypers have already voted at that index. A successor that is lost for good also stops the rounds and roster changes |
| Forgetting ended auctions | A name could then mean two auctions, one opened and one cancelled |
| The identity in the bid's header | It moves every offset in two SDKs, the segments and the openers. The signature binds it anyway |

## What is reused

| Part | Existing code | What must become generic |
|---|---|---|
| Sharings | `network.EpochRecord`, `Chain.VerifyEpoch`, `threshold.Committee`, `keystore.SecretStore` and `BoardStore` | Nothing. `epochkeys` must skip numbers from `auction.FirstEpoch` in the stores, or the stores take a subdirectory |
| DKG at the registry | `schedule/boards.go`, `coverage.go`, and the phase timeouts of `Planner` | A board set with a key prefix and a session constructor, used twice. Long-term boards run one at a time and are pruned by liveness, not by erasure |
| DKG at a keyper | `epochkeys.BoardCopy`, `task.go`, `registry.go`, `lost_boards.go`, `node/boardcopy` | `Ledger` becomes an interface: which sessions exist, which records are authoritative, what may be erased. The second one reads `auction.State` |
| Release | `release.Machine` with `rangesync`, `releasedriver.Releaser`, `roundlog`, `sharelog`, `keystore.KeyShareStore` | A lock's number is the `network.Round`. `maxLiveStep`, message kinds, subdirectories and metric labels move to `Config`. `CurveBackend` takes a function for preimages. `Follower` becomes an interface |
| Its inputs | `ScheduleEntry`, `trigger.Trigger` | One entry per lock, with its sharing. The machine's trigger is `State.GetDueLock(round)`. `KeyShareStore.Read` compares the trigger with the lock's opening round |
| Its signatures | `network.Attest`, `proof.Proof` | The release signs a new digest of the lock and the key. Attestations take a digest of the network ID, under a new domain, in its place. `threshold` gains the preimage of B2 |
| Proposals | `quorum.Register` in `RegistryGroup` | A write that needs 43 holders. Values merge by index, then generation and term; the fence is the generation and term |
| Segments | `bidstore.SegmentID`, `Extent`, `backfill`, `bidlog` | `SegmentID` and the state keys gain the auction's number, 0 for rounds. The close of round r closes every set of r. Expiry is per auction, beside the watermark. A second archive kind is indexed by lock |
| Bid IDs | The ID index | It expires by the watermark, so an auction's IDs go into the state database, under its number, until it expires |
| Anchors | `anchor.Countersigner`, `Collector`, `Inquiry`, `anchorstore`, `gateway/anchoring` | The key (market, round) gains the number. Offers of one round travel together. A node denies the sets of its final log that it has not countersigned, also when it learns of them late |
| Reservations, marks | `witness`, `bidlog.RecoveryMark` | A second `roundset.Set`, of auction numbers. A recovery marks each such auction's sets that closed after the survivor's last close, or are still open |
| Opening | `bid.Target`, `compute/`, the openers | `Target` gains the identity. Workers pair `U` with any key; where they verify it, they need the preimage |

## Messages

Records and commands travel as bytes in their canonical encoding, which [package auction](../internal/protocol/auction/doc.go) defines.

| Call | From, to | Request | Answer |
|---|---|---|---|
| `SubmitAuctionCommand` | Exchange to gateway to registry leader | Signed command | The auction's excerpts, or a refusal. A timeout has an unknown outcome until the command's last round |
| `ProbeAuctionRecord` | Registry leader to registry nodes | Record | Signature, or the node's round |
| `ReadAuctionVote` | Registry leader or starting keyper to keypers | | Head, and last voted record |
| `VoteAuctionRecord` | Registry leader to keypers | Signed record | Signature, or the keyper's head |
| `AuctionHead` | Any node to its peers, on a change and on connecting | Index and hash | None |
| `FetchAuctionRecords` | Any node to any peer | First index | Final records, up to 1 MiB |
| `GetAuction`, `ListAuctions`, `GetAuctionKey` | Client to gateway | Name, or a page | Excerpts; summaries; the newest long-term key |
| Raft commands of the registry | | Propose a record; add a node's signature; add the votes; start a long-term board | |
| Release, range sync, attestations | As for rounds | The same payloads under new kinds | |

Calls about a round's bids gain an optional auction name. A released client never sets it, and so never sees an auction's bid. A released gateway would ignore it, so answers repeat the identity.

## Remaining work

`internal/crypto/dkg` has the resharing, and `internal/protocol/auction` all rules C, L2, L3, K1, K2, H1 and H4. Five parts can proceed side by side. Part 1 lands the protobuf messages and this interface first:

```go
// Package node/auctionlog: every node's verified, synced copy of the log.
func (l *Log) View(read func(*auction.State))
func (l *Log) Append(ctx context.Context, records ...*auction.Certificate) error
func (l *Log) ReadHistory(marketID network.Hash, name string) ([]*auction.Certificate, error) // excerpts
func (l *Log) WaitIndex(ctx context.Context, index uint64) error
func (l *Log) Subscribe() <-chan struct{}
```

| Part | Files | Builds | Offers |
|---|---|---|---|
| 1. Log | `node/auctionlog`, `registry/sequencer`, `keyper/votes.go`, `quorum`, the `.proto` files | The copy on `framelog`, fetching, the leader's loop over `auction.Draft`, L1, L4, L5, K4 | `Log`, and `Submit(ctx, command)` at any node |
| 2. Keys | `protocol/schedule`, `keyper/epochkeys`, `registry/board*.go`, `node/boardcopy` | Long-term DKGs, the resharing driver, H2, H3, H5, erasure | `GetSecretShare(epoch)` to part 3; endorsed epochs to part 1 |
| 3. Release | `protocol/release`, `node/releasedriver`, `releaserelay`, `keyper/keyshares.go`, `storage/`, `gateway/archive` | The second instance, K3, archived attestations | `WaitKey`, `WaitRelease` and `GetProof` by lock number |
| 4. Bids | `gateway/` (`admission`, `bidlog`, `bidstore`, `backfill`, `anchoring`, services), `protocol/anchor`, `registry/anchor*`, `witness` | B3 to B6, the public calls, the scope | The HTTP API |
| 5. Clients | `bid`, `proof`, `client`, `cli`, `sdk/typescript`, the live page | Format 2 (first, for part 4), B1, B2, evidence files, demo, tutorial | The commands |

Part 4 is the largest, and divides into storage and anchors. The checker's rules and the node simulation's workload follow part 1, and the test on real processes follows all five.
The scope `manage-auctions` verifies already; adding it to `credential.Scopes` lets it be issued.

## The second reading

A second model attacked the first version. It found no way to read and then veto, and these faults:

| Finding | Now |
|---|---|
| The probe was the leader's word. One lying node could backdate a cancellation by weeks | L1: signed probes |
| One lying node could plant a proposal in the register, and make a new leader sign a second record | L4's order. A restore together with such a node can still split the votes and stop the log, but not fork it |
| Wiped keypers stayed faulty, and had no source for a share after 80 days | K5, K6 |
| A lagging gateway gave receipts after an acknowledged cancellation | B3 |
| Bid IDs were unique per closing round, so a retry after a postponement made a second bid | B3 |
| Gateways could add the set of an empty closing round after reading | B4 |
| A handover could block a retirement in a network without auctions | The first key is made on demand. A lost committee remains open |
| Nothing limited the rate of records | L6 |

## Measurements

One core of a busy AMD EPYC, with `go test -bench 'DKG/43|Resharing' ./internal/crypto/dkg`.

| Work of one keyper | Time |
|---|---|
| An hourly DKG before and after the resharing was added, alternately | 145, 116, 138 ms; 129, 108, 110 ms. The difference is noise, and the vectors are unchanged |
| Resharing one key, as a dealer and as a successor; one run | 18 ms, 119 ms |
| The same with 21 successors absent; one run | 207 ms, 3.5 s. A successor verifies 43 coverage proofs, so this work must yield to releases |

`auction.TestNoAuctionIsBothCancelledAndLocked` runs the real voters with lying and rolled-back keypers, and a lying or restored registry, through a handover between committees of four.
Each of five removed conditions fails it within seven seeds: one vote per index, saving the vote, the keyper's validation, the full threshold, and the registry's majority.
300 seeds pass, with 1,091 cancellations, 1,022 locks and 149 handovers. Verifying and applying 10,000 creations takes 0.6 s with such committees (`BenchmarkReplay`).
