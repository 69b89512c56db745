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
