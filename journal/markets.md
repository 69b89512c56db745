# Markets

## Problem

Every gateway stores every bid, so more gateways add no intake. One credential also read every instrument, and all auctions had one margin.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| How does a verifier learn the expected market? | A `network.Chain` selects one, and extending it keeps the selection. No existing function changes its signature | A parameter on every verifier breaks the documented API. A field in the file lets the exchange choose after the key |
| How does a gateway learn its market? | From the roster that lists it. Until then it runs only the follower, and is then set up again in the same process | A configuration key can be wrong, and gives no ID before the roster is known |
| How are groups kept apart? | Gateways of different markets are not peers | A check per message kind has to be remembered for each new kind |
| How does a margin of a minute get its anchor? | Gateways repeat the offer during the last second | A signing window of 61 s means 67 s of abstention after each restart of a registry node, for all markets. A durable record fails when an old disk returns |
| Where do a named market's proofs come from? | Its gateways fetch the attestations from the default market and add their own anchor | Fetching in the client needs code in both SDKs and the live page |

A name selects the newest market in the rosters that the verifier has, and those may come from the file. So the registry signs one set per
name and round, not per ID. With a margin of 60 s and 1,000 bids/s, all 144 rounds of one run were anchored.

## Sixteen markets on one machine

64 keypers and five gateways per market ran on 32 cores, with 5,000 bids/s divided by Zipf's law. Runs alternated and had 25 or 40 rounds, so a p99 is
nearly a maximum. Unrelated builds and tests shared the machine (load average 25 to 430), so only the CPU times are comparable.

| Variant | Keyper CPU, ms per round | Release p50, ms | Release p99, ms |
|---|---|---|---|
| One market | 15.2, 16.7, 16.0, 16.6 | 30, 50, 37, 69 | 68, 153, 111, 111 |
| 16 markets | 23.5, 24.5, 24.2, 27.0 | 96, 89, 204, 188 | 234, 190, 1,970, 757 |
| 16, combiners forward values in place of shares | 20.9, 22.2 | 76, 73 | 241, 172 |
| 16, a heartbeat to keypers every 2 s (kept) | 22.3, 22.0 | 145, 210 | 351, 872 |

The run with a p99 of 1,970 ms failed to submit 5,723 of 199,600 bids. In every run the count of opened bids equalled that of acknowledged ones.

The guess that shares dominate a keyper's cost was wrong: the cost is per message, and a gateway that gets no share gets a heartbeat. Forwarding was
only a prototype. It adds a trip between regions, and a round whose three combiners fail waits for a retransmission.

Release latency is not within 20% of one market's here. The 80 gateways take 7 to 13 cores, and all combine at the trigger on the cores that
the keypers need. Separate machines have to show the protocol's own cost. A registry node's CPU rose from 77 ms per round to between 126 and 229.

After an outage of the whole network, without bids and before the change of the heartbeat, a 43rd keyper was started:

| Markets | Backlog, rounds | Until every market had the due round, s | Keyper CPU in 20 s, ms |
|---|---|---|---|
| 1 | 782, 723, 562 | 0.73, 1.11, 1.04 | 961, 882, 867 |
| 16 | 897, 905 | 3.28, 2.83 | 1,377, 1,174 |

On an earlier commit, equal backlogs of about 575 rounds took 6.84 and 2.67 s with one market, and 12.36 and 3.38 s with 16.
