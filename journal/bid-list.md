# A trader's list of its bids

A trader could ask only for a bid whose ID it knew.

| Question | Choice | Why not the other |
|---|---|---|
| An index by trader? | No, a page scans its rounds | Every bid would pay for it at every gateway, and it would need a format, repair and expiry |
| What does the trader sign? | The start of each page | A token with an expiry depends on the client's clock, and a leaked one shows every page |
| Does a drop copy show open rounds? | No, only a single list does | A bid can join any open round, so the cursor would need an index for each |
| A round that has expired or is marked? | It is named, and the list goes on | An error would hide the later rounds |

A scan must not delay openings. So a page ends after 16 MiB or 1,024 receipts, and a gateway reads one page at a time and then pauses for as long: half a core at most.
The first page of a round also verifies that round's whole file. Followers all read the latest round, so a cache keeps 4 bytes of each bid's trader.
Anyone can make up an identity, so all that are not enrolled share one of the 256 queues that take turns.

With the devnet on the same four cores, `bid list` printed 900 receipts in 0.05 s, 40,000 in 1.0 s and 100,000 in 2.2 s. Those were all bids of their market.
The time grows with the market's bids and not only the trader's. That case has not been measured.

With three gateways on four cores, rounds of 5,100 bids opened in 18 to 35 ms without followers, and in 23 to 32 ms with 100 of them. Those were two alternating runs of five rounds each.
