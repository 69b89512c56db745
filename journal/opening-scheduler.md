# One scheduler for gateways, openers and the client

## Problem

A round waited for the gateways' cores, and only a full replica could add more. The SDK had three timing mechanisms: equal
stripes, a second attempt after a silence, and work stealing. None could use a worker that lacks the bids.

The roofline is the pairing: about 140 µs on a core of these machines. `peak`'s busy round of 14,000 bids needs 43 ms on five
gateways and the client, and 16 ms with ten openers. A million bids need 390 ms on 45 machines.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| Fetching the sealed bids | Watch the size at every gateway, and pull ranges through the scheduler | Pushed stripes need their own failover, which is the mechanism to be removed |
| A worker's protocol | One unary call per part, which waits for the round key | A bidirectional stream saves packets, but fails behind common proxies |
| A slow, far or stalled worker | One prediction per worker, in which lateness counts twice | Timeouts, which must be tuned to the round's size |
| A moved part | Stays requested at both workers | Cancelling at the move lets a part bounce for ever |
| Authentication | Pinned Ed25519 keys in TLS, shared with the mesh | Tokens and certificates from an authority |
| Forwarding the key | After verifying it | Unverified, it saves about 2 ms, but one gateway could get every opener suspended |

Stripes gave every client the same partition, so a second client's pairings were free. Parts keep that where it costs at most one
part's time, by preferring a fixed gateway. How much two clients still share was not measured.

In the seeded simulation, the worst of ten seeds ends this long after a perfect division: 2 ms for an ordinary round, 3 ms in four
regions, 10 ms for 300,000 keys at unknown speeds, 9 ms with a crash and 36 ms with a stall.

## Measurements

Separate virtual machines: 64 one-core keypers, five 8-core gateways, 8-core openers and client, fresh encapsulations and a
margin of 200 ms. Add 200 ms for the time from the cutoff. Traffic goes through tunnels, and processors differ by up to 2x. Bids came from
generators on other machines. The builds traced each round and skipped the final reopening. **Every row is a single run, and a70d850 was not run on
these machines.** No run had a violation, except for late releases in the undeclared outages.

| Commit | Run | Rounds | Open, ms | Release, ms |
|---|---|---|---|---|
| aad951c | `peak`, 10 openers; p50/p99/max | 310 | 31/52/56 | 25/36/52 |
| aad951c | `peak`, none; cut short, from the trace; p50/max | 29, two busy | 34/80 | |
| 7476b82 | Four regions, none; p50/max | 15, four busy | 143/223 | 141/146 |
| 7476b82 | 300,000 bids, none | 1 | 1,013 | 32 |
| 2575914 | 300,000, 40 openers | 2 | 971, 628 | 28, 29 |
| 2575914 | The next two rounds: an opener killed, then one paused, in mid-round | 2 | 290, 342 | 33, 29 |
| 2575914 | 1,000,000, 40 openers | 2 | 2,263, 1,416 | 39, 28 |
| 2575914 | 1,000,000, 5 openers | 1 | 1,991 | 25 |
| 7476b82 | 1,000,000, 10 openers | 1 | 1,704 | 28 |
| aad951c | The same, on other machines | 1 | 1,319 | 26 |

Old and new were compared only on one quiet 32-core machine, where all workers share the same cores: 64 keypers, 16 s with four busy
rounds, alternately. Both are far slower there than on separate machines; the cause was not examined. Open latency, p50/max:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| a70d850 | 148/444 | 131/355 | 130/367 |
| 87c8e09 | 140/393 | 120/325 | 123/321 |
| 87c8e09, margin 0 | 130/312 | 129/316 | 133/336 |

### What the traces showed

The first five changes were measured together, in the last two rows.

- **A far gateway returned three parts per round trip.** An idle connection restarts with ten packets, and an answer is at least two. Equal small
  parts became parts of falling size, which halves their number. `net.ipv4.tcp_slow_start_after_idle=0` should remove the limit, and the computed
  end is then 160 ms. Neither was measured between regions. [More connections](opening-distance-and-backlog.md) replaced the sysctl.
- **Moves went one round trip at a time**, because a gateway starts before the client and so has a delay of 0. A move now looks at least 5 ms ahead.
- **Delays fed on themselves.** A moved part's wait in the queue counted as delay, which made the next move earlier. Four workers idled for the last 300 ms of a million bids.
- **The Merkle tree of a million bids took 1.7 s** after the close. Its leaves are now added before.
- **The client's own pairings** added 3% beside ten openers, and took its cores from decrypting. With openers it now computes none. Without, it does 5 to 25% of a round.
- **With 40 openers the client is the limit.** The last key of the better million arrived at 786 ms, and decryption ended 630 ms later. The efficiency from 10 to 45
  workers is thus 56% for the keys and 31% in all. The standard library allocates 1.3 KB per AES-GCM key, and these machines are slow to touch a new page:
  decrypting a million bids on 8 cores takes 990 ms in a new heap at `GOGC=400`, 570 at 100 and 490 at 25, and 270 to 400 in a used one. That also fits the
  series 971, 628, 290. Decryption now runs in the pool, which leaves two Ps to read answers, and the benchmark lowers its `GOGC` as its heap grows. The runs with 40 openers were not repeated.

### The backlog

Four keypers and a period of 200 ms, so that an outage of two minutes holds 600 rounds of 5,000 bids. Times are from the keypers' restart.

| Commit | Rounds | First opened | Last opened | Bids per second |
|---|---|---|---|---|
| 2575914 | 600 | 2.7 s | 23.6 s | 143,000 |
| 68ba2b4 | 300 | 0.7 s | 8.8 s | 184,000 |

The client fetches up to 1 GiB during the outage, since 2 GB would take 18 s on its link. In the first run, 16 rounds queued at the workers. Each round's scheduler
took the queue for distance or a stall, so up to half of the requests were duplicates and some gateways got none. The second limits the rounds in progress to 12 MiB and ignores
short delays. It also had nothing left to fetch, so the gain is not the change's alone. The slowest gateway now sets the pace, because a replayed part moves only for a gain of 100 ms.
The cores allow 330,000 a second. The rounds' schedulers now [see each other's queues](opening-distance-and-backlog.md).

## Wrong guesses

- An opener with `GOGC=2000` never collected, and spent 10% of its time in key derivation, much of it on new pages. It now has 400.
- `SCHED_IDLE` instead of niceness 10 for the pool changed nothing: maximum 83 ms against 85.
- Openers seemed to answer 20 ms late. It was the load generator in the client's process: the maximum of 15 rounds was 83 to 101 ms with it, and 58 ms without.
