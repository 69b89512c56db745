# Auctions that can be halted, postponed or cancelled

An exchange that tried the network found this the largest gap: every venue has halts and extensions, and a cancelled tender's bids must never be read.
The first idea, a part of the key that the exchange holds, lets it read and then veto. The result is [the design page](../docs/design/auctions.md), which has the rules that are cited here
and the security argument. This page has what was rejected, the plan, and the review.

## Options that were rejected

| Option | Why not |
|---|---|
| One operation per record | A record takes two rounds of fsyncs at 43 keypers, one after another. 100 locks must be final within ten seconds |
| Signing a record without L4's proposal | A restored registry can miss a record for which 21 keypers have voted, and sign another. After one more fault neither gets 43 votes, and the log stops for good |
| Ballots at the keypers, so that they may vote again | Safety against a lying registry would then need a second round of votes and a view change |
| Aborting a handover | Old keypers have already voted at that index. A successor that is lost for good also stops the rounds and roster changes |
| Forgetting ended auctions | A name could then mean two auctions, one opened and one cancelled |
| The identity in the bid's header | It moves every offset in two SDKs, the segments and the openers. The signature binds it anyway |

## What was to be reused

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
