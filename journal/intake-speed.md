# The speed of the intake

## Problem

Each request had its own probe and log entry, and each bid its own signature check and signed receipt. With 10,000 traders on
their own connections, that is an entry for nearly every bid. The targets were 75,000 bids/s, 750 and 200 µs of gateway CPU
per bid at 5,000 and 20,000 bids/s, and an acknowledgement p99 of 30 ms with those 10,000 connections.

CPU below is µs per bid, summed over five gateways, without the pairing. **Every figure is one run**, on machines that other
work shared. The CPU of similar runs differs by about 15%.

## Each change

| Change | Measured on | Before | After |
|---|---|---|---|
| Batch verification, per signature | One busy machine | 78 µs | 55 µs in batches of 8, 43 in batches of 32 |
| One signature for a request's receipts, per receipt | The same, from profiles | 49 µs, with one bid per request | 3.5 µs, at 20,000 bids/s |
| 4 ms between a gateway's batches, 5,000 bids/s | The same | 1,042 µs | 653 µs; 752 with 8 ms |
| 3 ms instead of 0.9 between an SDK's requests, 8 clients, 20,000 bids/s | Separate machines | 500 µs; p50 23 ms, p99 58 | 370 µs; 23 ms, 43 |
| Segments written beside the applying goroutine, 75,000 bids/s | Separate machines | p50 138 ms, p99 530 | 45 ms, 110 |

The last row's "after" also had 3 ms between batches, which hardly matters at that rate. Ending a small HTTP/2 response in its
data frame saves one write per request; it was not measured alone.

## Receipts

The tree covers one request, not a gateway's whole batch. A path across clients would tell a trader how many others were
bidding at that moment. So a lone bid keeps the released form of receipt, and its full cost. A client must ask for paths,
which keeps existing SDKs working.

## Tried and dropped

- 3 ms between batches, for the latency with 10,000 connections: p99 42 ms against 33 and 40 with 4 ms, on noisier hosts.
- Growing a handler's stack once, at its start: stack copying fell from 3 to 5% of the CPU to 1 to 3%, within the noise.
- A wrong guess: that the throttle on idle time capped the rate near 73,000 bids/s. An execution trace showed that the leader's
  applying goroutine waited for work only 9% of the time, and a profile that `pwrite` was 41% of its CPU.

## Result

Separate machines: five 8-core gateways, 4 keypers, 8 load generators, fresh encapsulations, every bid opened and checked.

| Load | CPU | Acknowledgement p50, p99 | Target |
|---|---|---|---|
| 5,000 bids/s, 25 s | 1,470 µs | 22, 46 ms | 750 µs: missed |
| The same on 10,000 connections, three runs | 1,690 to 1,940 µs | 18 to 22, 33 to 42 ms | 30 ms: missed |
| 20,000 bids/s, 25 s | 370 µs | 23, 43 ms | 200 µs: missed |
| 75,000 bids/s, 25 s | 200 µs | 45, 110 ms | 100 ms: missed |
| 75,000 bids/s, 180 s | | 38, 106 ms | 100 ms: missed |
| 65,000 bids/s, 90 s | | 25, 71 ms | |
| 100,000 bids/s, 25 s, without openers | | 41, 112 ms | 100 ms: missed |

The last four rows had expiry running, no refusal, no unknown outcome and under 0.03% too late. None ran for the target's ten
minutes. They and the first row had 3 ms between batches. The last two ran while fewer other machines were busy.

At 75,000 bids/s the checks take 59 µs and applying takes 41 µs at all five together. At the lower rates most of the rest is
per request and per message: system calls, thread wake-ups and HTTP/2's goroutines. With one client on one machine the same
loads took 715 and 269 µs. These machines are 2 to 3 ms apart, and an acknowledgement needs four round trips.

Not tried: Ed25519 in vector lanes, an HTTP server without a goroutine per frame, and 100,000 bids/s with openers.

## One bid per request

5,000 bids/s on 10,000 connections without TLS, with 64 keypers on 32 virtual cores, of which about 21 were busy. The five gateways used about 1,600 µs per bid,
with their pairings and the fixed cost of a round. The same load from one SDK client took 1,170. So the goals of 250 and 90 µs are far away on such a machine.

| Share of the gateways' CPU | One bid per request | One SDK client |
|---|---|---|
| HTTP handlers, with the receipts' signatures | 17% | 6% |
| HTTP/2's own goroutines | 11% | Below 2% each |
| Go's scheduler | 12% | 11% |
| Writes and reads of the mesh | 15% | 18% |
| Pairings | 11% | 17% |
| Checks of signatures and points | 7% | 11% |
| Allocation, within the rows above | 5% | 5% |

The arithmetic is a small part: most of the time goes to system calls and wake-ups, per request and per batch. One build switched between the options every 2 s, three times each:

| | CPU of a gateway, ms per second | Of a registry node | Kept |
|---|---|---|---|
| Unchanged | 1,479, 1,537, 1,621 | 397, 285, 336 | |
| `/proc/stat` is read every 500 ms instead of 50 while the cores have idle time | 1,726, 1,529, 1,522 | 351, 325, 319 | No |
| Handlers and batches grow their stacks once, at their start | 1,425, 1,366, 1,477 | 329, 287, 336 | No |
| 8 ms between batches instead of 4 | 1,529, 1,304, 1,503 | 283, 247, 267 | No |

The second row gained nothing. The third looks like a gain, but all stack growth is 2% of the profile, and with other options it gave 1,318, 1,493 and 1,612.
The fourth saves the registry a fifth, and by arithmetic adds 2 ms to each receipt, whose goal is missed already.

Each request also listed all responsive keypers, to refuse bids below their minimum. That was 2% of the profile; the count now stops at the 22nd. Its gain was not timed.

## Reusing an encapsulation

`Seal` reuses a trader's encapsulation within a round. The trader and round are public in each bid, each has its own nonce,
and the round key opens refused and unsent bids anyway. A gateway can see that two bids came from one process, which their
connection shows too. The Go SDK drops its cached keys every 10 s.
