# Consumers

Bids expired although nobody had read them, and a stream's cursor was a local file, so no other machine could take over.

## Holding back the expiry

The position is in the gateways' state, and the function that limits an expiry reads it. The planner and the state machine share that function, so a command that was planned before a registration has no effect.
A limit in the planner alone would have lost that race. A gateway with a full disk deletes due rounds by its own copy of the state, which has the same limit.

## The lease

| Option | Why not, or why |
|---|---|
| No lease: both streams print everything | Every reader needs the other's state to drop duplicates, and the gateways open each round twice |
| An expiry time in the command | The state machine would depend on a gateway's clock |
| **A revision that each renewal raises** | Chosen. The standby measures 5 s of silence on its own clock, and names the revision that it replaces |

The standby counts at most 1 s for each answer. Otherwise every outage of the gateways above 5 s would end in a takeover from a healthy holder.

## Saving the position

A commit after each round, awaited, would repeat at most one round. But with gateways in several regions it takes longer than a period of 100 ms, so the stream would fall behind for good, and an election would stall it.
The holder therefore sends the position in the background, and stops by itself 5 s after the last saved one. That bounds both the repeats and the time in which two streams print.

## What a stream does not do

It does not register its consumer. After `consumer remove`, a supervisor's restart would register it again at the latest round, and skip rounds without a word.
`archive run` can register, because its true position is in its store.

It does not return to standby after it has lost the lease. Its reader would see round 100 and then, an hour later, round 3,700.

## Delayed requests

Hedged calls arrive late and twice. An addition or removal names the number of removals so far, so neither can undo the other. A new consumer's revisions start above all of an earlier one with that name.
