# What a trader or a regulator saves

## Problem

The archive of `round stream` held plaintexts only, so it proved nothing. `bid check` refused its own output, which also lacked
the rosters needed to verify it. Receipts came in three forms of JSON, and each verifier read one.

## The export

| Option | Result |
|---|---|
| One JSON document | Its decoder is serial, and `head`, `wc` and `diff` are useless on it. |
| Binary frames | 25% smaller, but any tool that touches line endings destroys it. |
| A header line, then one base64 bid per line (chosen) | 623 MB for a million small bids. Lines are split serially and decoded on all cores. |

The export has no plaintexts, because a verifier has to recompute them anyway. It has the gateway's signed bid set even when there is
an anchor, so that a changed order is also detected in an unanchored round. I had first left out the signed root as redundant; it is
what says that a round may be incomplete after a recovery.

`round audit` prints bids as it goes and the verdict last. Hashing the file first would keep a forged bid off the screen, but would
rule out reading from a pipe.

| `round audit`, fresh encapsulations, a different trader for every bid | |
|---|---|
| CPU per bid, one signature at a time (profile of the library) | 228 µs: 129 for opening, 78 for the signature |
| 1,000,000 bids through the CLI with `--json`, signatures in batches, 8 threads | 35 s, 210 s of CPU, 214 MiB |

Both were taken on a 32-core machine under other load (load averages 15 and 65 to 91), so the gain of the batches is not separated.
The pairing is the floor.

## Three forms of JSON

Three sets of structs would have had to follow every new field; a receipt gained one while this was written. One pass instead
converts any value to the Go form (keys to snake case, base64 to hexadecimal, numeric strings to numbers) before the strict decoder runs.

A saved check repeats its conclusions (`included`, `anchored`) beside the signed data. A person reads those first, so `verify` fails
if they differ from what it computes.

An inclusion proof holds the epoch record and all roster changes, so it needs only the network file. A receipt does not, because
there are thousands a second; after a roster change it needs `--rosters`.
