# Scale on separate machines

## Problem

On one machine, 74 nodes share 32 cores and a loopback without delay or bandwidth limit. That hides everything that depends on distance, on
a link or on one small machine's cores. Each axis of the design's headroom was therefore run on separate virtual machines until it broke.

## Setup

AMD EPYC virtual machines with AVX-512: five gateways with 8 cores, five registry nodes with 2, 64 keypers with 1, and a load generator with 8.
Traffic goes through tunnels that use the machines' own cores, and processors differ by up to 2x between machines. The "small" layout has the same
gateways, with 4 keypers and 3 registry nodes on one or two further machines; it is for axes that load only the gateways.

| Measured | |
|---|---|
| Round trip, idle | 1.3 to 3.8 ms at the median, depending on the pair |
| fsync of 4 KiB | 1.5 ms at the median, 2.5 ms at p99 |
| One TCP connection | 40 MiB/s |
| Four connections from one machine | 114 MiB/s together |

Figures are p50/p99 in ms, from single runs unless several are listed. No run had a violation, except the one misconfigured run noted under
"Wrong guesses". The release and open p99 of a 64-round run are its slowest round.

## Every run

A + after a commit means that the change named in the section below was applied on top of it. "Regions" are four sites 80 ms apart.

| Commit | Run | Open | Release | Acknowledgement |
|---|---|---|---|---|
| d5224b4* | `peak`, before the SIMD kernel | 169/501 | 54/72 | 17/119 |
| 8443b49* | `peak`, regions, one cut off for 15 s | 214/569 | 144/177 | 278/567 |
| 8443b49* | 1,000 subscribers and 1,000 stalled | 66/224 | 49/109 | 15/188 |
| 8443b49* | `scale-bids`, `scale-large-round` | limited by the generator | | |
| ae33136* | 256/171 on 256 one-core machines; DKG 5 s, rounds during it 230 to 320 ms; keyper 47 ms of CPU per round, 101 MiB; registry 491 MiB | 175/329 | 157/319 | 15/202 |
| d125080* | 10 rounds/s | 43/80 | 42/58 | 13/28 |
| e7dd8d5* | `peak` | 44/133 | 34/46 | 13/33 |
| e7dd8d5* | 50,000 bids/s, small layout | 808/2,334 | 41/198 | 1,744/2,680 |
| e7dd8d5* | `scale-large-round`, small layout; 821 MiB | 59/2,086 | 20/37 | 14/69 |
| 7877b63* | 50,000 bids/s, small layout | 2,272/6,738 | 52/137 | 5,619/9,505 |
| 7877b63* | `peak`, regions | 213/304 | 141/156 | 250/310 |
| 7877b63* | The same network, with the client of e7dd8d5 | 212/262 | 180/197 | 291/416 |
| 7877b63* | 10,000 subscribers in the generator, small layout | 163/440 | 58/260 | 15/234 |
| 00a1ace* | 50,000 bids/s, small layout | 548/1,076 | 35/140 | 985/2,572 |
| 00a1ace | The same from two generators | 637/812 | 21/94 | 539/1,949 |
| 00a1ace | `peak`, regions, one cut off for 15 s | 214/410 | 159/192 | 170/229 |
| d5a183e | 20 gateways | 56/899 | 49/57 | 26/53 |
| d5a183e | A key change every 10 s | 47/112 | 37/49 | 15/34 |
| d5a183e+ | 50,000 bids/s for 14 s from two generators, 8 spare Ps | 656/1,147 | 20/62 | 297/1,172 |
| 3df8b1f | 20 gateways | 44/441 | 41/52 | 19/35 |
| 3df8b1f | 10 rounds/s | 41/91 | 39/60 | 15/33 |
| d045cc1 | 20 gateways | 44/250 | 40/53 | 18/33 |
| d045cc1 | `scale-large-round`, small layout; 820 MiB | 46/1,884 | 17/42 | 18/63 |
| d045cc1 | 256/171 | 98/841 | 78/690 | 20/875 |
| 1db3850 | 256/171 | 126/203 | 115/147 | 12/31 |
| 1db3850 | `peak` | 44/111 | 37/53 | 11/26 |
| 1db3850 | `peak-reuse` | 39/90 | 37/53 | 11/23 |
| 1db3850 | `scale-subscribers`, all in the generator | 64/190 | 48/87 | 13/47 |
| bf20516 | 256/171 (changed on the keypers only), two runs | 103/325, 88/184 | 63/162, 67/88 | 14/37, 13/37 |
| bf20516 | 64 keypers on 32 eight-core machines, 40 ms on what they and the registry send | 148/186 | 145/154 | 53/66 |
| bf20516 | `peak`, three runs | 46/128, 46/118, 44/140 | 39/50, 39/67, 38/51 | 13/30, 13/31, 12/28 |
| bf20516 | `peak`, regions, two runs | 208/295, 208/324 | 147/156, 146/150 | 169/211, 169/211 |
| bf20516 | A third, not counted: the delays were removed by mistake 10 s before its end | 208/228 | 146/152 | 170/205 |
| bf20516 | `peak`, regions, one cut off for 20 s | 209/356 | 149/156 | 170/204 |
| bf20516 | `scale-large-round`, small layout; 819 MiB | 47/2,219 | 17/28 | 16/64 |
| bf20516 | 30,000 bids/s, small layout; the worse of two generators | 270/368 | 17/26 | 30/106 |
| bf20516 | 40,000 bids/s, likewise | 408/550 | 17/35 | 44/279 |
| bf20516 | 50,000 bids/s, likewise; 94% acknowledged | 686/1,620 | 23/292 | 448/1,646 |
| bf20516 | 5, 10 and 20 gateways | 38/656, 39/368, 43/322 | 36/42, 38/49, 38/45 | 11/20, 13/24, 17/29 |
| bf20516 | `peak` and 10,000 subscribers on four other machines | 60/135 | 46/75 | 11/46 |
| bf20516 | 50 rounds/s for 20 s; 49% acknowledged | 1,159/1,638 | 1,156/1,635 | 1,738/4,066 |
| bf20516 | A key change every 2 s for 20 s, even rounds | 49/57 | 38/44 | 11/25 |
| 6bbe14f | `peak` | 42/119 | 36/50 | 11/24 |
| 6bbe14f | `peak`, regions | 210/285 | 149/158 | 170/206 |
| ab523f9 | `peak`, two runs, on new machines | 45/111, 51/142 | 35/64, 30/36 | 15/36, 22/46 |
| 0a23b16 | `peak`, regions, two runs; the gateways' leader in another region | 209/227, 209/221 | 145/152, 145/152 | 254/308, 254/288 |

