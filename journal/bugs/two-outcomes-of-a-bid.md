# A gateway and a trader could choose a bid's price after the key was out

Found by a model's review of the opening path. It was documented as a limit, with `--recompute` as the remedy.

## How it showed

AES-GCM does not commit to its key, so a trader can craft a bid that decrypts under its true key and under one of its choice. The client asked the
gateways for bid keys and accepted any key that decrypted its bid. A colluding gateway could therefore pick the price once it had seen the
round key, also in an anchored round. With mock gateways that serve the second key, a default client returned the price 134 for a bid of 255.

## Fix

By default the client derives every key itself. Gateways are workers only with `Options.TrustGatewayKeys` or `--trust-gateway-keys`, as openers are only if they are listed.
Without the gateways the client is always a worker, since nobody else is left when the openers fail.

Two things had to change for the client to keep promise 8 alone:

- It uses `DeriveFinalKeys` from the start. With the fast path and a second check of the failed bids, a trader could have doubled its work by sealing wrongly.
- Only the oldest round of a stream has live priority. The pool serves the latest live round first, which would have put up to 15 rounds of a backlog before the first.

A key commitment was not built. A trader could commit to an unrelated key, and the worker would then choose between valid and invalid.

## Cost

All pairings are on the client's cores. By the kernels' measured costs, 100 µs per bid needs 2 cores with AVX-512, 3 with AVX2 and 10 without a kernel. The latency at `peak` was not measured
again. Its rounds of 14,000 bids take about 260 ms on 8 cores with AVX-512 (computed), where the p99 with five gateways was 77 ms. The points are now decoded after the trigger, which is about an eighth of that.

The scenarios use the new default, and their expectations are unchanged. `smoke` met them. With the whole network and its load on three cores of a busy machine, `opener-faults` kept every promise, but missed its
limit on the slowest round in 4 of 4 runs: 1.0 to 2.2 s, where 0.7 to 1.1 s were allowed. It met it in 2 of 2 runs with `--trust-gateway-keys`, and in one at a third of the load. The likely cause is that the
client's three threads of low priority get less of saturated cores than twelve did. It was not run on free cores, and neither was any scenario with 64 keypers.

## Tests

`client.TestGatewaysCannotChooseAnOutcomeByDefault` and `client.TestRecomputeFlagExposesAWronglySealedBid`.
