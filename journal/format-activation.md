# Upgrading a running network, and settings that act on a whole group

## Problem

A gateway of a70d850 stops on a command that it does not know, so one new command in the log would stop every gateway that is not
upgraded yet. Its mesh discards an unknown message, so a new node would wait for answers that never come. (The design assumed that an
unknown kind closes the connection. It does not, and `TestUnknownKindKeepsTheConnection` keeps it so.)

A second fault has the same root, that a replica knows nothing about the others' configuration. With `bid_retention` at 200 ms on one
gateway of three, an acknowledged bid was gone as soon as that gateway led. With `epochs_ahead` at 16 on one registry node, the
schedule reached round 198 where the others would have stopped before round 66.

## Wire level

The level is part of the TLS protocol name, so it is known as soon as a peer is connected and costs no message. A binary of a70d850
offers only level 1, which new nodes still accept. Every kind that a70d850 lacks has level 2 without being listed, so a new kind cannot
be forgotten. Carrying the level in the unused call ID of the first pong would have worked too, but the handshake already negotiates.

### Dropping levels 2 and 3

A network now upgrades node by node only from c8ecc101, of level 4. The branches for older peers were not only unused: an old registry node counted toward a
majority without storing anything, and a bid set without a log position skipped the witness's check.

Leaving the old protocol names out of the handshake was the first plan. Its error, `no application protocol`, is also that of another network, and comes before the peer is authenticated.
So a node still offers every level, completes the handshake and then refuses the peer by name, in its status and its log.

One removal was not harmless. The format tests had a stand-in registry node that answered like level 3, and their gateways then waited for a fence forever.
Two request flags, `include_copies` and `omit_repeated_epochs`, are still sent, because level 4 reads them.

## Activation

| Option | Verdict |
|---|---|
| An operator's command | One more step to forget, and nothing checks that all members are ready |
| A command of each state machine | Written twice, and the replication layer could not refuse an old peer |
| **A field of the Raft membership** | Committed, snapshotted and restored by code that exists. An old replica reads the entry as a change of nothing |

A replica marks its data directory before it stores the activation entry, not when it applies it. Otherwise it could be downgraded
between the two, and replay commands that it does not know.

## Settings

Each member's value travels in its status, and the leader commits it in the membership. Statuses alone were not enough: after a
restart of the others, nobody would know the value of a voter that is down.

- `bid_retention`: the longest, because a deletion cannot be undone. Nothing expires while a voter's value is unknown.
- `epochs_ahead`: the lowest, because an assignment cannot be withdrawn, and a short schedule is easily extended.

`TestOneLeadersSettingDoesNotActOnTheGroup` runs real processes, and fails for each setting when the leader uses its own value.
