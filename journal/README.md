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

## Pairing

| Page | Subject | Superseded |
|---|---|---|
| [pairing-limbs](pairing-limbs.md) | The number format of the AVX-512 kernel | In part: AVX2, by [pairing-avx2](pairing-avx2.md) |
| [pairing-tuning](pairing-tuning.md) | Tuning that kernel, and its roofline | In part: shared inversions, by [opening-timeline](opening-timeline.md) |
| [pairing-avx2](pairing-avx2.md) | The AVX2 kernel | |

## Registry

| Page | Subject | Superseded |
|---|---|---|
| [trigger-clocks](trigger-clocks.md) | Which clock a registry node ticks by | |
| [probe-pipelining](probe-pipelining.md) | How many probes are in flight | |
| [dkg-timing](dkg-timing.md) | When a DKG runs, and its timeouts | |
| [schedule-cache](schedule-cache.md) | How nodes store the schedule | |
| [retirement](retirement.md) | A removed keyper that misses its retirement | |

## Release

| Page | Subject | Superseded |
|---|---|---|
| [release-machine](release-machine.md) | Which rounds a keyper works on, and what it saves | |
| [release-combiners](release-combiners.md) | All-to-all shares or designated combiners | |
| [release-relay](release-relay.md) | Gateways relay the round key between regions | |
| [mass-restart](mass-restart.md) | Twenty keypers return together | |
| [release-backlog](release-backlog.md) | Dividing a backlog among the keypers | In part: its batch sizes and times, by [backlog-in-lanes](backlog-in-lanes.md) |
| [backlog-in-lanes](backlog-in-lanes.md) | Releasing a backlog on the vector kernel | In part: its requests and passes, by [backlog-on-one-core](backlog-on-one-core.md) |
| [backlog-on-one-core](backlog-on-one-core.md) | A backlog with one core per keyper, and with sixteen markets | |
| [live-release-timeline](live-release-timeline.md) | Where a live release spends its time | |

## Admission

| Page | Subject | Superseded |
|---|---|---|
| [gateway-refusals](gateway-refusals.md) | Refusals that are true at any gateway | |
| [intake-speed](intake-speed.md) | Batching probes, signature checks and receipts | |
| [overload](overload.md) | Shedding load, and limits on bytes | |
| [intake-beside-pairings](intake-beside-pairings.md) | The acknowledgement tail at 90,000 bids/s, and after a start | |
| [trader-changes](trader-changes.md) | Enrolments that arrive late | |
| [gateway-latency](gateway-latency.md) | Thread priorities and message counts at a gateway | In part: the SDK's stripes, by [opening-scheduler](opening-scheduler.md) |

## Anchors and evidence

| Page | Subject | Superseded |
|---|---|---|
| [anchors](anchors.md) | Fitting an anchor into 200 ms, and its clock rule | |
| [lost-anchors](lost-anchors.md) | Keeping an anchor that a client has seen | |
| [opening-time](opening-time.md) | Which time a keyper attests | |
| [evidence-formats](evidence-formats.md) | What a trader or a regulator saves | |
| [checking-every-field](checking-every-field.md) | Verifying every field of saved evidence | |

## Opening

| Page | Subject | Superseded |
|---|---|---|
| [gateway-delivery](gateway-delivery.md) | Sending plaintexts, or sealed bids and then keys | In part: the SDK's use of `StreamBidKeys`, by [opening-scheduler](opening-scheduler.md) |
| [opening-scheduler](opening-scheduler.md) | One scheduler for gateways, openers and the client | |
| [opening-distance-and-backlog](opening-distance-and-backlog.md) | Opening across regions and after an outage | |
| [early-plaintexts](early-plaintexts.md) | Plaintexts ahead of the signature | |
| [large-rounds](large-rounds.md) | The client in a large round and in a backlog | In part: printing, by [opening-timeline](opening-timeline.md) |
| [opening-timeline](opening-timeline.md) | Where a live round spends its time, and what shortened it | |
| [live-round-isolation](live-round-isolation.md) | Keeping replays and waiting calls from delaying a live round | In part: memory per bid, by [large-rounds](large-rounds.md) |
| [wrongly-sealed-bids](wrongly-sealed-bids.md) | Invalid bids, and bids that decrypt under two keys | |

## Storage

| Page | Subject | Superseded |
|---|---|---|
| [round-log](round-log.md) | The store of releases | |
| [frame-log](frame-log.md) | The log of shares and key shares | |

## Bid storage

| Page | Subject | Superseded |
|---|---|---|
| [bid-segments](bid-segments.md) | Segment files instead of Pebble | |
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
| [replication-pacing](replication-pacing.md) | What a commit costs | |
| [compact-appends](compact-appends.md) | Compact appends or partitioned groups | |
| [replica-parts](replica-parts.md) | Dividing the replica into parts that own their state | |
| [format-activation](format-activation.md) | Wire levels, group formats and group-wide settings | In part: wire level 1 is removed |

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

## Generations

| Page | Subject | Superseded |
|---|---|---|
| [generations](generations.md) | The registry as a witness of the gateways' history | |
| [opening-after-a-recovery](opening-after-a-recovery.md) | Opening due rounds before a majority has joined | |
| [lost-majority](lost-majority.md) | Rebuilding a group, and incomplete rounds | In part: detecting a rollback, and which rounds are marked, by [generations](generations.md) |
| [revocations-outside-the-gateways](revocations-outside-the-gateways.md) | Revocations that survive a recovery | |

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
| [bid-stream](bid-stream.md) | Bids from any language, and bids for a due round | |
| [stream-cursor](stream-cursor.md) | A cursor that is never ahead of its output | |
| [credentials](credentials.md) | Delegating and replacing the exchange's key | |
| [drand-chain-index](drand-chain-index.md) | Finding an epoch from a drand chain hash | |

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

## Measurements

Each page describes the commits that it names. [performance.md](../docs/performance.md) supersedes their figures.

| Page | Subject | Superseded |
|---|---|---|
| [baseline](baseline.md) | Commit a6d0151, against which later commits are compared | |
| [first-release-figures](first-release-figures.md) | All figures of the first version | |
| [scale-on-separate-machines](scale-on-separate-machines.md) | Regions, rates and committee sizes on separate machines | In part: CUBIC on every connection, by [slow-links](slow-links.md) |
| [interface-timings](interface-timings.md) | Each feature through each interface | |
| [second-version-figures](second-version-figures.md) | All figures of the second version | In part, by [final-runs-with-markets](final-runs-with-markets.md) |
| [final-figures](final-figures.md) | Every scenario, the runs without a result, and a stall | |
| [final-runs-with-markets](final-runs-with-markets.md) | Regions with packet loss, capacity and sixteen markets | In part, by [final-figures](final-figures.md) |
| [final-runs-of-the-bid-path](final-runs-of-the-bid-path.md) | The second version's final runs | In part: the remaining halt, by [repairing-damage](repairing-damage.md) |