## What broke, and each change's own gain

### 50,000 bids/s

Offered for 10 s by one generator unless stated. A bid that queues past its trigger is refused as too late, so the acknowledged share measures throughput.

| Code | Acknowledged | Acknowledgement | Cause of the limit |
|---|---|---|---|
| e7dd8d5 | 55% | 1,744/2,680 | The goroutine that applies the log: 4.0 s of an 8 s profile, 2.7 s of it in one Pebble read per bid |
| + no read when applying (ef434a3), + 64 requests in flight (7877b63) | 18% | 5,619/9,505 | Congestion collapse, below |
| + a budget for hedges (00a1ace) | 84% | 985/2,572 | The generator: `send_lag_ms` 28/536, and over 2 of its cores verify receipts |
| The same, two generators, 20 s | 94% | 539/1,949 | The gateways' cores |
| + 8 spare Ps instead of 4 (3df8b1f), two generators, 14 s | 98% | 208/1,032 and 297/1,172 | The gateways' cores |
| The same at bf20516, 20 s | 94% | 448/1,646 and 235/1,619 | The gateways' cores |

- **No read when applying.** Every replica looked up each bid's ID, although the admitting gateway had just found it absent. The command now carries the
  closed round of that gateway's snapshot, and a replica keeps the hashes of the last 262,144 to 524,288 stored IDs. If that set reaches back before
  the snapshot and lacks the hash, the ID is absent; otherwise the store is read as before, so verdicts cannot differ between replicas. The closed round
  was chosen over the Raft index because it is read from the same snapshot. A Bloom filter of all retained IDs has no bound: a week is 3 billion. In the next
  profile the apply goroutine made no measurable read. Its gain in throughput was not measured apart, because the collapse hid it.
