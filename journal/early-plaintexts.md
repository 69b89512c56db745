# Plaintexts ahead of the signature

## Problem

Across regions the round key exists after two one-way trips, and the signature on it after three. The client had opened an ordinary
round before the signature arrived, and then waited for it. The signature cannot change the bids, because a round has one valid key.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| A round without an anchor | Waits for its release | Delivering it at once lets the fastest gateway make any round look unanchored, and so does a countersignature that is one retransmission late |
| When gateways send the root and the anchor | With the round key. The client verifies them beside the pairings | As soon as the anchor exists: one more message and one more wait per round, for no earlier result |
| The release | `EarlyRound.WaitRelease` | A second kind of element in the sequence, which every caller would have to tell apart |
| `OpenRounds` | The early call followed by `WaitRelease` | A flag through the opening. With one path, a scenario gets `plaintext_ms` and `open_ms` from one opening; two would double the pairings of openers |

If no gateway sends the release, `WaitRelease` asks the keypers. Gateways of the second version send no early evidence, so their rounds come with the release.

## Measured

Five keypers, five gateways and two openers as real processes on one machine, at 500 bids/s, with `slow_link` adding 40 ms to every
peer link. One run of 29 rounds had a `plaintext_ms` of 91 at the median and 109 at most. `open_ms` was 171 and 176.

## Lost packets

No mechanism was added for them. The round key comes from every gateway, and a part that a distant gateway is late with moves to the first idle worker.
One fault was found by reading: a worker's estimated delay decayed in every round that avoided it, so distant gateways regularly got parts that
then had to move. The measured round trip is now a lower bound of that estimate. Its gain was not measured by itself.

`BenchmarkRegions` has [mock workers](large-rounds.md): three near and three 80 ms away. A lost packet stalls its connection for 280 ms, and the key
comes at 86 ms. Each cell is the median and the maximum of 60 rounds in one run, on a busy machine. Congestion windows are not modelled.

| Bids | No loss | 1% loss |
|---|---|---|
| 4,000 | 114, 119 | 113, 121 |
| 14,000 | 152, 155 | 160, 169 |

## The client stalled, not the links

On separate machines in four regions with 0.1% loss and no opener, `peak`'s rounds of 14,000 bids took up to 232 ms. We suspected lost packets. A trace of
every request showed all six workers, the client's own cores included, falling silent together for 10 to 35 ms. An execution trace on one machine found a cause: six
Ps computed pairings, the other two were busy too, and the runtime then polls the network only every 10 ms. The scheduler took that for slow workers and moved their parts.

`client.ReserveCores` adds Ps, as the gateways do, and lets the pool use every core. The CLI and `tuvalo-bench` call it. A library must not change `GOMAXPROCS` by itself.

| One run of 320 rounds each, on different machines | Before | After |
|---|---|---|
| Silences above 7 ms in a busy round, median sum | 50 ms | 8 ms |
| A busy round, median | 184 ms | 180 ms |
| Open p99 | 215 ms | 195 ms |

The stalls are gone, but the machines may explain the latencies. Three alternating runs on one overloaded machine showed no gain. The remainder is pairings:
a gateway there computed about 40,000 keys a second, at which such a round cannot end before about 170 ms.
