# Releasing the keys of auctions

An auction's key is a threshold signature like a round's, so the question was only how to run the release machine, its driver, the relay,
the round log and the proof archive twice without copying them. [The design page](../docs/design/auctions.md) has the rules.

## One type holds the differences

A lock's number stands in for the round. `releaseseries.Series` holds what differs: the schedule, six transport kinds, the messages that are
signed, and the first field of an attestation. The schedule of locks is derived from the final log: consecutive locks with one sharing form an entry,
and a lock is due once a trigger covers its opening round.

| Alternative | Why not |
|---|---|
| One machine, with locks at round numbers above all rounds | The machine signs in order and serves through one watermark. An auction would then wait for every round |
| A second archive kind at the gateways | The archive is keyed by round and needs no order. Under the key 2⁶¹ + lock number, the command, the repair, the salvage and the announcement to the witnesses are unchanged |
| A label on every release metric | The alerts and dashboards sum over them. The second instance exports two gauges of its own |

## What the machine assumed about rounds

| Assumption | For locks |
|---|---|
| A trigger advances by at most 4, and a message is at most 32 ahead of it | 256 for both. With 32, a node whose trigger is late would drop the shares of 68 of 100 locks |
| Roster versions never decrease along the schedule | During a handover, or with two live keys, they alternate. The scan of a backlog goes entry by entry |
| There is always a next round, so heartbeats never stop | 69 nodes would send 4,700 messages a second between auctions. A node now sends them only while it, or the receiver, lacks a lock. A lock is final ten seconds ahead, so liveness is current at its trigger |

Every task of the second instance starts with the first lock. A network without auctions has one more blocked goroutine for each, and three empty directories.

## 100 locks at one trigger

The machine's model on virtual time: 64 keypers and one gateway, 3 ms for a combination, about 0.6 ms between nodes. Each cell has the time to the gateway's last release,
and the shares that all nodes sent.

| Policy | 1 worker per node | 2 | 8 |
|---|---|---|---|
| All live, none divided | 343 ms, 270,000 | 310 ms, 57,000 | 145 ms, 52,000 |
| All live, divided from the 65th, as rounds are | 419 ms, 95,000 | 252 ms, 121,000 | 180 ms, 94,000 |
| As a backlog: no share without a request | 266 ms, 12,600 | 263 ms, 12,600 | 263 ms, 12,600 |
| **All live, and all divided if more than 4** | 264 ms, 38,000 | 254 ms, 38,000 | 254 ms, 38,000 |
| The same, 21 keypers silent from the trigger on | 996 ms | 903 ms | 886 ms |
| The same, 21 keypers lying | 461 ms | 364 ms | 328 ms |

The backlog is the cheapest, but there a keyper sends its share only once another node has judged the lock unfinished, and rule K3 asks for no condition besides the trigger.

The second policy landed first, because it needed no code and the model put all of them far below 3 s. That was a wrong guess: the model gives each node its own cores, and does not charge for a message.
Real processes showed what the work costs. `BenchmarkAuctions` in `internal/testing/backlogbench` ran 16 keypers, 5 registry nodes, 5 gateways and the client on four cores of a busy machine,
with 100 auctions of 10 bids. The versions alternated, and the CPU times are medians from half a second before the trigger.

| | Last plaintext | The round of that trigger | CPU of a keyper | Of a gateway | Of a registry node |
|---|---|---|---|---|---|
| Divided from the 65th | 2,850, 2,449 ms | 2,800, 2,365 ms | 300, 270 ms | 810, 720 ms | 350, 300 ms |
| All divided | 1,509, 1,657 ms | 730, 845 ms | 100, 120 ms | 480, 530 ms | 220, 290 ms |
| All divided, 64 keypers, one run | 10,889 ms | 6,912 ms | 480 ms | 1,850 ms | 710 ms |

The four cores are the limit in each row. The last needs 44 core-seconds, which would be 1.4 s on 32 cores; that was not measured. Its overload also left 16 auctions unanchored.
The registry's time is that of the 100 anchors. One auction of 20,000 bids with 7 keypers took 866 ms, and a round of as many 764 ms, in one run.
With 4 keypers, 200 concurrent calls created 9,900 auctions in 28 s, and listing 10,000 took 0.1 s.

## The SDK

A closing round goes through the round's code for sealing, submitting, inclusion, anchors and opening. `bidScope` is a client with an optional auction, and supplies the name for
each request and the identity for each signature.

| Alternative | Why not |
|---|---|
| `Options.Auction`, as for a market | It needs the least code, but 100 auctions would need 100 clients with their own connections |
| A public `*Client` for one auction | `GetRelease`, `OpenRounds` and `ListBids` would compile and mean nothing |

The opening starts at the lock, since only that fixes the closing rounds. So sealed bids have ten seconds to cross the link, where those of a round have thirty.

A closing round and a round share their number. A verifier that compared an auction's receipt with that round's export would convict the gateway of dropping a bid.
So a saved receipt or inclusion proof has `auction_identity`, which its signature covers in place of the market ID, and each identity's statements are compared only with each other.

## Added later

The handover of a removed keyper's attestations and a client's supply of a release first ran only for rounds. [They now run for locks too.](bugs/removed-keyper-never-signed-auction-keys.md)
