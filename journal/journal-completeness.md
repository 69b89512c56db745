# How a trader's journal knows that it is complete

A client ID makes one bid only while the journal has all of its records. [It did not notice a loss](bugs/journal-loss-made-second-bids.md).

## A part of the journal

| Option | Result |
|---|---|
| Put each file's final size into its successor, or number the commits | Misses the end of the newest file, and its deletion |
| Replace a manifest durably at each commit | Two more fsyncs before every bid |
| A durable manifest at each opening, close and removal, and one unsynced page after each commit | Chosen |

The page is written before the bid is sent, so a crash of the process keeps it. A power loss can leave it old or torn. It is then ignored, and a loss in those last commits is left to the gateways' check.

## The whole journal

| Option | Result |
|---|---|
| List the trader's bids since the journal's last one | Reads all bids of the market since then: hours after a night, in a busy one |
| Derive the bid ID from the client ID | IDs must ascend with time for the gateways' index, and could not be used again in a new journal |
| The gateways keep each session's highest stored number | Chosen. One lookup after each opening |

The numbers are in buckets of 65,536 rounds, so expiry is one range deletion. A session without a journal has an ID below 2^48, and gets no key.

A deleted directory has no session ID. So the high 32 bits of a new ID derive from the trader's key, the market or auction, and the absolute path, and the lookup says whether another such session has bids.
The low bits stay random, so that two machines with one path never share an order. A host name in the derivation would have missed a container that lost its volume.

The ID alone missed [a moved journal](bugs/moved-journal-deletion.md), so each bid now also names the journal's current path.

My first plan recorded nothing until the check had passed. A line that timed out before it would then have been repeated behind its successors. Such a line is now journaled, answered as unknown,
and the manifest keeps the number from before it, so that it cannot make an old backup look current.

## Costs and limits

- Data format 6 has one more command, and a state key for each journal and bucket. An earlier client refuses an upgraded journal as damaged.
- A new journal needs a new path, for `bid_retention` after the old one's last round.
- An earlier release's journal does not know its highest number, because a compaction dropped the bids without a client ID. So its first opening trusts it.
- Not noticed: a backup older than that, a loss after the bids have expired, and the deletion of a journal that has stored no new bid since a move or the upgrade.

`bid stream --journal` stored 60,000 lines at 15,876, 16,300 and 16,152 a second before, and at 15,701, 16,251 and 16,983 after, in alternating runs.
The client and a devnet with one gateway shared four cores of a busy machine.
