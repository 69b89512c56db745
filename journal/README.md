# Journal

One page for each design decision: the problem, the options with their numbers, and the wrong guesses. A page keeps the names and figures
of its time. [The design pages](../docs/design/architecture.md) describe today's system.

## Cryptography

| Page | Subject | Superseded |
|---|---|---|
| [cryptography-against-peers](cryptography-against-peers.md) | The design against the literature and deployed systems | |
| [sealing](sealing.md) | The cost of sealing a bid | |
| [combining-shares](combining-shares.md) | Combining and verifying shares | |
| [signing-and-hashing](signing-and-hashing.md) | Hashing and signing in G2 | In part: for backlogs, by [backlog-in-lanes](backlog-in-lanes.md) |
| [signature-rule](signature-rule.md) | One Ed25519 rule for every verifier | |
| [dkg-verification](dkg-verification.md) | What a keyper checks in a DKG | In part: the repair of shares, by [absent-keypers](absent-keypers.md) |
| [absent-keypers](absent-keypers.md) | Coverage proofs against a dealer that cheats an absent keyper | |
| [auctions-design](auctions-design.md) | Auctions that can be halted, postponed or cancelled: rejected options, the plan and its review | |
| [auction-log](auction-log.md) | Paxos at the keypers decides each record of the auction log, without a Raft command | |
| [auction-keys](auction-keys.md) | The hourly DKG's code makes, reshares and erases the long-term keys; DKG work yields at every period | |
| [auction-releases](auction-releases.md) | The release machine, relay and proof archive run a second time, for the locks of auctions; how the SDK reuses its round code | |

## Pairing

| Page | Subject | Superseded |
|---|---|---|
| [pairing-limbs](pairing-limbs.md) | The number format of the AVX-512 kernel | In part: AVX2, by [pairing-avx2](pairing-avx2.md) |
| [pairing-tuning](pairing-tuning.md) | Tuning that kernel, and its roofline | In part: shared inversions, by [opening-timeline](opening-timeline.md) |
| [pairing-avx2](pairing-avx2.md) | The AVX2 kernel | |
| [pairing-kernel-choice](pairing-kernel-choice.md) | A kernel for Intel, the roofline in cycles, and decoding few points | |
| [batch-check](batch-check.md) | Checking the pairings of untrusted workers | Its eight pairings and scalar code, by [cheaper-check](cheaper-check.md) |
| [cheaper-check](cheaper-check.md) | One pairing, fewer tests and vector decompression in the check after the trigger | |
| [points-and-miller-functions](points-and-miller-functions.md) | Signed sums as a subgroup check, y coordinates from the gateways, and one polynomial for four Miller steps | |

## Registry

| Page | Subject | Superseded |
|---|---|---|
| [trigger-clocks](trigger-clocks.md) | Which clock a registry node ticks by | |
| [probe-pipelining](probe-pipelining.md) | How many probes are in flight | |
| [dkg-timing](dkg-timing.md) | When a DKG runs, and its timeouts | |
| [schedule-cache](schedule-cache.md) | How nodes store the schedule | |
| [retirement](retirement.md) | A removed keyper that misses its retirement | |
| [registry-witness](registry-witness.md) | What a client may see before the keypers have stored it | |

## Release

| Page | Subject | Superseded |
|---|---|---|
| [release-machine](release-machine.md) | Which rounds a keyper works on, and what it saves | |
| [release-combiners](release-combiners.md) | All-to-all shares or designated combiners | |
| [round-fixed-cost](round-fixed-cost.md) | The profile of a round's CPU, and three changes without a gain | |
| [release-relay](release-relay.md) | Gateways relay the round key between regions | |
| [mass-restart](mass-restart.md) | Twenty keypers return together | |
| [release-backlog](release-backlog.md) | Dividing a backlog among the keypers | In part: its batch sizes and times, by [backlog-in-lanes](backlog-in-lanes.md) |
| [backlog-of-short-rounds](backlog-of-short-rounds.md) | Releasing 6,000 rounds: the limit, and why 3 s is missed | |
| [backlog-in-lanes](backlog-in-lanes.md) | Releasing a backlog on the vector kernel | In part: its requests and passes, by [backlog-on-one-core](backlog-on-one-core.md) |
| [backlog-on-one-core](backlog-on-one-core.md) | A backlog with one core per keyper, and with sixteen markets | |
| [live-release-timeline](live-release-timeline.md) | Where a live release spends its time | |

## Admission

| Page | Subject | Superseded |
|---|---|---|
| [gateway-refusals](gateway-refusals.md) | Refusals that are true at any gateway | |
| [intake-speed](intake-speed.md) | Batching probes, signature checks and receipts | |
| [overload](overload.md) | Shedding load, and limits on bytes | |
| [single-bid-requests](single-bid-requests.md) | Reading connections in turns, and what a burst of single bids leaves behind | |
| [intake-beside-pairings](intake-beside-pairings.md) | The acknowledgement tail at 90,000 bids/s, and after a start | In part: the number of threads, by [frequent-rounds](frequent-rounds.md) |
| [trader-changes](trader-changes.md) | Enrolments that arrive late | |
| [gateway-latency](gateway-latency.md) | Thread priorities and message counts at a gateway | In part: the SDK's stripes, by [opening-scheduler](opening-scheduler.md) |

## Anchors and evidence

| Page | Subject | Superseded |
|---|---|---|
| [anchors](anchors.md) | Fitting an anchor into 200 ms, and its clock rule | |
| [lost-anchors](lost-anchors.md) | Keeping an anchor that a client has seen | In part: searches and marks, by [undecided-rounds](undecided-rounds.md) |
| [opening-time](opening-time.md) | Which time a keyper attests | |
| [batched-attestations](batched-attestations.md) | One signature for 3.2 s of rounds, and the floor of the permanent bytes | |
| [evidence-formats](evidence-formats.md) | What a trader or a regulator saves | |
| [checking-every-field](checking-every-field.md) | Verifying every field of saved evidence | |
| [undecided-rounds](undecided-rounds.md) | A third state, signed denials, and when a restarted node may give one | |

## Opening

| Page | Subject | Superseded |
|---|---|---|
| [gateway-delivery](gateway-delivery.md) | Sending plaintexts, or sealed bids and then keys | In part: the SDK's use of `StreamBidKeys`, by [opening-scheduler](opening-scheduler.md) |
| [opening-scheduler](opening-scheduler.md) | One scheduler for gateways, openers and the client | |
| [opening-distance-and-backlog](opening-distance-and-backlog.md) | Opening across regions and after an outage | |
| [opening-a-backlog](opening-a-backlog.md) | Preparing rounds during an outage, shared checks, and the client's memory | |
| [closing-round](closing-round.md) | A closing round of 500,000 bids, and a client on two cores | |
| [early-plaintexts](early-plaintexts.md) | Plaintexts ahead of the signature | |
| [large-rounds](large-rounds.md) | The client in a large round and in a backlog | In part: printing, by [opening-timeline](opening-timeline.md) |
| [opening-timeline](opening-timeline.md) | Where a live round spends its time, and what shortened it | |
| [live-round-isolation](live-round-isolation.md) | Keeping replays and waiting calls from delaying a live round | In part: memory per bid, by [large-rounds](large-rounds.md) |
| [wrongly-sealed-bids](wrongly-sealed-bids.md) | Invalid bids, and bids that decrypt under two keys | In part: trusted keys, by [verified-opening](verified-opening.md) |
| [verified-opening](verified-opening.md) | The client with workers that it verifies, and what limits it on one machine | |
| [frequent-rounds](frequent-rounds.md) | Opening ten rounds a second: the trace, a gateway's pairing threads, and a backlog of small rounds | |
| [shared-cores](shared-cores.md) | A trace of a large round on one machine, the tails of receipts and releases, a cheaper check, and large exports | |

