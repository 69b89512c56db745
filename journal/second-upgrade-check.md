# The upgrade from c75aba3, and every fault scenario

A check by a model that wrote none of the code under test, apart from two small fixes: the expiry of `history/superseded-*`, and the TypeScript
SDK's warning about a marked round. All runs were on one virtual machine with 32 cores. Times are ms.

**The upgrade passed. Of 19 fault scenarios, `slow-links` violated promise 8 once, and that is not fixed.** No run lost an acknowledged bid.

## The upgrade

`TestRollingUpgrade -full-size` at 79f4900: 64 keypers, threshold 43, and 5,000 bids/s from c75aba3's Go SDK, judged by c75aba3's checker. That
version's CLI bids in each mixed state. Each run has nine key changes and two power losses, and ends by creating a market and auditing an auction in it.

| Power loss of | Violations | Acknowledged | Too late | Release p50/max | Open p50/max | Anchored | Cores in other use, mean |
|---|---|---|---|---|---|---|---|
| Two registry nodes, two gateways and six keypers | 0 | 850,089 | 15 | 27/62 | 64/144 | 180 of 183 | 1.9 |
| Every node | 0 | 845,377 | 4,727 | 30/1,551 | 79/2,289 | 179 of 183 | 4.0 |

Every unanchored round is one of the two after a power loss. The second run missed the load's expectation of 1,000 for a release, which the test
reports but does not require with total power losses: the two rounds that fell due during them took 1,412 and 1,551.

- One later change of production code, to the retirement of markets, was not in these runs.
- c75aba3's TypeScript SDK passed its own 92 tests with this version's `tuvalo` as their devnet. Its browser tests were not run.
- The small version in CI now also runs c75aba3's Go SDK. A first attempt placed that load after the test had stopped two keypers, which the checker rightly reported.

## Fixtures of format 3

`testdata/formats/v4` has the usual `network.tar.gz`, and `format3.tar.gz`: a named market after a recovery, with the registry's and the keyper's records.
Gateways would teach both again, so the tests query them from a gateway that runs only its mesh. Renaming the registry's file of records, its file of
revocations or the keyper's founding record of a market each failed a test.

The generator of `voters.tar.gz` hung, because its receiver offered only format 2. It is fixed, and its archive passed the tests, but is not committed: it has 1.2 MB.
No fixture has a retiring market.

## Scenarios

One run each, without the two ten-minute scenarios. The load average is that of the minute before, so it includes the previous scenario. In the second before
each run the processors were at least 97% idle. Other processes then used a mean of at most 0.3 cores, except 2.1 during `trigger-replay`.
The two commits have the same production code.

| Scenario | Commit | Load average | Violations | Missed expectations | Acknowledged and opened | Too late | Refused | `backlog_ms` |
|---|---|---|---|---|---|---|---|---|
| `disk-loss` | dae7001 | 9 | 0 | 0 | 493,367 | 7,155 | 0 | 714 |
| `quorum-outage-extensions` | dae7001 | 16 | 0 | 0 | 426,324 | 48,771 | 0 | 1,385 |
| `quorum-outage` | dae7001 | 55 | 0 | 0 | 474,005 | 1,090 | 0 | 700 |
| `mass-restart` | dae7001 | 32 | 0 | 0 | 530,023 | 196 | 0 | 0 |
| `partitions` | dae7001 | 26 | 0 | 0 | 349,921 | 33 | 0 | 384 |
| `peak-faults` | dae7001 | 60 | 0 | 0 | 448,845 | 19 | 0 | 0 |
| `threshold` | dae7001 | 29 | 0 | 0 | 49,380 | 587 | 0 | 603 |
| `trigger-replay` | 6cdb4a1 | 17 | 0 | 0 | 375,589 | 40 | 0 | 0 |
| `clock-skew` | 6cdb4a1 | 17 | 0 | 0 | 350,925 | 21 | 0 | 0 |
| `bad-dealers` | 6cdb4a1 | 11 | 0 | 0 | 45,442 | 1 | 0 | 0 |
| `rolling-restart` | 6cdb4a1 | 12 | 0 | 0 | 279,903 | 7 | 0 | 0 |
| `slow-disk-key-change` | 6cdb4a1 | 16 | 0 | 0 | 299,068 | 24 | 0 | 0 |
| `slow-links` | 6cdb4a1 | 23 | 1 | 0 | 236,560 | 4,258 | 108,716 | 0 |
| `slow-link-minority` | 6cdb4a1 | 9 | 0 | 0 | 184,070 | 982 | 64,918 | 0 |
| `full-leader` | 6cdb4a1 | 7 | 0 | 0 | 10,107 | 3 | 0 | 0 |
| `opener-faults` | 6cdb4a1 | 5 | 0 | 0 | 39,978 | 164 | 0 | 0 |
| `smoke-faults` | 6cdb4a1 | 5 | 0 | 0 | 1,564 | 19 | 0 | 146 |
| `smoke-markets` | 6cdb4a1 | 4 | 0 | 0 | 1,066 | 314 | 0 | 0 |
| `smoke-slow-link` | 6cdb4a1 | 4 | 0 | 0 | 1,761 | 158 | 2,240 | 0 |
| `peak` | 6cdb4a1 | 3 | 0 | 0 | 299,953 | 21 | 0 | 0 |

### The late opening in `slow-links`

The first round after the links fell to 360 KB/s, a tenth of the load, opened 3,462 after its release. That is 38 beyond its deadline. The next
three opened after 3,119, 2,119 and 1,164. The client was waiting for the close, and there was no election.

The cause is inferred from the counts and the code, not from a trace. Those rounds hold about 1,700 more bids than had been sent before the drop, which is 0.42 s of
their load. With the other load that is 1.5 MB, or 4.2 s of one link, and the slowest acknowledgement took 4.8 s. The close commits behind those bids.
The admission window shrinks only when a late commit returns, and it stops proposals only once one has taken four times the base latency: 320 to 640 at this distance.

So a drop to exactly a tenth can already exceed the 3 s. The single runs in [slow-links](slow-links.md#a-sudden-drop), 1,716 and 438 on a heavily loaded machine, did not
hold on an idle one: the slowest round of `slow-link-minority` took 2,678.

The first phase of `slow-links` is meant to carry half of the load, but 99.4% of its bids were acknowledged and none was refused. Its bound on the latency of refusals therefore checked nothing.

### Late bids in `quorum-outage-extensions`

A tenth of the bids were too late, which breaks no promise. Two more runs looked for a regression and found none:

| Run | Violations | Too late | `send_lag_ms` p99 | `backlog_ms` |
|---|---|---|---|---|
| The one above | 0 | 48,771 | 525 | 1,385 |
| c75aba3 | 0 | 8,488 | 106 | 1,782 |
| 6cdb4a1 | 0 | 9,045 | 68 | 1,469 |

In the first, the load generator itself sent late. The likely reason is the host, which took up to 15% of the processor time from a machine that was about 70% busy.
