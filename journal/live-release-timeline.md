# The timeline of a live release

## Problem

In one site a release took 29 ms at the median, although its five trips take 5.

## The trace

43 keypers on one Zen 5 virtual core each, five gateways on four, a round trip of 2 ms and no bids. The figures are from the median of about 20 rounds, in ms after the trigger time.

| | First node | Median node | Last node |
|---|---|---|---|
| A keyper has the trigger | 2.0 | 3.1 | 8.0 |
| It has queued its key share | 2.2 | 3.3 | 8.8 |
| A gateway has 43 key shares | 11.1 | 11.2 | 11.6 |
| It has verified the key | 14.5 | 15.6 | 17.6 |
| A keyper has verified the key | 13.7 | 17.9 | 24.1 |
| It has queued its signature share | 14.5 | 18.7 | 25.5 |
| A gateway has 43 signature shares | 30.2 | 30.6 | 31.7 |
| It has verified the release | 34.1 | 35.3 | 37.3 |

With exactly 43 running, both stages wait for the slowest machine, which 64 keypers avoid. Reading the share takes 0.2 ms, and no fsync is on the path.
The arithmetic on it takes 10.1 ms: 3.8 and 4.2 for the two combinations with their checks, 1.4 to verify and 0.7 to hash and sign. In a benchmark's loop it takes 6.6,
so the floor with the trips is about 12 ms, before the client's own check.

## Options

| Option | Result |
|---|---|
| The Miller loop of the public key and the message is computed ahead, and a gateway hashes the release while the keypers sign | Kept. It takes three Miller loops and a hash off the path, about 1 ms of arithmetic |
| A combination's sum on four goroutines (b7c928a) | Removed. The plaintexts came 0.3 to 0.8 ms sooner, which is within the spread, and on a busy machine it was 0.5 ms slower |
| Each gateway relays the key from another position in the committee | Not kept. The median keyper already has a copy 0.7 ms after the gateways, and a run with it showed no gain |

One idle machine with 32 virtual cores and AVX2, 64 keypers, no bids and a period of 100 ms. Medians of three alternating runs of 6 s, in ms:

| | Early call | Release |
|---|---|---|
| 66ef93b | 17.3, 13.9, 12.7 | 31.6, 27.5, 25.3 |
| With the prepared pairings | 13.4, 13.2, 12.6 | 24.8, 25.0, 26.2 |
| And four goroutines | 13.0, 12.4, 12.3 | 26.7, 24.3, 23.6 |

The host was contended in the first runs, so these ranges overlap and do not prove the first gain either. Neither change was measured on separate machines.