## Storage

| Page | Subject | Superseded |
|---|---|---|
| [round-log](round-log.md) | The store of releases | |
| [frame-log](frame-log.md) | The log of shares and key shares | |

## Bid storage

| Page | Subject | Superseded |
|---|---|---|
| [bid-segments](bid-segments.md) | Segment files instead of Pebble | In part: one file for each round, by [bid-packs](bid-packs.md) |
| [bid-packs](bid-packs.md) | Many rounds in one file, backfill in batches, and receipt times | |
| [receipt-times](receipt-times.md) | Whose clock gives `received_at`, and how it is signed without a further signature | |
| [auction-bids](auction-bids.md) | One key for the bid sets of rounds and auctions, and what still differs | |
| [consumers](consumers.md) | Named positions that hold back the expiry, and a lease without a clock | |
| [archive](archive.md) | Files of many rounds, a tree of traders over them, and what shows a truncation | |
| [bid-id-index](bid-id-index.md) | Checking a bid ID against billions of retained ones | |
| [gateway-retention](gateway-retention.md) | The clock of expiry, and the attestation archive | In part: the layout in Pebble, by [bid-segments](bid-segments.md) |
| [disk-space](disk-space.md) | Disk usage, full disks and bad blocks | In part: bids in Pebble, by [bid-segments](bid-segments.md) |

## Replication

| Page | Subject | Superseded |
|---|---|---|
| [replication-storage](replication-storage.md) | The Raft log and the state database | In part: bids in the state, by [bid-segments](bid-segments.md), and rejoining after damage, by [repairing-damage](repairing-damage.md) |
| [replication-rollback](replication-rollback.md) | Restarting with a disk that may be rolled back | In part: for gateways, by [generations](generations.md) |
| [replication-failover](replication-failover.md) | Failure detection and elections | In part: timeouts on slow links, by [slow-links](slow-links.md) |
| [leadership-between-regions](leadership-between-regions.md) | The leader's placement, failover and return | |
| [failover-at-short-periods](failover-at-short-periods.md) | The timeouts behind a failure at ten rounds a second | |
| [longer-routes](longer-routes.md) | Connections whose route gets longer | |
| [round-limits](round-limits.md) | Limits that count rounds but mean time | |
| [replication-pacing](replication-pacing.md) | What a commit costs | |
| [compact-appends](compact-appends.md) | Compact appends or partitioned groups | |
| [replica-parts](replica-parts.md) | Dividing the replica into parts that own their state | In part: what stayed, by [replica-core](replica-core.md) |
| [replica-core](replica-core.md) | A replica without I/O, and the packages of replication | |
| [format-activation](format-activation.md) | Wire levels, group formats and group-wide settings | In part: wire levels 1 to 3 are removed |

## Links

| Page | Subject | Superseded |
|---|---|---|
| [mesh-carrier](mesh-carrier.md) | Connect streams or framed TLS | |
| [slow-links](slow-links.md) | Lanes, congestion control and the admission window | In part, by [sudden-drops](sudden-drops.md) |
| [sudden-drops](sudden-drops.md) | Holding bids outside a slow log, slow leaders and prompt refusals | |

## Repair

| Page | Subject | Superseded |
|---|---|---|
| [backfill](backfill.md) | Small snapshots, and fetching history afterwards | |
| [repairing-damage](repairing-damage.md) | Repairing a replica instead of discarding it | |
| [archive-salvage](archive-salvage.md) | An archive segment without a whole copy | |
| [replication-catch-up](replication-catch-up.md) | Incremental snapshots from a change log | **Entirely**, by [backfill](backfill.md) |
| [transfer-between-regions](transfer-between-regions.md) | Large snapshots over several connections | **Entirely**, by [backfill](backfill.md) |
| [verified-repair](verified-repair.md) | Repair serves only what it can verify | |

## Generations

| Page | Subject | Superseded |
|---|---|---|
| [generations](generations.md) | The registry as a witness of the gateways' history | |
| [opening-after-a-recovery](opening-after-a-recovery.md) | Opening due rounds before a majority has joined | |
| [leader-confirms](leader-confirms.md) | One confirmation for all gateways, and the round trips of a receipt | |
| [lost-majority](lost-majority.md) | Rebuilding a group, and incomplete rounds | In part: detecting a rollback, and which rounds are marked, by [generations](generations.md) |
| [revocations-outside-the-gateways](revocations-outside-the-gateways.md) | Revocations that survive a recovery | |
| [cost-of-synced-confirmations](cost-of-synced-confirmations.md) | What syncing before each confirmation costs at full size | |
| [receipt-stages](receipt-stages.md) | A receipt and a close, stage by stage | |
| [keyper-witness](keyper-witness.md) | Signed registers at the keypers, and no confirmation by a timeout | |

## Markets

| Page | Subject | Superseded |
|---|---|---|
| [markets](markets.md) | Independent groups of gateways | |
| [market-isolation](market-isolation.md) | Sixteen markets in one client process, and one market's faults as seen by another | |
| [scenarios-with-markets](scenarios-with-markets.md) | Checking several markets in one scenario | |

## Clients

| Page | Subject | Superseded |
|---|---|---|
| [client-failover](client-failover.md) | Hedging in the Go SDK | In part: the rate of hedging, by [silent-nodes](silent-nodes.md) |
| [silent-nodes](silent-nodes.md) | Passing many silent nodes | |
| [proxies](proxies.md) | Clients behind proxies, and one table of retry rules | |
| [typescript-sdk](typescript-sdk.md) | Where the TypeScript SDK spends its time | |
| [bid-stream](bid-stream.md) | Bids from any language, and bids for a due round | In part: the order of bids, by [session-order](session-order.md) |
| [stream-cursor](stream-cursor.md) | A cursor that is never ahead of its output | |
| [credentials](credentials.md) | Delegating and replacing the exchange's key | |
| [drand-chain-index](drand-chain-index.md) | Finding an epoch from a drand chain hash | |
| [node-transport](node-transport.md) | The TypeScript SDK's connections in Node | |
| [session-order](session-order.md) | Ordering a trader's bids without a round trip for each | |
| [session-journal](session-journal.md) | Client IDs that survive a trader's crash | |
| [journal-completeness](journal-completeness.md) | How a trader's journal knows that it is complete | |
| [next-round](next-round.md) | The first round that a bid can still reach | |
| [bid-list](bid-list.md) | A trader's list of its bids | |
| [send-margin](send-margin.md) | How long before its trigger time a client stops sending a bid | |

## Operations

| Page | Subject | Superseded |
|---|---|---|
| [operator-paths](operator-paths.md) | Founding and changing a network from the manual | |
| [diagnosis](diagnosis.md) | Naming set-up faults | |
| [stall-alerts](stall-alerts.md) | Alerts for stalls and unanchored rounds | |
| [limits-per-client](limits-per-client.md) | Limits that one client cannot exhaust | |
| [process-hygiene](process-hygiene.md) | Logs, signals and key modes | |
| [live-page](live-page.md) | The live page | |
| [devnet-processes](devnet-processes.md) | The devnet's ports and processes | |