- **The collapse.** Twice as many requests in flight made it three times worse. Once the log queued beyond the hedge delay, every request went to all five
  gateways, and 413 proposals were abandoned. Each copy is verified and replicated, over a link that the load alone nearly fills. Hedges now
  draw on a token bucket counted in bids, which a silent gateway does not exhaust; abandoned proposals fell to 2.
- **Spare Ps.** While a round opens, the 8 pairing threads hold 8 of 12 Ps, so the kernel's priorities could give admission and Raft 4 cores at most. The 14 s run
  suggested a gain, but at equal length the throughput was the same and only the median improved. The gain is not established. Machines with 16 cores or more are unchanged.
- **What remains.** A bid costs about 150 µs of pairing, 90 µs of signature check, 25 µs of receipt and, five times over, storage and TLS. A bid of the
  default mix is about 810 bytes in the log, so 50,000/s is also 39 MiB/s to each follower, which is the limit of one connection here. Both are at the
  hardware's limit. Batch verification of Ed25519 was not tried: it accepts other signatures than single verification does.

### Four regions

| Change | Figure | Before | After |
|---|---|---|---|
| Pacing, and near gateways first (7877b63; both clients on one network) | Acknowledgement | 291/416 | 250/310 |
| Releases from the nearest gateways (d5a183e) | Release p50 | 141 to 159, or 180 to 189 | 146 to 149 |

- The SDK allowed 32 requests in flight, 0.9 ms apart. With a latency of 240 ms they left in 30 ms and then none did for 210 ms. The spacing is now a fortieth of
  the mean latency. Three fifths of the requests also went to another region first. The two changes were measured together.
- The acknowledgement needs two round trips (probe, append) if the leader is in the client's region, and three otherwise. Nothing moves the leader there.
- The watch read from two random gateways. For three clients in ten both were remote, which added 40 ms. It looked like noise between runs until one
  run changed from 189 to 154 ms at the moment a region was cut off.
- The release is three one-way trips, 120 ms, plus 25 to 35 ms, so the target of 145 ms at p99 is missed. With 4 cores per keyper and 40 ms on everything that keypers
  and registry nodes send, it was 145/154, so one-core keypers explain only a part. The rest is two combinations and three verifications in series, and three fan-outs to 69 nodes
  through tunnels. Combiners within each region would remove most of the messages, but need the keypers to know their regions. They were not built.
- Opening waits for the close: trigger, commit, commit index to a follower, summary to the client, which is 200 ms. Bids that commit just before the close take the same path,
  so ending on one near gateway's root would gain nothing.
  The open p99 of 285 to 324 ms is not a busy round: those took at most 228 ms. It is an occasional ordinary round that takes one more round trip. The cause was not found.

### 5, 10 and 20 gateways

One round of 147,000 small bids. At first 20 gateways were slower than 5.

| Code | 5 gateways | 20 gateways |
|---|---|---|
| d5a183e | 719 | 899 |
| + Merkle tree and header scan on all cores (21eef2d) | | 441 |
| + the SDK starts its tree at the first summary, and orders the bids on all cores (d045cc1) | | 250 |
| The same at bf20516 | 656 (368 with 10) | 322 |

A gateway built the round's tree on one core after the close, and the SDK then built it again once the slowest summary had arrived. Both were meant to
hide behind the pairings, and did with five gateways. A tree of 300,000 hashes took 275 ms and now takes 42 ms on 8 cores. A trace at 441 ms had the last key
at 268 ms, the SDK's root at 360 ms, and 80 ms for copying bids into their order.

Every gateway still hashes the whole round, which does not shrink with more gateways. Stripes are equal, so the slowest machine decides: in the round of 305,000 bids they
ended between 1,233 and 1,846 ms. The leader sends each bid to every gateway, so its link limits 20 gateways here to about 7,000 bids/s (computed, not run).

### 256 keypers

Eight keypers on each of 32 machines with 8 cores, each with `GOMAXPROCS=1`.

| Code | Registry machines | Release | Acknowledgement |
|---|---|---|---|
| d045cc1 | 2 | 78/690 | 20/875 |
| + paced board, later hedges (1db3850) | 5 | 115/147 | 12/31 |
| + combiners kept (bf20516) | 5 | 63/162 | 14/37 |
| The same | 2 | 67/88 | 13/37 |

