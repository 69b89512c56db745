# Figures of the first version

The performance page as it stood at a70d850. Commands and names are those of that commit; `baseline` is a6d0151.

## One machine

All 74 nodes and the load generator share one otherwise idle virtual machine with 32 AMD EPYC (Zen 5) cores, AVX-512 and one disk.
scenarios.md defines the latencies.

```sh
make build && bin/tuvalo-bench run scenarios/peak.toml
```

`peak` sends 5,000 bids/s for 60 s to 43 of 64 keypers, with a fresh encapsulation for every bid and two key changes. Ordinary rounds have 4,000 bids and
every tenth has 14,000. With 64 rounds, p99 is the slowest round. These are three runs each, alternating with `baseline`; none broke a promise.

| ms | This version | `baseline` |
|---|---|---|
| Open p99 | **161, 205, 245** | 1,573, 1,677, 1,703 |
| Open p50 | 76, 85, 107 | 315, 383, 409 |
| Release p99 | 63, 66, 80 | 201, 233, 312 |
| Release p50 | 33, 38, 49 | 115, 134, 147 |
| Acknowledgement p99 | 42, 43, 63 | 472, 710, 770 |
| Acknowledgement p50 | 5.2, 5.5, 6.9 | 13, 26, 45 |

The machine's speed varies with its host, and these runs fell in a slow period, which costs `baseline` more. In fast periods, measured on commit 0a23b16, the open p99 was 145 to 192 ms against 632 to 662 ms, the release p99
37 to 47 ms and the acknowledgement p99 28 to 38 ms. [The journal](baseline.md#a-slow-host) has every series.

![Open latency against a round's size, and the distribution of release latency](latency.png)

| Per node at `peak` | CPU per second | Largest resident set |
|---|---|---|
| Keyper | 26 to 32 ms, with a DKG every 25 s | 75 MiB |
| Registry node | 265 to 300 ms, mostly for probes | 76 MiB |
| Gateway | 1.9 s | 752 MiB |

**With AVX2 but no AVX-512**, on a 32-core AMD EPYC (Zen 3) machine, the open p99 is 320, 352 and 367 ms and the p50 is 132 to 145 ms. With gnark-crypto's
pairing, which CPUs without AVX2 use, the same machine has a p99 of 884, 1,000 and 1,174 ms.

### Rooflines

The measured column is from a fast period.

| Stage | Work | Limit | Measured |
|---|---|---|---|
| Tick | One signature and 74 sends | | Queued within 0.25 ms, for most ticks |
| Key at a gateway | 43 shares, one combination and its check | 3 ms | Mostly 6 to 15 ms after the trigger |
| Release at the SDK | Then 64 keypers verify, hash and sign on 32 cores; a second combination; the SDK's check | 12 ms | 19 ms without bids, 27 ms at `peak` (p50) |
| Close | One Raft commit | Beside the share exchange | |
| Pairings | 14,000 x 145 µs, their cost with every core busy, on 32 cores | 64 ms | 105 to 192 ms from the trigger to the round's last bid |
| Delivery | 32 bytes and 1 µs per bid | Beside the pairings | |
| Acknowledgement | Four round trips on loopback, signatures and one fsync | 1.3 ms | 5.2 to 5.6 ms (p50) |

The gap is contention. While a round opens, admission and the generator keep 12 cores, and for the first 30 ms the keypers take 12 more. The last busy round of a run, during which
no bids arrive, opens in 105 to 115 ms. The open p99 therefore misses its target of 1.25 x (release p99 + pairings on 32 cores), which is 132 to 139 ms. The same moments set the
acknowledgement p99, which misses its target of about 4.5 ms by a factor of seven to eight.

### Against drand

drand 2.1.8 was measured separately, with all nodes on 24 Zen 5 cores. **Its wall times there are mostly CPU contention; CPU per node is the figure that
transfers.** Tuvalo's figures are single runs of 30 rounds without bids: `release-only`, `release-only-36` and `release-only-dkg`.

| | Tuvalo, 1 s period | drand | Ratio |
|---|---|---|---|
| CPU per node and round, 64/43 | 20 ms | 744 ms | 37 |
| Release p99, 64/43 | 29 ms | 2,083 ms, at a 4 s period | 71 |
| Release p99, 36/25, the largest size that drand ran unchanged | 19 ms | 563 ms | 30 |
| CPU of one DKG, 64/43, all nodes | 13 s | 3,212 s | 245 |
| Duration of a DKG, 64/43 | 0.39 to 0.45 s; 0.83 s for a new network's first two | 139 s | |
| Release p99 with a DKG every 3 s | 30 ms | | |
| Curve work of one node and round, on one core (`make bench-release`) | 4.7 ms, for a combiner | 289 ms | 62 |

The last row runs drand's own scheme in the same process: one signature, 63 checks of partial signatures, the recovery and its check.

The 20 ms miss the target of 12. In a fast period they are 17 ms, and curve work is under 4 ms of those. Heartbeats, which detect a dead connection within 3 s, are 5.5 ms, and the rest is other messages and the Go scheduler.

### Faults

Runs at 64/43 and 5,000 bids/s, one each unless stated. The two ten-minute runs are from a fast period. Every acknowledged bid opened and no promise was broken. Each scenario met all its expectations, except one of `mass-restart`.

| Scenario | Result |
|---|---|
| `peak-faults` | Open maximum 377 ms. Release maximum 37 ms while the registry's leader fails, and 135 ms in all |
| `quorum-outage`, `quorum-outage-extensions` | 600 missed rounds are out 1.5 and 2.98 s after the 43rd keyper's restart |
| `quorum-outage-10m` | The same after a true ten minutes: 1.2 s |
| `mass-restart`, four runs | 20 keypers send shares after 1.2 to 1.5 s, and have attested 611 missed rounds after 4.3 to 4.8 s. Release p99 is 130 to 243 ms meanwhile, and 82 to 106 ms before. **Three runs missed the bound of 1.5 times.** Two in a fast period met it, with 40 and 42 ms against 39 and 49 |
| `mass-restart-10m` | The first shares come after 1,997 ms, with the second trigger, against a bound of 2,000. All is attested after 2.6 s. Release p99 is 36 ms meanwhile and 54 ms before |
| `slow-disk-key-change` | Release maximum 53 ms; at most 1.7 fsyncs per keyper and round |
| `trigger-replay` | Release maximum 65 ms, and 54 ms before it; no further signature check or fsync |
| `disk-loss` | A replica that loses its disk during an election has caught up after 5.6 s, and every other node within 2.7 s |
| `clock-skew` | Release maximum 55 ms; no bid is admitted after its trigger |
| `partitions` | The last round held up is out 0.4 s after the partition heals |

On the separate machines below, the 600 rounds of `quorum-outage-10m` were out after 2.0 s with the two cores per keyper that the runbook asks for. **With one core they took 3.2 s, which breaks the 3 s.**
These are single runs. The keyper whose return ends the outage has about 1.5 CPU-seconds of curve work, and the time grows with the backlog.

## Separate machines

Separate virtual machines with AMD EPYC processors and AVX-512: five gateways with 8 cores, five registry nodes with 2,
64 keypers with 1, and the load generator with 8. Their traffic goes through tunnels that use their own cores, and their
processors differ by up to 2x. Within a site a round trip takes 1.3 to 3.8 ms and an fsync 1.5 ms. One connection carries 40 MiB/s, and
one machine sends 114 MiB/s. All clocks are aligned with the generator's first.

```sh
tuvalo-bench run scenarios/peak.toml --network network.json --clock-tolerance 50ms
```

Latencies are p50 / p99 in ms. In a run of 64 rounds, the p99 of a round's latency is its maximum. No run below broke a promise.

### Peak load

| `peak` | Open | Release | Acknowledgement |
|---|---|---|---|
| One site, two runs | 45 / 111; 51 / 142 | 35 / 64; 30 / 36 | 15 / 36; 22 / 46 |
| Four regions 80 ms apart, two runs | 209 / 227; 209 / 221 | 145 / 152; 145 / 152 | 254 / 308; 254 / 288 |
| Four regions, one cut off for 20 s | 209 / 356 | 149 / 156 | 170 / 204 |
| One site, `peak-reuse` | 39 / 90 | 37 / 53 | 11 / 23 |
| Four regions, four keypers, two runs | 204 to 206 / 214, 215 | 132 to 133 / 137, 139 | 170 / 206 and 252 / 306 |

The third and fourth rows used BBR, which cost some rounds between regions a further round trip. Nodes now select CUBIC, as in the other rows.

The regions have 16 keypers each, and the client shares one with two gateways. The region that was cut off did not hold the gateways' leader. An
acknowledgement takes 170 ms with the gateways' leader in the client's region, and 250 ms otherwise. A gateway used at most 810 MiB, and the keypers
that were sampled 44 MiB.

| Target for p99 | Bound | Measured | |
|---|---|---|---|
| Release, four regions: 1.5 round trips + 25 ms | 145 | 152; 152 | Missed |
| Open, one site: 1.25 x (release + 14,150 bids x 160 µs / 40 cores) | 151; 116 | 111; 142 | Met in one run of two |
| Open, four regions: the same | 261 | 227; 221 | Met. The close alone takes 200 ms |
| Acknowledgement, one site: 2 x (3 round trips + fsync) + 2 ms | 13 to 28 | 36; 46 | Missed. The p99 of one fsync or round trip there is several times its median |
| Acknowledgement, four regions: 2 x (2 round trips + fsync) + 2 ms | 325 | 308; 288 | Met |

160 µs is a pairing's cost on these gateways with all cores busy.

### One axis at a time

Single runs in one site, with the load of `peak` unless the row names another.

| Axis | Open | Release | Acknowledgement | |
|---|---|---|---|---|
| 256 keypers, threshold 171, two runs | 103 / 325; 88 / 184 | 63 / 162; 67 / 88 | 14 / 37; 13 / 37 | Eight keypers per 8-core machine. A DKG takes 12 to 15 s |
| 10 rounds/s | 41 / 91 | 39 / 60 | 15 / 33 | |
| 50 rounds/s | 1,159 / 1,638 | 1,156 / 1,635 | 1,738 / 4,066 | **Overloaded**, the generator too |
| A key change every 10 s | 47 / 112 | 37 / 49 | 15 / 34 | Every 2 s refuses no bid either |
| 1,000 subscribers and 1,000 stalled | 64 / 190 | 48 / 87 | 13 / 47 | All in the generator's process |
| 10,000 subscribers, a connection each | 60 / 135 | 46 / 75 | 11 / 46 | On four other machines, at a p99 of at most 115 ms |
| 30,000 bids/s | 270 / 368 | 17 / 26 | 30 / 106 | |
| 40,000 bids/s | 408 / 550 | 17 / 35 | 44 / 279 | |
| 50,000 bids/s, two runs | 531 / 819; 556 / 690 | 29 / 61; 26 / 53 | 95 / 462; 87 / 255 | 0.16% and 0.05% of the bids are too late |
| 50,000 bids/s for 60 s | 598 / 996 | 27 / 105 | 205 / 1,199 | **At the limit**: 1.3% are too late |
| A round of 305,000 bids | 2,219 for that round | At most 22, and 18 before it | p99 41, and 33 before it | Gateways use 819 MiB |

The last five rows use four keypers, which never see a bid. The rates ran for 20 s unless stated, from two generators, and show the worse one. The rows for 30,000 and 40,000 bids/s
predate the SDK's choice of the least busy gateway. At 50,000 bids/s the log needs 39 MiB/s to each follower, and compaction takes more CPU as the state grows. Longer runs were not made.

| Gateways, with four keypers | Opening a round of 146,000 bids | Speedup after the release at 22 ms |
|---|---|---|
| 5 | 536 ms | 1 |
| 10 | 281 ms | 2.0 |
| 20, three runs | 166, 169 and 195 ms | 3.6, 3.5 and 3.0 |

Gateways that finish early take work from slower ones. Each gateway still computes the inner nodes of the whole round's Merkle tree, which does not shrink with more gateways.

## Components

Each part by itself, on a 32-core AMD EPYC (Zen 5) virtual machine at about 3 GHz that other work shared, with Go 1.26.8.

### Opening and sealing

```sh
make bench-open   # the last line is JSON with "speedup"
make bench-seal
```

Both run on one core and alternate with drand/kyber 1.3.3, the library under tlock, for 21 repetitions.
Each repetition uses a new key and checks every plaintext. `speedup` is the median of the repetitions'
ratios.

The machine's speed varies by up to 2x with the load on its host, and the kernel varies more than scalar
code does. A range is that of the medians of three runs.

| Opening, per bid | Tuvalo | kyber | Speedup |
|---|---|---|---|
| AVX-512 | 89 to 125 µs | 1,016 to 1,196 µs | 11.4 to 11.5 |
| AVX-512, busy host (one run) | 184 µs | 1,670 µs | 9.0 |
| gnark-crypto path (one run) | 527 µs | 1,059 µs | 2.0 |
| AVX2, on Zen 3 | 261 to 264 µs | 1,431 to 1,445 µs | 5.4 to 5.5 |
| gnark-crypto path, on Zen 3 | 695 to 705 µs | 1,413 to 1,426 µs | 2.0 |

Single repetitions ranged from 6.7x to 14.6x with AVX-512, and from 3.9x to 7.7x with AVX2. No Intel CPU was measured.
Tuvalo's time covers 256 bids of 256 bytes, each with a
fresh encapsulation: parsing the round key and the bids, point validation, pairing, key derivation and
decryption. It leaves out the trader's signature, which a gateway verifies before it acknowledges the
bid. Kyber's time covers parsing and `DecryptCCAonG2` of a 16-byte key. With Tuvalo's choice of groups
(`DecryptCCAonG1`) kyber takes 850 to 953 µs.

| Sealing, per bid, signature included | Tuvalo | kyber's `EncryptCCAonG2` | Speedup |
|---|---|---|---|
| Fresh encapsulation | 298 to 384 µs | 1,724 to 2,153 µs | 5.6 to 5.8 |
| First bid of a round, with its pairing | 1,290 to 1,549 µs | the same | 1.3 to 1.4 |
| Prepared encapsulation | 23 to 28 µs | | |

Sealing handles secrets, so it does not use the kernel.

### Roofline of the pairing kernel

With AVX-512, Zen 5 starts two 512-bit multiplications per cycle, integer or floating-point. A batch of eight
pairings has 1.65 million, so the limit is 103,000 cycles per pairing, or 32 µs at 3.2 GHz. The
kernel's best measured time is 71 µs, and 10 µs to decode a point. The rest goes to additions, loads
and register copies, which are two thirds of its instructions, and to scalar inversions (5%).

| Operation on eight lanes | Calls per batch | Multiplications | Best time |
|---|---|---|---|
| Fp product, unreduced | | 105 | 21 ns |
| Reduction | | 107 | 34 ns |
| Miller-loop squaring | 62 | 4,434 | 1,920 ns |
| Multiplication by a line | 68 | 3,804 | 1,320 ns |
| Compressed cyclotomic squaring | 321 | 2,326 | 680 ns |
| Fp12 multiplication | 28 | 6,954 | 2,700 ns |

With AVX2, a batch of four pairings has 9.1 million instructions. Zen 3 dispatches six per cycle, so the
limit is 119 µs per pairing at 3.2 GHz. The kernel's best measured time there is 219 µs, and 33 µs to
decode a point. With all 32 cores busy a pairing takes 360 to 400 µs, against 990 to 1,110 µs for
gnark-crypto.

```sh
GOEXPERIMENT=simd go test -run '^$' -bench . ./internal/crypto/pairing/...
```

A batch takes the same time however few lanes it fills, so a single point goes to gnark-crypto. Each
round also costs 0.2 ms for the lines of its key.

### Round log

`go test -run '^$' -bench History ./internal/storage/roundlog` writes the whole history (9.3 GB) and then measures it.
These are the ranges of three runs on ext4, with a warm page cache.

| | 86,400 rounds | 31,536,000 rounds |
|---|---|---|
| Opening the round log | 1.2 to 1.3 ms | 13.7 to 14.2 ms |
| Live heap of the test process afterwards | 2.06 MB | 2.08 MB |
| Disk space for a round | 292.9 bytes | 292.9 bytes |
| Random lookup | 12.6 to 13.5 µs | 16.8 to 17.4 µs |
| Range of 1,000 rounds | 0.37 to 0.40 ms | 0.37 to 0.38 ms |
| Storing and syncing one round | 0.33 to 0.34 ms | 0.23 to 0.25 ms |

Opening grows with the history, mainly by one `stat` call for each segment (2,200 a year).

A whole keyper process with a year of filler records serves the latest release 94 ms after its start and stays under 32 MiB (mean of five starts, four keypers,
a short schedule: `go test -run '^$' -bench . -benchtime 5x ./internal/keyper/historytest`).

### TypeScript SDK

`make bench-typescript` prints these medians. They are from one run against a 64-keyper devnet with five gateways,
with Node 20.20 and Chromium 156.

| Call | Node, 32 B | Node, 16 KiB | Chromium, 32 B | Chromium, 16 KiB |
|---|---|---|---|---|
| `seal`, after the round's first | 7.4 ms | 11.2 ms | 4.5 ms | 3.3 ms |
| A prepared `seal` | 0.5 ms | 0.6 ms | 0.1 ms | 0.2 ms |
| `submit` | 6.7 ms | 6.4 ms | 6.4 ms | 6.2 ms |
| 1,000 `submit` calls at once | 214 ms | 292 ms | 194 ms | 937 ms |

The last figure is mostly the test driver recording request bodies. Without the driver, against a four-keyper devnet, it is 296 to 357 ms.

| Call | Node | Chromium |
|---|---|---|
| A client's first `prepare` or `seal` | 189 ms | 92 ms |
| The first for each further round | 30 ms | 25 ms |
| `getRelease` of a past round | 84 ms | 39 ms |
| `watchReleases`, from the trigger time | 88 ms | 59 ms |

A minified browser bundle is 251 kB, or 82 kB with gzip.

### drand chain index

With a year of hourly epochs, a gateway's first request for an unknown hash reads for 0.6 s on one core, with the files in
memory. The full index takes 0.84 MB, and later requests read only new entries.

### Raft failover and snapshots

Time from the fault to the next commit through a follower, worst of five phases, in simulated time with instant fsyncs. An election
adds three fsyncs. The ranges are of four runs of `go test ./internal/replication -run TestFailoverTime -v`.

| Leader | Round trip 0.5 ms | Round trip 80 ms |
|---|---|---|
| Shut down | 2 ms | |
| Killed | 99 ms | 525 to 535 ms |
| Paused or cut off | 248 ms | 755 to 795 ms |

A wiped gateway receives its snapshot at these rates, on separate machines with 8 cores at 5,000 bids/s. They are from `tuvalo_replication_snapshot_received_bytes_total` in three runs each.

| Path | Snapshot, MB/s | Plain TCP without load, MB/s |
|---|---|---|
| Within a site | 68, 74, 96 | 195 on one connection |
| 80 ms | 43, 55, 62 | 32 on one connection, 59 to 96 on four |
| 80 ms, 1% packet loss | 45, 48, 49 | Not measured |

A gateway that was restored from a backup of 150 s before voted after 23 s. During a transfer the latencies showed no clear change. Its end costs some: between regions, three runs of 20 s that
included it had an acknowledgement p99 of 132 to 247 ms against 106 to 113, and up to four rounds took as long as 546 ms to open. [The journal](transfer-between-regions.md) has every run.

The snapshot of a state of 2 GiB, with 5,000 more values of 1 KiB a second, takes 21 s over loopback on four cores of a heavily loaded machine. Sender and
receiver together peak at 718 MiB (`go test ./internal/replication -run - -bench Snapshot -benchtime 1x`).