## Testing

| Page | Subject | Superseded |
|---|---|---|
| [simulation](simulation.md) | The seeded simulation | In part: the repair limit, by [absent-keypers](absent-keypers.md) |
| [load-generator](load-generator.md) | The load generator and the checker | |
| [opening-deadline-check](opening-deadline-check.md) | Checking promise 8 and the cutoff | |
| [power-loss-injection](power-loss-injection.md) | Injecting power loss | |
| [format-fixtures](format-fixtures.md) | Data directories of earlier versions | |
| [field-failure-tests](field-failure-tests.md) | Known attacks and failures of similar systems, with their tests | |
| [test-clusters](test-clusters.md) | One cluster for all tests of whole nodes | |
| [test-reliability](test-reliability.md) | Tests on two cores and under load | |
| [clean-clone](clean-clone.md) | The README on a clean clone | |
| [node-simulation-mutations](node-simulation-mutations.md) | Which former bugs the node simulation finds | |
| [node-simulation](node-simulation.md) | Whole nodes on virtual time, from a seed | |
| [unreliable-node-tests](unreliable-node-tests.md) | Tests of the nodes that could fail now and then, and their causes | |
| [replacement-test-under-starvation](replacement-test-under-starvation.md) | Why the replacement test fails on starved cores, and pauses from low-priority threads | |

## Reviews and fault checks

Models made all of these. No third party has repeated them, and none is an audit.

| Page | Subject | Superseded |
|---|---|---|
| [security-review](security-review.md) | The first version's security | |
| [second-security-review](second-security-review.md) | Coverage proofs, anchors, credentials and recovery | |
| [bid-path-review](bid-path-review.md) | Segments, backfill, repair and the changed tests | |
| [review-of-generations-and-markets](review-of-generations-and-markets.md) | Generations, markets and the admission window | |
| [review-of-slow-links-and-anchors](review-of-slow-links-and-anchors.md) | Lost anchors, the append gate, backlogs and the changed tests | |
| [maintainer-review](maintainer-review.md) | Repeated and dead code | In part: the test clusters, by [test-clusters](test-clusters.md) |
| [library-assumptions](library-assumptions.md) | What the code assumes of Raft, Pebble and fsync | |
| [independent-fault-check](independent-fault-check.md) | The promises under faults on separate machines | |
| [fault-check-with-liars](fault-check-with-liars.md) | The same with lying keypers and roster changes | |
| [fault-check-with-markets](fault-check-with-markets.md) | The same with several markets, packet loss and recoveries | |
| [upgrade-check](upgrade-check.md) | A rolling upgrade from the first version to the second | |
| [second-upgrade-check](second-upgrade-check.md) | The same from the second version, and one run of every fault scenario | |
| [final-fault-check](final-fault-check.md) | The promises under faults, and the upgrade, on one commit | |
| [recorded-facts-check](recorded-facts-check.md) | Anchor states, verified repair and credentials, on real processes | |
| [client-check](client-check.md) | The clients' fixes on real processes, and a second reading of changed tests | |
| [witness-check](witness-check.md) | The witness rule, on real processes | |
| [review-of-changed-checks](review-of-changed-checks.md) | The checker, the removed tests and the promises against c8ecc101, and commits that had no tester | |
| [fault-check-in-the-repository](fault-check-in-the-repository.md) | The recorder and checker behind `make fault-check`, their rules, and the first runs | |
| [fault-check-with-auctions](fault-check-with-auctions.md) | The promises under faults with auctions, sessions and consumers, at one and ten rounds a second | |
| [final-check-of-the-sixth-version](final-check-of-the-sixth-version.md) | The same with syncs to a disk, wrong clocks, a replaced keyper, lost majorities and an archive, and a recorder on its own cores | |
| [sweep-of-scenarios](sweep-of-scenarios.md) | Scenarios, scripts of earlier bugs, fuzzing and a fresh clone, on a starved machine | |
| [sweep-at-full-size](sweep-at-full-size.md) | Every scenario once, unchanged, on a machine with 32 cores | |

## Measurements

Each page describes the commits that it names. [performance.md](../docs/performance.md) supersedes their figures.

| Page | Subject | Superseded |
|---|---|---|
| [baseline](baseline.md) | Commit a6d0151, against which later commits are compared | |
| [first-release-figures](first-release-figures.md) | All figures of the first version | |
| [scale-on-separate-machines](scale-on-separate-machines.md) | Regions, rates and committee sizes on separate machines | In part: CUBIC on every connection, by [slow-links](slow-links.md) |
| [interface-timings](interface-timings.md) | Each feature through each interface | |
| [second-version-figures](second-version-figures.md) | All figures of the second version | In part, by [final-runs-with-markets](final-runs-with-markets.md) |
| [fifth-version-on-separate-machines](fifth-version-on-separate-machines.md) | Verified keys and ten rounds a second on separate machines, with traces | |
| [where-the-time-goes](where-the-time-goes.md) | A backlog, a closing round and `peak` on separate machines, phase by phase | |
| [final-figures](final-figures.md) | Every scenario, the runs without a result, and a stall | |
| [final-runs-with-markets](final-runs-with-markets.md) | Regions with packet loss, capacity and sixteen markets | In part, by [final-figures](final-figures.md) |
| [final-runs-of-the-bid-path](final-runs-of-the-bid-path.md) | The second version's final runs | In part: the remaining halt, by [repairing-damage](repairing-damage.md) |
| [long-runs-and-backlogs](long-runs-and-backlogs.md) | 6,000 missed rounds and their exports, an hour's soak, bytes written, history at two sizes, auctions and the archive | |

## Bugs