- **The board.** Each keyper fetches 5.2 MB, so a DKG is 1.3 GB. A fetch was hedged after 200 ms, so nearly all went to every registry node, and the interface counters suggest about four times
  that volume. Ticks and probe answers queued behind it, which delayed acknowledgements too. A node now serves 32 MiB/s, to keypers in turn, and the hedge delay
  grows with n². The price is a DKG of 12 to 15 s instead of the 5 s measured at ae33136. A DKG of 64 keypers fits the burst. Pacing alone was rejected on paper: the five queues would
  converge on the same request and all serve it.
- **Combiners.** A keyper gave them up if no key came within 30 ms, which 256 keypers rarely achieve even in one site. Runs therefore ended up at either 60 or 115 ms.
  The bound now grows with the committee. Across regions, 256 keypers will now often keep combiners and pay two more trips; that was not measured.

### Axes that held

These needed no change at the design's headroom.

- **Rounds.** 10 a second hold. At 50 a second, releases settle 1.2 to 1.7 s late without a violation. The generator was saturated too (`send_lag_ms` 1,726/4,060), so the
  cause was not isolated, and no rate in between was run.
- **Key changes** every 2 s still refused no bid and did not show in the release latency. No limit was found.
- **A round of 305,000 bids** left the release maximum at 22 ms against 18, and the acknowledgement p99 at 41 ms against 33. The next round waits for it, because rounds are
  delivered in order. Larger rounds were not run; a round holds at most 500,000.
- **Connections.** 10,000 subscribers add about 8 ms to the median release. More were not run. Ten thousand traders that each submit on their own connection were not run either.

## Wrong guesses

- Clocks were assumed to agree. The registry nodes were up to 21 ms ahead of the generator, which made release and open latencies look better by
  several milliseconds. Later runs first aligned all clocks with the generator's; the earlier ones are marked with *.
- The first collapse looked like slow Raft commits, because the gateways were 70% idle. It was the link, full of hedged copies.
- A run with bids sealed 38 s ahead on a network with 10 s epochs reported 1,844 wrong refusals. The refusals were right: the schedule did not reach that far.
  Its round of 145,000 bids is the 719 ms above.
- With 10,000 subscribers in the generator's own process, the figures were the generator's (`send_lag_ms` p99 32, maximum 189).

## Second series: regions, 50,000 bids/s and 20 gateways

New machines of the same sizes, with four one-core keypers and five registry nodes. "Before" is 18f1e5e on these machines. The builds carried tracing, and most had the held appends of 142f0b2, which made no measurable difference at `peak` and were then removed.

### The extra round trip was BBR

A trace showed that in each slow round one far gateway's summary was 55 to 140 ms late, while its first keys were on time. The machines default to BBR, which limits a connection to four packets for 200 ms every 10 s
to measure its round trip. That fits a Raft or result connection that stalls for one round trip; packets were not captured. The load of `peak` for 62 s:

| Congestion control | Open | Rounds above 250 ms | Release | Acknowledgement |
|---|---|---|---|---|
| BBR | 220/351 | 5 of 70 | 135/143 | 182/229 |
| CUBIC, by sysctl on every machine | 212/226 | 0 | 134/138 | 177/218 |
| CUBIC on the nodes' sockets only (96b7fac) | 206/215 | 0 | 133/139 | 170/206 |
| The same, with the gateways' leader in another region | 204/214 | 0 | 132/137 | 252/306 |

The first two rows also had the advice to send to the leader. The SDK's sockets keep the host's default. In one site CUBIC showed no clear effect. The close still takes 200 ms.

### The SDK overloaded single gateways

At 50,000 bids/s the gateways averaged five busy cores of eight, but checking a request took up to 900 ms. The SDK took a gateway for far if its mean latency was 25 ms or an eighth above the lowest, and then avoided it for 5 s.
Under load that measures queues, so most bids went to whichever gateways had been quick a moment ago. The first series blamed the cores and the link, which was wrong. Distance is now the minimum latency of the last
few seconds, and a request goes to the near gateway with the fewest pending bids (c108be6). Two generators; latencies are the worse one's.

| Code | Duration | Too late | Acknowledgement | Open |
|---|---|---|---|---|
| Before | 20 s | 2.7% | 313/1,343 | 652/1,349 |
| With work stealing and early leaves | 20 s | 4.1% | 434/1,432 | 501/955 |
| + the new choice of gateway | 20 s | 0.11% | 140/431 | 610/867 |
| + CUBIC, two runs | 20 s | 0.16%; 0.05% | 95/462; 87/255 | 531/819; 556/690 |
| The same | 60 s | 1.3% | 205/1,199 | 598/996 |

