# The bids of auctions

An [auction](auctions-design.md) has one bid set for each closing round. Each needs all that a round's set has: a quota, session order, a segment, backfill, repair,
quarantine, a tree, an anchor or denials, a reservation and a mark. That is more than 15,000 lines, all keyed by `network.Round` and `roundset.Set`.

## Naming a set

| Option | Result |
|---|---|
| The plan: a pair of auction number and round in `segment.ID`, the state keys and the anchor messages, and a second `roundset.Set` for reservations | New forms of the inventory, the chunk request, six anchor messages, the anchor store's records, the reservation registers and the recovery command, each beside the released one |
| A second `segment.Store` and a second machine | The store assumes that segments settle and expire in order, so it would still have to change, and every background task would run twice |
| **One number: 2⁴⁰ + closing round × 2²⁰ + auction number** | No new peer message and no new file format. Two new log commands, for expiry |

The last round of any genesis is below 2⁴⁰, and a network has at most 1,000,000 auctions, so keys end below 2⁶¹ and fit a `roundset.Set`.
The closing round comes first, because nearly every rule is about time: "all sets that close by round r" is then one range.

The price is that the compiler cannot tell a key from a round. The rule is that a key never leaves the nodes: `api` and the anchor digests convert it.
To existing code an auction's set looked like a round that is never closed, settled or expired, which is the safe mistake. The comparisons with the closed round had to change, and these:

- The backfill stepped down from the highest missing round, 1,024 at a time. That would have been up to 2⁵⁰ steps.
- Reading the stored marks and decoding reservations took quadratic time in the number of ranges. Rounds have a few; 10,000 auctions have 10,000.
- A registry node stored any copy of a countersignature for a recent round. A liar could have sent a million keys for each, so the set must now be in the node's log.

## What differs from a round

| Part | Choice | Reason |
|---|---|---|
| File | One for each set | A pack expires whole, and a tender would keep it for 90 days. A sync costs one fsync for each set that has had a bid since the last |
| Extent | In the state until expiry | Settlements are in order. So a new gateway fetches every retained set of an auction before it votes |
| Bid IDs | In the state database | The ID index drops runs by the watermark. Bids of rounds also do not wait for a missing set |
| Anchor, denials, expired root | In the state database, about 500 bytes | The planned second kind of archive was indexed by lock, which a pending or cancelled auction lacks |
| Expiry | With the round that was last closed when the leader held the key or saw the cancellation | That reuses the rounds' clock. Counting from the opening round would let a late lock expire bids that nobody could open |
| Denials | Made when a gateway or a client asks | A node then needs no index of closing rounds, and a late record needs no special case. The first answer about an unanchored set can be "undecided" |
| The registry's records | Kept for good | The registry does not know `bid_retention`, and they are smaller than the auction's records in the log, which also stay |

## Storing a bid

`go test ./internal/gateway/bidlog -run xx -bench StoreRound -benchtime 2x -round-bids 512000`, with and without `-auctions`.
One gateway on 4 cores of a busy AMD EPYC; one run each unless two figures are given. The checks of signature and point are not included.

| Bids | CPU per bid | Bids per second |
|---|---|---|
| Rounds | 13.9, 13.6 µs | 103,000, 107,000 |
| Auctions, keys ordered by trader | 39.9 µs | 44,000 |
| **Auctions, keys ordered by ID** | 26.4 µs | 56,000 |
| The same with random IDs | 39.1 µs | 43,000 |
| Rounds with random IDs | 13.3 µs | 108,000 |

Two reads of the database for each bid, one before the proposal and one when it is applied, are a third of the time. A tender gathers its bids over days, so that stays.

## At the limits

One keyper, three registry nodes, three gateways and the clients in one process on 4 cores, at a load average of 60 to 100. The period was 1 s, with the default margin. One run each, with a test that is not committed.

| Run | Result |
|---|---|
| 100 auctions with 20 bids each close and open at one round | All 100 sets and the round itself were anchored. The last summary came 259 ms after the trigger time |
| One auction with 500,000 bids, which shared an encapsulation | Stored in 12 s, and anchored. Its summary came 7 ms after the trigger time; the bids were not decrypted |
| 10,000 pending auctions, each with its own closing round and one bid | Created in 80 s; the bids took 6 s. A round's receipt took a median of 5.1 ms before, and 5.0 to 5.4 ms after |
| A recovery of that market, with two wiped gateways | 9.4 s. All 10,000 lookups then found their bids |

## Admission

A bid's signature covers the auction's identity, so the gateway needs the auction before it can check anything. The request therefore waits for the auction log
before it joins the queue, and not beside the probe. That costs an auction's bid one more round trip to the registry, and no batch ever waits for the auction log.

Applying a bid whose ID is stored first returned "duplicate" directly. The proposer would then have signed its own time of receipt instead of the stored one.
It now returns "check again", as for a round.

## Marks

A recovery marks the sets that are reserved and close after the survivor's last close.

- Reservations are joined beyond 256 ranges, and are unknown after some failures. Marking such a range would mark auctions that do not exist yet, so the recovery intersects it with the auction log.
- That log can be unreadable while the keypers are down, and a recovery must not depend on them. After 2 s it marks the ranges, up to 90 days ahead.
- A restarted registry is told only the reservations of open sets. So the reservation of a closed round stands for every auction that has closed in it.
- While the keyper minimum is lifted, the record notes the highest reserved round. A set key there would have exceeded every round for good, so it notes the closing round.
- The design says that a mark never voids an anchored set. The gateways cannot drop the mark for that: a set can lose bids on day 10 and be anchored on day 45.
  They always sign the mark and never refuse the set. The rule is the reader's.
