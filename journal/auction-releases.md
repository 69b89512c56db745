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
| **All live, divided from the 65th, as rounds are** | 419 ms, 95,000 | 252 ms, 121,000 | 180 ms, 94,000 |
| As a backlog: no share without a request | 266 ms, 12,600 | 263 ms, 12,600 | 263 ms, 12,600 |

All are far below 3 s. With one core, the combiners of the first are late, and every keyper then sends to every other. The third is the cheapest,
but there a keyper sends its share only once another node has judged the lock unfinished, and rule K3 asks for no condition besides the trigger. The second needs no code of its own.

## Not done

A removed keyper hands over its late attestations of rounds at the public listener. It does not for locks. Its committee retires only once
a threshold of its attestations is archived, so each proof is complete, but it may list fewer later signers.
