# Every scenario once, at full size

**The question for a borrowed machine:** does every scenario file still hold, unchanged, with 64 keypers or at its own scale? About twenty of them
[did not run for the fifth version](sweep-of-scenarios.md). Together they need 32 idle cores for an hour and a half, so one machine of that size is the smallest that answers it.

Each of the 45 files ran once, unchanged, at 34e1c122, on a virtual machine with 32 AMD EPYC cores and AVX-512. The `venue` files ran at their `devnet_scale`.
The host withheld up to 7 cores on average in some runs, and the tables give that time. So a missed expectation here is a lead, not a measurement.

**32 passed. 11 missed an expectation without a violation, and two missed deadlines of the promises.** No run lost a bid or gave a wrong answer.

## Passed

`bad-dealers`, `burst-before-cutoff`, `clock-skew`, `disk-loss`, `full-leader`, `mass-restart-10m`, `opener-faults`, `partitions`, the four `peak` files, `quorum-outage`, the three `release-only` files,
`rolling-restart`, `scale-rounds`, `scale-subscribers`, `slow-link-minority`, `slow-links-saturated`, the five `smoke` files, `threshold`, `trigger-replay`, `venue-close`, `venue-faults`, `venue-overload` and `venue-steady`.

Of `venue-faults` only the exit status is known, because another run overwrote its report.

## Failed

| Scenario | Withheld, CPU-seconds | Result | a511500d, once on that machine |
|---|---|---|---|
| `quorum-outage-10m` | 3,395 | **288 late releases.** The backlog took 3.12 s, and 6,563 bids were refused | |
| `venue-backlog` | 1,755 | **6,026 late releases and 1,820 late openings.** The backlog was released after 9.4 s, and open after 18.1 | |
| `mass-restart` | 435 | 5,200 bids refused | |
| `quorum-outage-extensions` | 163 | 363 bids refused | |
| `slow-disk-key-change` | 662 | Release p50 of 62 ms instead of 50 | |
| `slow-links` | 4 | The p99 of a refusal's time was 1,153 ms instead of 1,000 | |
| `scale-backlog` | 21 | The last bid opened after 20.9 s instead of 12. The file asks for 48 cores | 28.5 s |
| `scale-bids` | 138 | 135,685 bids acknowledged instead of 980,000. The gateways used half a core each, and the generator paused often | 266,517, with 20 s withheld |
| `scale-keypers` | 1 | 12,543 bids refused, and one key change instead of two | |
| `scale-large-round` | 578 | Receipt p99 of 156 ms during the opening, instead of 114 | Passed, with 59 s withheld |
| `scale-markets` | 104 | Open p99 of 1,557 ms instead of 300. 31,555 bids were too late, and 154 refused | 474 ms and 467 bids, with 3 s withheld |
| `venue-markets` | 28 | Plaintext p99 of 63 ms instead of 50, receipt p99 of 113 instead of 100, and 99.5% of the rounds anchored | |
| `venue-traders` | 3 | 99.8% of the rounds anchored | |

None of these was profiled. `scale-markets` was [compared alternately](cost-of-synced-confirmations.md) afterwards.

The runs precede 7580118a, since which a shed bid of a closed round counts as too late instead of refused.