One page for each: who found it, its cause, the fix, the failed attempts and the test. [The README](../README.md#known-issues) lists those that are open.

- [An anchored, unsorted tree proved a present bid absent](bugs/absence-from-an-unsorted-tree.md)
- [One failed accept ended a node](bugs/accept-errors.md)
- [An address change after a restore could contradict a confirmed roster](bugs/address-change-after-a-restore.md)
- [The CLI could not give a restarted registry the keypers' new addresses](bugs/address-change-from-the-cli.md)
- [No `tuvalo admin` command reached a node with remote metrics](bugs/admin-commands-behind-tls.md)
- [An anchored round was denied after a restore of both groups](bugs/anchor-denied-after-a-restore-of-both-groups.md)
- [A round stayed unanchored after two of its signers were wiped](bugs/anchor-search-without-copies.md)
- [An auction that had lost bids opened without a warning](bugs/anchored-auction-hid-its-mark.md)
- [Any local user could run `admin recover` and `admin declare-lost`](bugs/any-local-user-can-discard-data.md)
- [Any reader could move or remove another's consumer](bugs/any-reader-moved-any-consumer.md)
- [Any reader could sign an archive and stop all expiry](bugs/any-reader-signed-archives-and-added-consumers.md)
- [The largest payloads did not fit a cell of the CSV](bugs/archive-csv-cell-overflow.md)
- [An archive forgot its encryption after an early crash](bugs/archive-forgot-its-encryption.md)
- [The archiver removed the rosters from its head](bugs/archive-head-lost-its-rosters.md)
- [A query of the archive lacked an auction whose command was delayed](bugs/archive-lacked-a-delayed-auction.md)
- [The archive's readers gave incomplete answers with status 0](bugs/archive-readers-hid-their-gaps.md)
- [`archive verify` accepted an archive without one of its auctions](bugs/archive-without-an-auction.md)
- [`archive run` did not resume after its first run, or wait at a takeover](bugs/archiver-did-not-resume.md)
- [The archiver dropped the opened bids of undecided rounds](bugs/archiver-dropped-undecided-rounds.md)
- [The archiver passed rounds that its store did not hold](bugs/archiver-passed-rounds-that-its-store-lacked.md)
- [The archiver waits for good at a round whose proof is lost](bugs/archiver-waits-for-a-lost-proof.md)
- [A removed keyper's attestations could be lost at its retirement](bugs/attestations-of-removed-keypers.md)
- [`auction audit` refused a receipt with a later roster](bugs/auction-audit-refused-a-later-receipt.md)
- [In a keyper outage, auctions took no bid after a restart or a roster change](bugs/auction-bids-stopped-in-a-keyper-outage.md)
- [`bid check` of an auction's kept bid needed the default market](bugs/auction-check-needed-the-default-market.md)
- [An auction's command was refused although it took effect](bugs/auction-command-refused-but-recorded.md)
- [An auction command took effect long after its timeout](bugs/auction-command-took-effect-after-its-timeout.md)
- [The auction example kept a wrong `-from`](bugs/auction-example-kept-a-wrong-first-round.md)
- [An auction's bids expired ahead of a consumer](bugs/auction-expired-ahead-of-a-consumer.md)
- [A creation that was refused for a limit was recorded](bugs/auction-refusal-ignored-a-second-copy.md)
- [The bench kept too little evidence to explain a stall](bugs/bench-kept-no-evidence-of-a-stall.md)
- [`bid check` stopped at the first expired round](bugs/bid-check-stopped-at-an-expired-round.md)
- [A list of bids ended early, or waited silently](bugs/bid-list-ended-or-waited-silently.md)
- [The kernel retransmitted a bid after its key](bugs/bid-retransmitted-after-its-key.md)
- [A round held one bid twice after a recovery, and never opened](bugs/bid-stored-twice-across-a-recovery.md)
- [Bids were sent after their key was public](bugs/bids-sent-after-their-key.md)
- [A gateway whose bids had a volume of their own exited at every start after a recovery](bugs/bids-volume-stopped-a-rejoin.md)
- [`bid stream` did not answer a blank line](bugs/blank-lines-without-an-answer.md)
- [A blocked output stopped a consumer's holder and its standby](bugs/blocked-output-stopped-a-holder.md)
- [A TypeScript client with an expired trigger report missed its round](bugs/burst-after-an-expired-report.md)
- [A burst before an auction's close was too late](bugs/burst-before-a-close-refetched-the-auction.md)
- [Commands reported a change as failed that had taken effect, and the reverse](bugs/changes-reported-as-failed.md)
- [The checker had no rules for recoveries](bugs/checker-had-no-recovery-rules.md)
- [Each TCP health check logged a warning](bugs/clients-flood-the-log.md)
- [A client could not connect once the founders' URLs were gone](bugs/clients-without-founders.md)
- [The correction of a slow clock moved `next` far ahead](bugs/clock-correction-moved-the-next-round.md)
- [A clock step made a first stream skip rounds](bugs/clock-step-skipped-the-first-rounds.md)
- [`committee status` announced a takeover too early, and failed before the first release](bugs/committee-status.md)
- [Two concurrent recoveries erased a market's history](bugs/concurrent-recoveries.md)
- [`verify` accepted files that contradict each other](bugs/contradicting-evidence.md)
- [`auction create` failed if it met a new long-term key](bugs/creation-met-a-new-key.md)
- [The cursor passed rounds that were still in a pipe](bugs/cursor-into-a-pipe.md)
- [A cursor passed the rounds that were written to a terminal](bugs/cursor-into-a-terminal.md)
- [One cut link at the registry's leader stopped all auctions](bugs/cut-link-stopped-auctions.md)
- [The cutoff margin was unreadable in a keyper outage](bugs/cutoff-margin-in-an-outage.md)
- [A group waits for good if all its replicas are damaged at different indexes](bugs/damage-at-different-indexes.md)
- [A damaged file of an archive was not written again](bugs/damaged-archive-file-was-not-written-again.md)
- [A damaged divergence file made a salvage discard intact rounds](bugs/damaged-divergence-costs-a-segment.md)
- [An upgraded keyper never repaired `founding/generation-copies`](bugs/damaged-generation-copies-stayed.md)
- [One damaged byte in the newest file stopped the archiver](bugs/damaged-last-file-stopped-the-archiver.md)
- [A rolled-back gateway with a damaged state blocked its market's recovery](bugs/damaged-rolled-back-gateway.md)
- [A damaged old schedule entry was never repaired](bugs/damaged-schedule-entry-stays.md)
- [The demo failed if its bidding took three seconds](bugs/demo-on-a-slow-machine.md)
- [A discard emptied a round that a removed gateway still had](bugs/discard-ignored-a-removed-gateway.md)
- [A discarded round changed after it had opened](bugs/discarded-round-changed-after-opening.md)
- [A gateway kept commands that restored voters had forgotten](bugs/divergence-after-a-restore.md)
- [`/drand` told a client to wait for a round of another chain](bugs/drand-too-early-for-another-chain.md)
- [The SDKs kept waiting on silently dropped connections](bugs/dropped-client-connections.md)
- [Silently dropped connections made rounds late](bugs/dropped-connections-missed-the-deadlines.md)
- [Silently dropped peer connections were replaced late or never](bugs/dropped-peer-connections.md)
- [Readers of the previous version skipped a restored archive file](bugs/earlier-readers-skipped-a-restored-archive-file.md)
- [An empty auction log needs a lost, replaced committee](bugs/empty-auction-log-needs-a-lost-committee.md)
- [A failed empty flush was repeated without yielding](bugs/empty-flush-repeated-at-once.md)
- [Equal packet loss on all links replaces a healthy leader](bugs/equal-loss-replaces-a-healthy-leader.md)
- [A late trigger after another late one had the age 0](bugs/equally-late-triggers-had-no-age.md)
- [An erasure that replaced keypers could not parse stopped the auction log](bugs/erasure-for-replaced-old-keypers.md)
- [Every roster change stopped the erasure for a committee that was already retired](bugs/erasure-waited-for-a-retired-committee.md)
- [A long backlog stalled after its 1,024th round](bugs/evicted-requests-in-a-long-backlog.md)
- [`store verify` called an expired auction's file damage](bugs/expired-auction-reported-as-damage.md)
- [An expired auction stopped the archiver for good](bugs/expired-auction-stopped-the-archiver.md)
- [A market's settlement stalled while the default market was down](bugs/export-stalled-the-stream.md)
- [An export replaced other evidence](bugs/exports-replaced-evidence.md)
- [A busy registry's extensions fell behind](bugs/extensions-fell-behind.md)
- [A fallback nameserver's answer overruled the first one's](bugs/fallback-nameserver-overruled-the-first.md)
- [A gateway that restarted on a full disk logged expired rounds as damaged](bugs/false-damage-on-a-full-disk.md)
- [A false `auction key lost` in a partition](bugs/false-key-loss-in-a-partition.md)
- [A fast clock caused false warnings of overdue rounds](bugs/false-overdue-warnings.md)
- [Refusals named a false cause](bugs/false-refusal-causes.md)
- [A fast local clock selected the wrong round and ended waits early](bugs/fast-client-clock.md)
- [A clock that was always a little fast moved `next`](bugs/fast-clock-moved-the-next-round.md)
- [A restarted gateway's fast clock made clients withhold timely bids](bugs/fast-gateway-clock-withholds-bids.md)
- [Nodes learned a roster 3.4 s late if its first announcer lost power](bugs/fetch-from-the-first-announcer.md)
- [A final anchor status can revert to undecided without a mark](bugs/final-anchor-status-was-lost.md)
- [An auction with `--final-at-close` got a new close after its close](bugs/final-auction-resumed-after-its-close.md)
- [A restore during the first auction record stopped auctions for good](bugs/first-auction-record-after-a-restore.md)
- [The first named market was accepted while old keypers served](bugs/first-market-with-old-keypers.md)
- [Round 1 was never anchored](bugs/first-round-unanchored.md)
- [A first stream skipped the rounds that an outage of the gateways had left unopened](bugs/first-start-in-an-outage-of-the-gateways.md)
- [A first stream skipped the rounds that the gateways held back for a witness](bugs/first-start-without-the-witnesses.md)
- [Two flipped bits made a small file irreparable](bugs/flipped-bit-in-a-parity-page.md)
- [A full disk made a replica's state database spin](bugs/flush-loop-on-a-full-disk.md)
- [A replaced root key changed traders through a gateway that was behind](bugs/former-root-key.md)
- [A verifier took a reused name for the founding market](bugs/founding-market-name-was-not-looked-up.md)
- [A full disk cost new auctions their anchors](bugs/full-disk-stopped-the-auction-log.md)
- [One full gateway refuses auction bids although a majority has space](bugs/full-follower-refuses-auction-bids.md)
- [A bid that was refused as ROUND_FULL was stored after a recovery](bugs/full-round-after-a-recovery.md)
- [Commands could stay throttled behind a slow leader](bugs/gate-stuck-behind-a-slow-leader.md)
- [A gateway's wall clock decided which credentials work](bugs/gateway-clock-decides-access.md)
- [A gateway could exit just after its start on a full disk](bugs/gateway-exits-at-a-start-on-a-full-disk.md)
- [Restarted gateways needed 43 keypers once a registry majority had restarted](bugs/gateway-restart-needed-a-threshold.md)
- [A gateway was ready while far behind or without the registry](bugs/gateways-ready-while-behind.md)
- [`store verify` and two gauges reported more than they knew](bugs/gauges-and-store-verify-said-too-much.md)
- [The Go SDK repeated an unanswered bid after its key](bugs/go-bid-repeated-after-its-key.md)
- [The stream of a halted auction timed out instead of refusing](bugs/halted-auction-stream-timed-out.md)
- [A halted auction took bids again after its lock](bugs/halted-auction-took-bids-after-its-lock.md)
- [Halted auctions delayed others, and one market could use up all auctions](bugs/halted-auctions-delayed-others.md)
- [The handover stopped at 64 live long-term keys](bugs/handover-stopped-at-64-keys.md)
- [Peers ignored a rebooted node for up to 10 s](bugs/handshake-with-a-rebooted-peer.md)
- [Handshakes that were dropped in both directions took 10 s](bugs/handshakes-dropped-in-both-directions.md)
- [The overload detector took GOMAXPROCS for the CPU quota](bugs/headroom-ignores-the-cpu-quota.md)
- [Streams and proofs hid anchors and marks](bugs/hidden-anchors-and-marks.md)
- [An honest gateway is dropped for another's false bid set](bugs/honest-gateway-dropped.md)
- [The HTTP API's receipt of an auction's bid did not verify offline](bugs/http-receipt-of-an-auction-did-not-verify.md)
- [In Node 26, the TypeScript SDK kept dropped connections, and froze its process](bugs/http2-in-node.md)
- [One voter with a hung disk kept four restarted ones from electing a leader](bugs/hung-voter-blocks-elections.md)
- [A power loss during the creation of keys left a directory that never started](bugs/interrupted-key-creation.md)
- [An interrupted takeover never ended](bugs/interrupted-takeover.md)
- [A journal's check missed stored bids, in two ways](bugs/journal-check-missed-stored-bids.md)
- [A journal filled with the bids of past rounds](bugs/journal-filled-with-past-bids.md)
- [A journal that had lost its end made second bids](bugs/journal-loss-made-second-bids.md)
- [A keyper's new address took effect at the commit](bugs/keyper-address-change.md)
- [A restarted keyper seemed to stay unready after damage to its disk](bugs/keyper-catch-up-on-saturated-cores.md)
- [A restored registry could miss what the gateways had told the keypers](bugs/keyper-omits-gateway-records.md)
- [A released round did not open while the keypers were cut off from the gateways](bugs/keypers-cut-off-from-the-gateways.md)
- [The session's kill test failed when a gateway shed bids](bugs/kill-test-took-shedding-for-a-failure.md)
- [A lagging gateway did not catch up while the load exceeded one connection](bugs/lagging-gateway-under-load.md)
- [The reset of a late bid ends the client's watches](bugs/late-bid-reset-ended-the-watches.md)
- [Shed bids of a closed round got `GATEWAY_LOAD` instead of `TOO_LATE`](bugs/late-bids-refused-as-overloaded.md)
- [A round opened as unanchored, and had an anchor afterwards](bugs/late-countersignatures.md)
- [A late enrolment undid a revocation](bugs/late-enrolment.md)
- [A backlog's `opened_at` was up to 1.3 s late](bugs/late-opened-at-in-a-backlog.md)
- [Rounds are late after a deep drop in link speed, and in a backlog with selective liars](bugs/late-rounds-after-drops-and-with-liars.md)
- [A leader whose links lost packets kept leading](bugs/leader-with-lossy-links.md)
- [A leader with a full, hung or slow disk kept leading](bugs/leader-with-slow-storage.md)
- [A leader that lacked CPU time kept leading](bugs/leader-without-cpu-time.md)
- [Two test tools lost less than a power loss would](bugs/lenient-power-loss-in-tests.md)
- [The list of a trader's bids omitted auctions](bugs/list-omitted-auctions.md)
- [The live page called a lost bid stored](bugs/live-page-lost-bid.md)
- [Five bugs in the live page's receipt check](bugs/live-page-receipt-checks.md)
- [The live page showed stale auctions](bugs/live-page-showed-stale-auctions.md)
- [A live round was served without its anchor](bugs/live-round-without-its-anchor.md)
- [A long comparison stalled a node's confirmed mark](bugs/long-comparison-stalls-the-mark.md)
- [Waiting checks took every connection of a browser](bugs/long-polls-take-every-connection.md)
- [A flood of lookups delays openings](bugs/lookup-flood-delays-openings.md)
- [The suggested lookup denied the bid of an auction](bugs/lookup-hint-omitted-the-auction.md)
- [One marked distant round made every lookup inconclusive](bugs/lookups-below-a-distant-mark.md)
- [Inclusion lookups kept a large round from opening](bugs/lookups-evict-a-large-round.md)
- [A lying peer could make a node serve a lost assignment](bugs/lost-assignment-from-a-lying-peer.md)
- [What happens when an auction's key is lost](bugs/lost-auction-keys.md)
- [Lost proofs of auctions were reported as lost rounds](bugs/lost-auction-proofs-reported-as-rounds.md)
- [After the loss of one old auction's release, no later auction opened](bugs/lost-auction-release-stopped-all-auctions.md)
- [Lost and discarded sets of auctions never expired](bugs/lost-auction-sets-never-expire.md)
- [One lost block of format 1 cost all earlier rounds](bugs/lost-block-of-format-1.md)
- [After a recovery of the registry, a wiped keyper sat out the restored epochs](bugs/lost-boards.md)
- [A lost handover stopped auctions and hourly keys for good](bugs/lost-handover-stopped-auctions-and-hourly-keys.md)
- [One lost release of an erased epoch froze the key](bugs/lost-release-stops-erasure.md)
- [A round without a whole copy could stop all bids](bugs/lost-round-stops-bids.md)
- [3% packet loss between regions replaced a healthy leader](bugs/low-loss-between-regions.md)
- [Threads of low priority paused their whole node](bugs/low-priority-threads-paused-their-node.md)
- [A malformed `auction create` made the network's first long-term key](bugs/malformed-auction-made-the-first-key.md)
- [Many sessions made a round close late](bugs/many-sessions-delayed-a-close.md)
- [An auction that had lost its best bid opened with status 0](bugs/marked-auction-opened-with-status-0.md)
- [A market whose disk reserve was used up waited for good](bugs/market-without-disk-reserve.md)
- [A recovery after a simultaneous restart of the registry marked every scheduled round](bugs/marks-after-a-registry-restart.md)
- [A recovery marked hours of rounds that had no bid](bugs/marks-far-from-any-bid.md)
- [Metrics and the status waited for a repair or a disk](bugs/metrics-wait-for-a-disk.md)
- [Auction commands waited in vain, or blamed a proxy](bugs/misleading-auction-messages.md)
- [A missing file of an archive was not written again](bugs/missing-archive-file-was-not-refilled.md)
- [A change with a misspelt JSON field succeeded](bugs/misspelt-json-field.md)
- [The deletion of a moved journal went unnoticed](bugs/moved-journal-deletion.md)
- [After one slow receipt, `next` skipped reachable rounds for dozens of bids](bugs/next-kept-an-old-latency.md)
- [A stopped market got no advice if its only data was from before two replacements](bugs/no-advice-after-replacements.md)
- [The key never changed while the registry's leader reached too few keypers](bugs/no-key-change-below-the-threshold.md)
- [No round got a proof while the gateways' leader reached too few keypers](bugs/no-proofs-below-the-threshold.md)
- [A recovery and the archiver ignored the lifted keyper minimum](bugs/no-recovery-with-a-lifted-minimum.md)
- [A Node program did not exit after `watchReleases`](bugs/node-hung-after-a-watch.md)
- [A node of another network answered for this one](bugs/node-of-another-network.md)
- [An empty node could not join if the only live founder was a named market's gateway](bugs/node-with-a-founder-of-another-market.md)
- [Stopped non-voting gateways blocked a rotation of the root key, and openings](bugs/non-voting-gateways-blocked-a-rotation.md)
- [Two non-voting gateways blocked every recovery](bugs/non-voting-gateways-in-a-recovery.md)
- [Non-voting gateways raised the number of refusals that ends a call](bugs/non-voting-gateways-in-refusals.md)
- [An old client ID made a second bid](bugs/old-client-id-made-a-second-bid.md)
- [Peers of the fourth version weakened three promises](bugs/old-peers-weakened-promises.md)
- [Restored gateways of the old version call an upgraded survivor unreachable](bugs/old-version-misses-an-upgraded-survivor.md)
- [A Go program with two cores opened rounds on one](bugs/one-thread-on-two-cores.md)
- [An opened round had other bids after a restore of both groups](bugs/opened-round-changed-after-a-restore.md)
- [An opener forgot a round whose requests were waiting](bugs/opener-forgets-a-waiting-round.md)
- [Openers served revoked credentials and replaced root keys](bugs/openers-serve-ended-credentials.md)
- [In a long outage, one stream exhausted nginx's connections](bugs/outage-exhausts-a-proxy.md)
- [An auction that could not be locked stopped the archive of all later rounds](bugs/overdue-lock-stopped-the-archiver.md)
- [Overtaken bids did not count against their trader's rate](bugs/overtaken-bids-were-free.md)
- [One lying keyper's answers could stop a market](bugs/padded-and-replayed-answers.md)
- [Without a leader, pending auctions block a released one in the same client](bugs/pending-auctions-block-a-released-one.md)
- [With proof version 2, exports fell ever further behind their stream](bugs/pending-exports-fell-behind.md)
- [A lagging registry node dropped a keyper's post](bugs/post-dropped-by-a-lagging-node.md)
- [A named market could fail every large request for proofs](bugs/proof-batches-on-slow-links.md)
- [A proof changed without a mark](bugs/proof-changed-without-a-mark.md)
- [Proof version 2 was approved before the gateways could archive it](bugs/proof-version-2-before-the-gateways-format.md)
- [Approvers of proof version 2 were not told that it stops older clients](bugs/proof-version-approval.md)
- [A recovery changes the signers of a proof that no survivor holds (no fix exists)](bugs/proofs-after-a-recovery.md)
- [Node 26 could not use a TLS proxy at an IP address](bugs/proxy-address-as-server-name.md)
- [A proxy's JSON error counted as a node's answer](bugs/proxy-errors.md)
- [The tests did not run under the race detector](bugs/race-detector.md)
- [Brief read errors erased witness files and hid old releases](bugs/read-errors-outside-the-replicas.md)
- [A reader that waited for a lost round hung after its discard](bugs/readers-hung-after-a-discard.md)
- [A cut-off gateway served revoked credentials and unmarked rounds](bugs/reads-at-a-cut-off-gateway.md)
- [Nodes that could not work counted as ready or spare](bugs/ready-but-unable-to-work.md)
- [A cut-off gateway signed receipts for resent bids after a recovery](bugs/receipt-from-a-cut-off-gateway.md)
- [Gateways acknowledged bids for a set that they reported as lost](bugs/receipts-for-a-lost-set.md)
- [A recovery could change a proof that a survivor held](bugs/recovery-changed-a-proof-that-a-survivor-held.md)
- [A recovery ignored a running, replaced gateway that held every bid](bugs/recovery-ignores-a-replaced-gateway.md)
- [A recovery lost acknowledged enrolments, and revoked every trader, without a report](bugs/recovery-lost-enrolments.md)
- [A recovery succeeded although a settled round was lost](bugs/recovery-misses-latent-damage.md)
- [A recovered registry needed a committee that had been replaced and lost](bugs/recovery-needed-a-replaced-committee.md)
- [A bid that was refused as too late was stored after a recovery](bugs/recovery-reopens-closed-rounds.md)
- [A recovery of the registry returned before it had the boards](bugs/recovery-returns-before-the-boards.md)
- [A recovery dropped every bid although a replaced voter held them](bugs/recovery-without-a-replaced-voter.md)
- [The archiver advised moving away files that may have the only copy of bids](bugs/refill-advice-risked-the-only-copy.md)
- [A missing file beside a damaged one stopped all expiry](bugs/refill-held-expired-rounds.md)
- [Bids were refused after an outage, and a key change was missing](bugs/refusals-beside-a-backlog.md)
- [Refused credentials were missing from the log](bugs/refusals-missing-from-the-log.md)
- [A refused bid was in its round after a recovery from a deposed leader](bugs/refused-bid-returns-from-a-deposed-leader.md)
- [A refused discard made the next recovery mark intact rounds](bugs/refused-discard-marked-rounds.md)
- [One burst of unsigned bids stopped a market's intake](bugs/refused-positions-stop-intake.md)
- [After a refused second start, `store verify` passed a cut log](bugs/refused-start-disables-verify.md)
- [A registry node never rejoined a majority that was restored to before a recovery](bugs/registry-restored-to-before-a-recovery.md)
- [A registry node with a full disk could not start](bugs/registry-start-on-a-full-disk.md)
- [During an upgrade, rounds did not open while the gateways reached no keyper](bugs/relay-during-an-upgrade.md)
- [A restarted node served releases beyond a gap](bugs/releases-beyond-a-gap.md)
- [A reload installed a certificate that no client accepts](bugs/reload-installs-unusable-certificate.md)
- [A replaced gateway was retired while it still voted](bugs/removed-gateway-retired-early.md)
- [A removed gateway could stop its market through the registry](bugs/removed-gateway-stops-its-market.md)
- [Three paths of rounds lacked auctions, or took hours](bugs/removed-keyper-never-signed-auction-keys.md)
- [Recoveries lost the data of removed nodes, or waited for them without end](bugs/removed-nodes-in-a-recovery.md)
- [A removed registry node and one restored disk overwrote the intact member](bugs/removed-voter-and-restored-disk.md)
- [Repair and salvage gave up data that had an intact copy](bugs/repair-gives-up-intact-data.md)
- [A repeated halt was acknowledged before it held](bugs/repeated-halt-was-acknowledged-early.md)
- [Repeated lines timed out in the client's own queue](bugs/repeated-lines-timed-out-in-a-queue.md)
- [A repeated `market retire` removed the market](bugs/repeated-retire-removed-the-market.md)
- [A repeated salvage declared later, intact rounds lost](bugs/repeated-salvage-loses-later-rounds.md)
- [A request's bids were reordered across sessions](bugs/request-order-across-sessions.md)
- [An enrolment reordered the bids of one request](bugs/request-reordered-by-enrolment.md)
- [A receipt could have more holders than its round's reservation](bugs/reservation-with-fewer-holders.md)
- [A restart dropped the replaced committee of an unreleased lock](bugs/restart-dropped-the-committee-of-a-lock.md)
- [A restart of the archiver let a damaged file's rounds expire](bugs/restart-dropped-the-hold-on-a-damaged-file.md)
- [A group stopped if one member restarted while two were down](bugs/restart-while-two-are-down.md)
- [A gateway that restarted in an outage of the keypers served no proof](bugs/restarted-gateway-served-no-proof.md)
- [A restarting node was reported as running but not diallable](bugs/restarting-peer-called-undiallable.md)
- [A restore of the gateways forgot a newer consumer](bugs/restore-forgets-a-consumer.md)
- [A restore from recent copies lost acknowledged bids without a mark](bugs/restore-from-recent-copies.md)
- [A restore of the registry lost the approvals of an address change](bugs/restore-lost-address-approvals.md)
- [A restore of both groups went undetected if the keypers were silent or had restarted](bugs/restore-of-both-groups.md)
- [A query omitted bids after a restore over substitutes](bugs/restore-over-substitutes-hid-bids.md)
- [A restore removed the mark of a discarded round](bugs/restore-removes-a-discards-mark.md)
- [A restored pack was ignored, and then overwritten](bugs/restored-pack-was-ignored.md)
- [A restored registry denied scheduled rounds](bugs/restored-registry-denied-rounds.md)
- [A restored registry revived a replaced root key](bugs/restored-registry-revived-a-root-key.md)
- [Retention ran while a round could not be opened](bugs/retention-during-outages.md)
- [A gateway's longer retention was dropped](bugs/retention-of-lost-and-non-voting-gateways.md)
- [Retired keypers that still ran supplied no lost proof](bugs/retired-keypers-supplied-no-lost-proof.md)
- [A retiring market scanned rounds that never existed](bugs/retiring-market-scans-unscheduled-rounds.md)
- [A returning gateway denied a stored bid](bugs/returning-gateway-denied-a-stored-bid.md)
- [A registry node that missed a restore of the others took over on its return](bugs/returning-registry-node.md)
- [`credential revoke` went to the wrong market](bugs/revocation-in-the-wrong-market.md)
- [Lost registry disks let a recovery enrol a revoked trader again](bugs/revocation-lost-at-one-registry-node.md)
- [A recovery revived a trader whose revocation the registry had lost, and timed out with many revocations](bugs/revocations-beyond-the-registrys-copy.md)
- [A roster change made a round's `opened_at` a period late](bugs/roster-change-delayed-opened-at.md)
- [A Node trader's queries for the current round overloaded it in an outage](bugs/round-queries-overload-node.md)
- [One seed of the history test read a round without an applied bid](bugs/round-read-without-an-applied-bid.md)
- [A restore from very recent copies could change a round that had been served](bugs/round-served-before-the-registry-knew.md)
- [A client kept a gateway's lowest round trip for life](bugs/round-trip-kept-for-life.md)
- [Rounds stayed undecided after an outage of both groups, and at a network's start](bugs/rounds-that-nobody-decided.md)
- [Each gateway sent the operator to another for a salvage](bugs/salvage-advice-goes-in-circles.md)
- [A salvage made empty rounds unreadable, although their anchors showed them empty](bugs/salvage-loses-empty-rounds.md)
- [A salvage lost rounds whose bids existed](bugs/salvage-loses-rounds.md)
- [A salvage could lose an anchor without a mark](bugs/salvage-misses-late-anchors.md)
- [Read errors made gateways overwrite intact history](bugs/salvage-over-read-errors.md)
- [`slow-links-saturated` had limits that were fitted to a run](bugs/saturated-links-scenario.md)
- [A restarted gateway could call a round unanchored after serving its anchor](bugs/saved-anchor-denied-after-a-restart.md)
- [A restored or recovered registry forked the schedule or the rosters](bugs/schedule-forks.md)
- [The scrub could be slower than the retention](bugs/scrub-slower-than-the-retention.md)
- [A trader exceeded its rate after a stall](bugs/second-burst-after-a-stall.md)
- [A trader list took any second column for the rate](bugs/second-column-taken-for-the-rate.md)
- [A bid that a recovery has lost gets a second `received_at`](bugs/second-receipt-time-after-a-recovery.md)
- [A second restore revived revoked traders](bugs/second-restore-revived-revoked-traders.md)
- [Liars stretched a ten-minute backlog beyond 3 s](bugs/selective-liars.md)
- [A round got a late opening time from the clock query of the round before](bugs/serial-clock-queries.md)
- [A journaled stream could not bid at gateways of the fifth version](bugs/session-lookup-at-earlier-gateways.md)
- [A session's bids were out of order after a recovery](bugs/session-order-after-a-recovery.md)
- [A wait without a long poll missed the loss of its auction's key](bugs/shared-list-hid-a-lost-key.md)
- [One reader's short deadline delayed everyone's auction bids](bugs/short-deadline-failed-a-shared-query.md)
- [Uploads to silent gateways kept the Go SDK's other dead connections open](bugs/silent-gateways-keep-dead-connections-open.md)
- [One silent peer delayed each auction record by 10 s](bugs/silent-source-of-auction-records.md)
- [With a slow clock, `bid check` waited for a close that had passed](bugs/slow-clock-delayed-an-auctions-check.md)
- [A slow or partly dead DNS kept restarted nodes out](bugs/slow-dns-keeps-nodes-out.md)
- [A keyper that had missed a DKG was slow to its first share](bugs/slow-first-share-after-a-missed-dkg.md)
- [Slow disks at the keypers stopped all openings](bugs/slow-keyper-disks-stopped-openings.md)
- [A gateway voted only after it had fetched every open round](bugs/snapshot-waited-for-open-rounds.md)
- [Clients refused an auction's bids from a stale state](bugs/stale-auction-state-refused-bids.md)
- [A stale gateway hid the mark of an auction](bugs/stale-gateway-hid-an-auctions-mark.md)
- [Stale nodes made a client deny a market or a scheduled round](bugs/stale-nodes-denied-markets-and-rounds.md)
- [Refusals from before a round's turn ended `OpenRounds`](bugs/stale-refusals-end-a-stream.md)
- [`+N` and `latest` selected a closed or old round](bugs/stale-relative-rounds.md)
- [The registry's record kept a market's former voters](bugs/stale-voters-in-the-record.md)
- [Rounds opened late because the client's pairings starved](bugs/starved-pairings.md)
- [Two files of the state had no parity](bugs/state-files-without-parity.md)
- [State that derived from a discarded set outlived the discard](bugs/state-outlives-a-discard.md)
- [A stopped group had no way on](bugs/stopped-group-without-a-way-on.md)
- [`store verify` did not read the divergence files](bugs/store-verify-skipped-the-divergence.md)
- [`store verify` skipped the pack indexes](bugs/store-verify-skipped-the-pack-indexes.md)
- [`store verify` called a registry node with damaged slots intact](bugs/store-verify-skipped-the-slots.md)
- [`store verify` gave wrong verdicts](bugs/store-verify-verdicts.md)
- [Clients called a stored bid refused](bugs/stored-bids-called-refused.md)
- [Four failures of stores and output files](bugs/stores-and-outputs-in-unusual-environments.md)
- [A stream ended on SIGHUP under nohup](bugs/stream-ended-under-nohup.md)
- [A stream that was behind hung once its credential had ended](bugs/stream-hung-after-its-credential.md)
- [A stream that started before the first round, or in an outage, skipped rounds](bugs/stream-started-in-an-outage.md)
- [Bulk submissions livelocked on a slow uplink, and a large bid blocked small ones](bugs/submissions-on-a-slow-uplink.md)
- [`proof submit-anchors` could not submit the anchor of an auction](bugs/submit-anchors-refused-auctions.md)
- [The runbook's replacement put a named market's new gateway into the default market](bugs/successor-in-the-wrong-market.md)
- [A recovery set a survivor's files aside before it had new ones](bugs/survivor-set-aside-early.md)
- [A takeover stalls if the lost committee's registers were never copied](bugs/takeover-needs-the-lost-registers.md)
- [Tests failed because 32 packages ran at once](bugs/tests-starved-by-parallel-packages.md)
- [Two tests assumed an order that nothing promises](bugs/tests-that-assumed-an-order.md)
- [Tests that had been loosened](bugs/tests-that-had-been-loosened.md)
- [A stream refused timely lines because of other lines](bugs/timely-lines-were-refused.md)
- [Gateways that were replaced at their addresses refused the exchange's token](bugs/token-refused-by-successors.md)
- [The SDKs reported "too late" for a bid that the exchange had opened](bugs/too-late-from-a-marked-round.md)
- [Read errors at a start made replicas give up intact logs](bugs/transient-read-errors.md)
- [Verifiers refused true evidence](bugs/true-evidence-refused.md)
- [After `declare-lost`, two of five gateways acknowledged bids](bugs/two-copies-after-declare-lost.md)
- [Two damaged survivors wait for each other, and block the recovery](bugs/two-damaged-survivors.md)
- [A gateway and a trader could choose a bid's price after the key was out](bugs/two-outcomes-of-a-bid.md)
- [Two restored registry disks can lose acknowledged commands](bugs/two-restored-registry-disks.md)
- [TypeScript's `checkAuctionBid` needed the default market](bugs/typescript-auction-check-needed-the-default-market.md)
- [Each TypeScript call made its own query for an auction](bugs/typescript-auction-queries-not-shared.md)
- [The TypeScript SDK proved an auction's bid absent from the wrong set](bugs/typescript-auction-receipt-taken-for-a-round.md)
- [TypeScript's waits for auctions took the connections that bids need](bugs/typescript-auction-waits-blocked-bids.md)
- [The TypeScript SDK crashed its process after a TLS connection ended](bugs/typescript-crash-after-tls-end.md)
- [The TypeScript SDK dropped the label of an unwitnessed root](bugs/typescript-dropped-the-unwitnessed-label.md)
- [The TypeScript SDK refused `HTTPS_PROXY=HOST:PORT`](bugs/typescript-proxy-without-scheme.md)
- [With a slow clock, a new TypeScript client sealed for a close that had been postponed](bugs/typescript-slow-clock-sealed-for-an-old-close.md)
- [The TypeScript SDK's watch fell behind at ten rounds a second](bugs/typescript-watch-fell-behind.md)
- [A recovery asked for the start of a removed gateway that was running](bugs/unapplied-entries-of-a-removed-gateway.md)
- [An added gateway with an empty disk answered 404](bugs/unassigned-gateway-answers-404.md)
- [Gateways used descriptors and memory without a bound](bugs/unbounded-gateway-resources.md)
- [The keypers and a restored registry kept contradicting assignments](bugs/unconfirmable-assignments.md)
- [One uncopied change of the traders makes a restore drop the earlier enrolments](bugs/uncopied-change-drops-earlier-enrolments.md)
- [The released rounds of an unfinished batch had no proofs](bugs/unfinished-batch-had-no-proofs.md)
- [An unknown drand chain hash read the whole schedule](bugs/unknown-drand-chain.md)
- [Three more kinds of bid entered the log without paying](bugs/unpaid-log-entries.md)
- [An unreadable archive file failed the queries of other rounds](bugs/unreadable-archive-file-failed-other-ranges.md)
- [One unreadable bid failed the ID lookup of its whole batch](bugs/unreadable-bid-fails-its-batch.md)
- [Unreliable tests of the clients and the tools](bugs/unreliable-client-tests.md)
- [An anchor could disappear in a crash of every node](bugs/unsaved-countersignatures.md)
- [A wiped keyper stored a liar's copy of a board](bugs/unverified-board-copy.md)
- [Waits for auctions exhausted the gateways' proxies](bugs/waiting-auctions-exhausted-proxies.md)
- [Waiting calls outlived their token and their credential](bugs/waiting-calls-outlive-their-token.md)
- [`round watch` omits the releases that were overdue at its first start](bugs/watch-omits-overdue-releases.md)
- [An idle gateway shed most of one request of large bids](bugs/window-never-grows-for-large-bids.md)
- [A wiped gateway was ready before it had a vote](bugs/wiped-gateway-ready-before-its-vote.md)
- [A wiped successor of a dead registry node did not tick](bugs/wiped-registry-successor.md)
- [Oversized answers were buffered, and an old opener looked like a proxy](bugs/worker-responses.md)
- [Exports were created world-readable](bugs/world-readable-exports.md)
- [A node exited when the last block of its round log was unreadable](bugs/write-beyond-an-unreadable-block.md)
- [`status` omitted a necessary recovery, and advised a needless one](bugs/wrong-advice-about-a-recovery.md)