At `peak`, 0.015% of the bids lose the race with their trigger. **The longer run is worse**, and runs above 60 s were not made. On the slowest gateway, Pebble's flushes, compactions and their writes grew from 1.1 cores after 14 s
to 1.9 after 48 s, beside 1.4 for pairings. Compaction rewrites the sealed bids, which never change, so the next step is to store them outside the LSM tree.

### Work stealing and early leaves

One round of 146,000 bids, with the release at about 22 ms.

| Code | 5 gateways | 10 | 20 |
|---|---|---|---|
| Before | | | 305 |
| With CUBIC and the new choice of gateway | | | 242 |
| + leaves sorted and hashed before the close | | | 201 |
| + work stealing (both in da8bf9b) | 536 | | 193 |
| + the result allocated before the last key | | 281 | 166, 195, 169 |

- These are single runs on machines whose speed varies. Nothing in the second row should speed up opening by 63 ms, so differences of that size between single runs can be noise. The traces are firmer.
- **Early leaves.** Summaries arrived between 82 and 194 ms, and now between 28 and 67. The tree is sorted by hash, so its inner nodes depend on the last bid and cannot be computed earlier. On one core, what is left
  after the close takes 92 ms for 300,000 bids, against 183. Asking only some gateways for the root would save the rest, but fewer signatures would then confirm it.
- **Work stealing.** The last stripe ended at 186 and 220 ms without it, and at 164 to 169 with it (three traces). Weighted stripes were rejected: a machine's speed changes within seconds, and ordinary rounds are too small to measure it.
  A stripe can be stolen from only after its summary, so this does not help a gateway that lags in the log; the second attempt after 150 ms still covers that.
- **The result's page faults** took 14 ms after the last key. The copy now takes 1 ms.

## Third series: 64 keypers again

New machines of the first series' sizes. The rows of ab523f9 and 0a23b16 under "Every run" are from this series.

- **Regions.** With CUBIC the open p99 fell from 285 to 324 ms to 221 and 227 ms, now also with 64 keypers. The release p99 of 152 ms still misses 145 ms.
- **One site.** The acknowledgement p99 of 36 and 46 ms is worse than the first series' 24 to 31 ms. The old code was not run on these machines, so the cause may be either.
  The second run began over a minute after the clocks were aligned, on the first run's data, so its release figures can be 1 to 2 ms too low.

### The true ten-minute outage

`quorum-outage-10m` in one site. The kills were real, and the keyper that was killed 0.7 s into the recovery lost its unsynced writes within the next second. Each column is a single run.

| | 8b09468 | ab523f9 | 42ac1e7 |
|---|---|---|---|
| Cores of each of the 43 keypers that recover | 1 | 1 | 2 |
| `backlog_ms`, target 3,000 | 5,365 | 3,243 | **1,977** |
| Rounds reported as `late_release` | 607 | 162 | 0 |
| Acknowledged bids, which all opened | 3,297,938 | 3,172,526 | 3,173,055 |
| From the end of the outage to its last bid | 31 s | 29 s | 25 s |

At ab523f9 and 42ac1e7 there was no other violation, and no node logged a warning. At ab523f9 the first three rounds were out 1.03 s after the 43rd keyper's restart. After the second restart, from which `backlog_ms` counts,
the next round took 1.5 s and the other 600 a further 1.7 s.

The last run has the two cores that the runbook asks for; the 21 keypers that stay down through the recovery kept one. Its first round was out 0.46 s after the 43rd keyper's restart, and 85 were out before the second restart.
After that the next took 1.24 s and the other 518 a further 0.73 s. The outage lasted the full 600 s, but began 6 s into the load instead of 10 s. The machines and the commit differ too, so the gain is not that of the cores alone.

### A wrong set-up

Two runs between regions never started. The script wiped all nodes and reused the genesis, and the near nodes restarted before the far ones had stopped. They fetched the old schedule,
the new registry's DKGs got no dealing, and no round was released. That is the loss of all registry disks, which is outside the fault model. Every later run had a new genesis.
