# The second version's figures

The manual's page at c75aba3. Packets had 60,000 bytes and none was lost, which [hid a collapse](slow-links.md).

## Method

Unless stated, figures are from commit 9adeb0c on separate AMD EPYC virtual machines with AVX-512. The five gateways, each opener and
the exchange's client have 8 cores, registry nodes 2 and keypers 1. Within a site a round trip takes 2 to 3 ms, and a machine sends about
100 MB/s through a tunnel that uses its own cores. The hosts are shared, and took up to 2 of a gateway's cores. Each row is one run.

```sh
tuvalo-bench run scenarios/peak.toml --network network.json --generators 1 --listen 0.0.0.0:7500
```

`peak` sends 5,000 bids/s, open-loop, each with a fresh encapsulation. Rounds have 4,000 bids, and every tenth has 14,000.
Every bid is opened and checked. [Scenarios](../docs/reference/scenarios.md) defines the latencies, which are in ms.

## Opening rounds

`peak` with 43 of 64 keypers. The cutoff margin takes time from traders, so the open latency is also given from the cutoff.

| | Rounds | Open p50 / p99 | p99 from the cutoff | Release p99 | Acknowledgement p50 / p99 |
|---|---|---|---|---|---|
| One site | 310 | 40 / 90 | 290 | 57 | 17 / 33 |
| with 10 openers | 310 | 32 / 55 | 255 | 33 | 15 / 28 |
| at margin 0 | 64 | 44 / 94 | 94 | 52 | 20 / 38 |
| first release | 104 | 48 / 116 | 116 | 58 | 16 / 34 |
| Four regions, 80 ms apart | 310 | 144 / 189 | 389 | 153 | 175 / 271 |
| with 10 openers | 310 | 146 / 153 | 353 | 151 | 188 / 304 |
| at margin 0 | 64 | 145 / 194 | 194 | 190 | 175 / 212 |
| first release | 104 | 211 / 227 | 227 | 151 | 175 / 210 |

The client shares a region with two gateways. Between regions 0.6% of the bids were too late, and 619 of 620 rounds were anchored.

Large rounds were measured once each, on an earlier commit. With 40 openers the client's decryption is the limit.

| Bids in the round | No opener | 5 openers | 10 | 40 |
|---|---|---|---|---|
| 300,000 | 1,013 | | | 628 and 971 |
| 1,000,000 | | 1,991 | 1,319 | 1,416 and 2,263 |

## Accepting bids

One site, four keypers, with expiry running. CPU is that of all five gateways without the pairing. The first release's figures on
the same machines are in parentheses.

| Bids/s | Duration | Acknowledgement p50 / p99 | CPU per bid, µs | Disk writes per bid byte |
|---|---|---|---|---|
| 5,000 | 40 s | 21 / 48 (15 / 35) | 850 (1,420) | 3.9 (14) |
| 5,000, on 10,000 connections | 60 s | 16 / 32 (20 / 47) | 1,410 (2,120) | 4.1 (16) |
| 20,000 | 40 s | 19 / 42 (24 / 77) | 320 (680) | 2.9 (11) |
| 50,000 | 10 min | 35 / 108 | 230 | 2.3 |

At 50,000 bids/s no bid was shed and 0.02% were too late. At 75,000 the gateways shed load while one of them sent 80 MB/s.

## Faults

| Fault | Result |
|---|---|
| A gateway is wiped under `peak`, two runs | It votes after 0.8 and 1.4 s, and fetches history at 103 and 91 MB/s on a 125 MB/s link. The open p99 does not rise |
| One round's file is damaged on all five gateways | The round opens in 0.2 s. The gateway that read its damaged block fetches 65 KB |
| The gateways' leader goes silent, in four regions | The slowest round opens after 468 to 492 ms |
| No threshold for ten minutes | The 600 keys are out after 2.3 s, and their proofs after 3.4 s |
| The same with 20 s epochs | The keys are out after 3.0 to 3.4 s |
| A backlog of 609 rounds and 3 million bids, at five rounds a second | The last bid opens 16.8 s after the first key |

The first three rows have four keypers, and the last four are from other commits. One core per keyper can exceed the 3 s of [promise 3](../docs/promises.md), so give each keyper two.

## One machine

`peak` at commit 4620fc6, with all 74 nodes on one 32-core machine. The figures are the medians of three alternating runs of a minute.

| | Open p50 / p99 | Release p99 | Acknowledgement p50 / p99 | Too late, of 300,000 | CPU, s |
|---|---|---|---|---|---|
| Current | 108 / 293 | 54 | 8.3 / 43 | 36 | 899 |
| First release | 115 / 311 | 60 | 5.6 / 41 | 9 | 1,116 |

The p99 latencies differ by less than the runs' spread.

## Against drand

These are the first release's figures, at 64/43 on one machine, against drand 2.1.8. CPU per node is the figure that transfers to a real network.

| | Tuvalo | drand |
|---|---|---|
| CPU per node and round (`scenarios/release-only.toml`) | 20 ms | 744 ms |
| CPU of one DKG, all nodes | 13 s | 3,212 s |

## Components

One Zen 5 core, alternating with drand/kyber 1.3.3, the library under tlock. Ranges are the medians of three runs, from the first release.

| Per bid (`make bench-open`, `make bench-seal`) | Tuvalo | Speedup |
|---|---|---|
| Opening with AVX-512 | 89 to 125 µs | 11.4 to 11.5 |
| Opening with AVX2, on Zen 3 | 261 to 264 µs | 5.4 to 5.5 |
| Opening without a [kernel](../docs/design/pairing.md), one run | 527 µs | 2.0 |
| Sealing with a fresh encapsulation | 298 to 384 µs | 5.6 to 5.8 |
| Sealing with a reused one | 23 to 28 µs | |

The multiplications of one pairing need at least 32 µs with AVX-512, and the kernel's best time is 71 µs.
[The journal](first-release-figures.md) has the first release's other figures, such as 256 keypers and 10 rounds a second.
