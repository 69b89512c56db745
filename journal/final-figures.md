# Figures and scenarios of 80d1636

A model that wrote none of the measured features took these. The page also has the runs that gave no result. Times are ms.

## The main tables

### Method

Each figure is one run on separate virtual machines, whose hosts are shared and differ in speed.
The five gateways, each opener and the exchange's client have 8 cores, registry nodes 2 and keypers 1. Within a site a round trip takes about 3 ms, and
traffic passes through a tunnel that uses the machine's own cores. Except in runs with faults, other machines [seal and send the bids](../docs/reference/scenarios.md#a-running-network).

`scenarios/peak.toml` sends 5,000 bids/s, open-loop, each with a fresh encapsulation. Rounds have 4,000 bids, and every tenth has 14,000.
Every bid is opened and checked. [Scenarios](../docs/reference/scenarios.md) defines the latencies, which are in ms, as p50 / p99.
The client trusted the gateways' bid keys, so these figures lack the time and traffic of [verifying them](../docs/design/opening.md#lying-workers).
The CLI and `tuvalo-bench` call `client.ReserveCores`. A Go program without openers should too.

### Opening rounds

`peak` for 320 rounds with 43 of 64 keypers and an MTU of 1,500. The four regions are 80 ms apart, and the client shares one with two gateways.
"Plaintext" is the [early call](../docs/reference/go-sdk.md#ahead-of-the-signature). The cutoff margin takes time from traders, so the p99 is also given from the cutoff.

| Links | Margin | Open | Plaintext | Their p99 from the cutoff | Release p99 | Acknowledgement | Anchored rounds |
|---|---|---|---|---|---|---|---|
| One site, no loss | 200 | 35 / 77 | 35 / 77 | 277, 277 | 38 | 18 / 36 | 320 |
| with 10 openers | 200 | 32 / 57 | 32 / 57 | 257, 257 | 38 | 18 / 35 | 320 |
| Four regions, 0.1% loss | 200 | 138 / 173 | 125 / 173 | 373, 373 | 147 | 175 / 200 | 319 |
| with 10 openers, from the network's start | 200 | 137 / 145 | 107 / 135 | 345, 335 | 145 | 174 / 269 | 320 |
| Four regions, 1% loss | 400 | 138 / 201 | 122 / 201 | 601, 601 | 152 | 220 / 317 | 320 |

Between regions 0.6% of the bids were too late. Worse links cost bids and anchors. These runs had a 200 ms margin, eight registry nodes and half a core per keyper:

| Four regions | Acknowledged | Open | Refusal | Anchored rounds |
|---|---|---|---|---|
| 5% loss | 98% | 141 / 198 | 408 / 1,336 | 48 |
| 0.1% loss, and links that carry 49% of the load | 40% | 144 / 156 | 386 / 828 | 177 |

### Capacity

One site, with an MTU of 60,000 and no loss. Each market has five gateways and seven openers. The runs lasted 30 s, and ranges are over the markets.

| Markets | Bids/s | Per gateway core | Too late or refused | Acknowledgement p99 | Open p50 | Slowest round |
|---|---|---|---|---|---|---|
| 1 | 75,000 | 1,875 | 0.03% | 85 | 205 | 335 |
| 2 | 150,000 | 1,875 | 0.03% | 80 to 91 | 202 to 210 | 315 to 426 |

Large rounds had four keypers and 40 openers, while 50,000 bids/s arrived:

| Bids in the round | Go SDK | The first and last line of `round open --json` |
|---|---|---|
| 300,000 | 159 to 206 in three rounds | 186, 429 |
| 1,000,000 | 756, and 494 in the next one | 548, 1,278 |

A market with 2,000 bids/s had an open p99 of 38. It was 33 to 40 while another market was overloaded, had lost its majority or was being recovered.

### Faults

The time from the 43rd keyper's start to the last missed key, in one site with an MTU of 1,500, no loss and no bids.
The outage is simulated by stepping every clock.

| Missed rounds | Epochs | Runs | Last key |
|---|---|---|---|
| 605 | Hourly | 3 | 990 to 1,374 |
| 635 | 20 s | 2 | 1,157 to 1,224 |
| 3,605 | Hourly | 1 | 3,645 |

The keypers' one core limits that time, so give each two: an hour's backlog otherwise exceeds the 3 s of [promise 3](../docs/promises.md).
Without openers, a backlog of 2.3 million bids opened in 15 s, limited by the cores of the gateways and the client.

## A changed method

Another machine now seals the bids. [Earlier runs](final-runs-with-markets.md) sealed on the client, which costs about 15 of the open p99
([opening-timeline](opening-timeline.md)). So c75aba3 ran again on the same machines in one site, by the new method, for 110 rounds:

| Commit | Open p50 / p99 / max | Release p50 / p99 | Acknowledgement p99 |
|---|---|---|---|
| c75aba3 | 43 / 93 / 104 | 32 / 44 | 43 |
| 80d1636 | 35 / 77 / 79 | 27 / 38 | 36 |

The regional run with openers began seconds after its network. Its first 10 s had the one hand-over to the traders' region and all 836 refusals.
After them the acknowledgement p99 was 208.

## Further runs with 64 keypers

Separate machines, MTU 1,500. None had a violation or an unknown outcome.

| Run | Result |
|---|---|
| `burst-before-cutoff` in four regions with 0.1% loss | 155 of 155 rounds anchored, no refusal. The round of 19,343 bids was the slowest, at 172 |
| Each region cut off for 14 s, with eight registry nodes and a 200 ms margin | No anchor lost for the three remote regions. Two lost for the leader's, where the slowest round took 655 |
| `peak-connections` in one site, with the leader's disk full for 10 s | Acknowledgement p99 759, and 1,446 in the worst second; 364 refusals; slowest proof 1,165. The script also filled the next leader's disk |
| A backlog of 600 rounds, with four keypers and no openers | 2,317,950 bids opened within 14,977 of the keypers' start. The client and the sampled gateway were over 90% busy for most of it |

That backlog should have had 3 million bids, but its client could not seal them fast enough.

## Capacity

[Leaving cores to the intake](intake-beside-pairings.md) had not run on separate machines before. At 75,000 bids/s per market, the acknowledgement p99 was 80 to 91,
against 99 to 106 at 890cb20. But 5 of 105 rounds opened after more than 300, where the p99 had been 228 to 232. The machines differed, so this does not show that
the throttle is the cause. It needs alternating runs, and should go if it is.

One market beside another's faults, on separate machines with 12 keypers and 250 ms rounds. The other market was offered ten times what it acknowledged.

| The other market | Rounds | Open p50 | Open p99 |
|---|---|---|---|
| No fault, three phases | 302 | 22.7 | 37.5 (33 to 45 by phase) |
| Overloaded | 100 | 24.8 | 39.1 |
| Without a majority | 100 | 21.6 | 40.2 |
| Being recovered | 100 | 21.6 | 33.3 |

## Runs without a result

- **Four markets, 300,000 bids/s for 3 minutes.** All 36 generators finished. A timeout around the run then killed the four clients, a minute after the load,
  before they had written their reports. The time that a check of 13 million bids takes had not been allowed for.
- **One market, 90,000 bids/s for 10 minutes.** It was stopped after 403 s, when the machine time ran out. The gateways had counted 114,535 refusals for load and
  76,004 as too late, which is 0.5% of the bids. Those counts include repeated submissions, and do not say whether they came at the start.
- **Sixteen markets** were not run, for the same reason.
- **Four regions without BBR.** See [below](#a-lagging-gateway).

## A lagging gateway

Without BBR, one connection between regions carried 1.2 MB/s, and the load is 3.6. Two minutes after 310 s of `peak`, one remote gateway had applied 24,462 of 29,321
entries, and gained 50 a second. The run was still waiting for it when a timeout ended it, so there is no report. The 10 s before that run had 61% acknowledged and a refusal p99 of 1,035.

A model reproduced a like lag on one machine, by capping each of a follower's inbound connections. After one slowdown, the lag grew until the load ended. The follower received
4.8 MB/s and applied 1.2: relayed commands expire before their appends arrive, so everything comes again from the leader. The SDK's openings and lookups stayed under 200.
**This is not fixed.** A lagging follower should fetch committed entries from all peers, and get no relayed ones.

That gateway also served a round to a credential that had been revoked 32 s earlier. A gateway that lags now refuses every delegated credential
(`TestLaggingGatewayServesNoRevokedCredential`). That one condition is the only product change after 80d1636.

## A stall

One of 12 runs of `peak` on one Zen 3 machine had a release of 28,509 and 11 violations, with no injected fault. Its logs were not kept. A model tried causes on another machine:

| Injected | Slowest release | Otherwise |
|---|---|---|
| Every fsync takes 30 s, which was the first guess | 72 | Openings wait, as on c75aba3 |
| All processes get two cores for 4 s | 1,254 | 11,791 bids too late and none refused. The stalled run had 11,859 and none |
| `tuvalo-bench` is paused for 28.5 s | 28,444 | Exactly 11 violations, all `late_release` |

So a host that starved and then paused the machine would fit. **That is not proven.** It does not explain why the keypers' CPU time doubled, and a loss of triggers
would look alike. The bench now [records its own pauses and keeps a failed run's logs](bugs/bench-kept-no-evidence-of-a-stall.md).

The stall did not recur in 20 runs on an idle 32-core machine: 9 at bc81293, whose slowest release was 92, and 11 at 2de2625. The slowest releases of those 11 were
52, 64, 43, 45, 46, 53, 41, 40, 72, 59 and 54, and none had a violation. Three more runs at 2de2625 competed with 600 busy loops for 5 s:

| Slowest release | Slowest opening | Bids too late | Violations |
|---|---|---|---|
| 231 | 6,450 | 18,983 | 4 `late_opening` |
| 1,071 | 8,393 | 27,013 | 7 `late_opening` |
| 2,198 | 5,493 | 22,667 | 1 `late_opening` |

Every acknowledged bid opened. Starvation alone delayed no release beyond its own length, so it does not explain 28.5 s.

## Simulation and scenarios

Seeds 1 to 10,000 pass, and all 92 mutations are found. One mutation no longer compiled, although its edit still applied, and was corrected.
The mutation "a recovery starts from any replica" was found only by the last of its four seeds.

Each scenario ran once on one 32-core machine, which was at least 97% idle just before, except for `slow-links` (37%) and `slow-links-saturated` (86%).
Light diagnostic runs overlapped `mass-restart-10m`. None had a violation. `scale-backlog` missed its one expectation, with 16.5 s to the last bid against 12.

| Scenario | Acknowledged | Too late | Refused | `backlog_ms` |
|---|---|---|---|---|
| `bad-dealers` | 45,442 | 1 | 0 | 0 |
| `clock-skew` | 350,926 | 20 | 0 | 0 |
| `disk-loss` | 493,208 | 7,314 | 0 | 924 |
| `full-leader` | 10,110 | 0 | 0 | 0 |
| `mass-restart` | 530,004 | 215 | 0 | 0 |
| `mass-restart-10m` | 3,351,680 | 298 | 0 | 0 |
| `opener-faults` | 40,004 | 138 | 0 | 0 |
| `partitions` | 349,771 | 183 | 0 | 451 |
| `peak` | 299,948 | 26 | 0 | 0 |
| `peak-faults` | 448,810 | 54 | 0 | 0 |
| `quorum-outage` | 473,699 | 1,396 | 0 | 765 |
| `quorum-outage-10m` | 3,173,211 | 874 | 0 | 924 |
| `quorum-outage-extensions` | 459,054 | 16,041 | 0 | 1,319 |
| `rolling-restart` | 279,904 | 6 | 0 | 0 |
| `scale-backlog` | 3,142,343 | 6,613 | 0 | 352 |
| `slow-disk-key-change` | 299,049 | 43 | 0 | 0 |
| `slow-link-minority` | 247,842 | 650 | 1,478 | 0 |
| `slow-links` | 252,263 | 4,209 | 93,062 | 0 |
| `slow-links-saturated` | 73,146 | 3,614 | 113,423 | 0 |
| `smoke-faults` | 1,566 | 17 | 0 | 110 |
| `smoke-markets` | 1,066 | 314 | 0 | 0 |
| `smoke-slow-link` | 2,889 | 242 | 1,028 | 0 |
| `threshold` | 48,787 | 1,180 | 0 | 729 |
| `trigger-replay` | 375,596 | 33 | 0 | 0 |

## The ten-minute scenarios after the fixes

They first ran at the same time, on one machine whose host withheld 3,163 s of CPU time, at 6cd309fb. `quorum-outage-10m` had opened 873,490 of 3,114,962 bids when the run ended,
and `mass-restart-10m` opened 156 rounds late. Two networks of 64 keypers do not fit 32 cores, so each then ran once alone, on the code of 4291f871. Neither had a violation or missed an expectation.

| Scenario | Acknowledged and opened | Too late | `backlog_ms` |
|---|---|---|---|
| `mass-restart-10m` | 3,351,603 | 375 | 0 |
| `quorum-outage-10m` | 3,173,405 | 680 | 1,692 |

## An earlier measurement of the fixes

Commit bc178db has the client derive every bid key, and a receipt wait for the registry's disks and for the keypers. It alternated with a8101f2, the third version,
in three runs each. The first pair ran on a host that withheld CPU time, and that run of bc178db had 9 violations:

| Commit | Runs | Open p50 | Open p99 | Release p99 | Acknowledgement p50 | Its p99 | A keyper's CPU per round |
|---|---|---|---|---|---|---|---|
| bc178db | 2 | 183 to 191 | 473 to 591 | 42 to 54 | 38 | 69 to 77 | 59 |
| a8101f2 | 2 | 101 to 117 | 308 to 348 | 51 to 56 | 9 to 10 | 45 to 57 | 24 to 25 |
| bc178db, short of CPU | 1 | 2,462 | 4,681 | 433 | 369 | 2,019 | 56 |
| a8101f2, short of CPU | 1 | 483 | 1,962 | 686 | 276 | 2,639 | 37 |

## Ten minutes of faults

A model that wrote no product code built a recorder and a checker. They ran once at f47282cb on one 32-core machine: 64 keypers, two markets, 5,479 bids/s for 604 s, 11 key changes,
a gateway replacement in each market, four power losses of whole groups, one wiped majority, and overlapping random faults.

The record had no wrong answer and no unmarked loss. Of 3,045,917 acknowledged bids, 2,491 were lost with the wiped majority, all in marked rounds.
Two rounds opened late in both markets, 3.7 to 4.7 s after their release. In the 2.5 s before the first, two registry nodes had restarted, one gateway of each market had been killed and a DKG had run.
The client logged that it waited for the bid keys. The cause was not found, and no fix was tried.
