# Refusals that are true at any gateway

## Problem

Promise 4 allows a refusal but not a wrong one. A trader that is told "not stored" may bid again, and then has two bids in
the round. Any gateway takes bids, and a follower's state can be arbitrarily old, so every check before the log can be wrong in
one direction: the replica lacks something.

## Options

| Option | Cost | Outcome |
|---|---|---|
| Decide everything when the entry is applied | Bids of unenrolled keys, which anyone can make, reach every gateway's disk | Rejected |
| A read barrier before every submission | One more round trip to the leader and its quorum for each acknowledgement | Rejected |
| Trust what the replica holds; catch up only before refusing for what it lacks; decide again when applying | Nothing on the path of a good bid | Chosen |

What a replica can lack, and what the gateway does first:

| Refusal | May lack | Before refusing |
|---|---|---|
| Not enrolled | The enrolment, or the bid itself from before a revocation | Read barrier |
| Rate limited | The bid itself, stored through another gateway | Read barrier |
| Unscheduled | The schedule entry | Ask the registry for its last entry |
| Too late | An earlier copy that is still on its way to the log | Wait until the close is applied, then test for a duplicate |

## Found while writing it

- After retention, a retry of a stored bid would have been "too late", which is false. It got its own reason, `EXPIRED`, and a lookup
  reports the expired round.
- The first version read the closed round from memory and the bids from the store, on the assumption that a replica's state only
  grows. It does not: after damage the replica starts again from an empty state within the same process, and a closed round
  would have opened as empty, with a signed root. Reads now take the watermarks from the same snapshot, and are refused
  until the replica has caught up.
- Taking a trader's token on arrival lets anyone who has seen one signed bid drain the budget by replaying it at a gateway that has not
  applied it yet. A refund is not exact with `rate.Limiter`. So a bid reserves a token while in flight, copies share the
  reservation, and the token is taken only when the log answers "stored as new".
- Replicating the buckets would make the limit exact over all gateways, but puts a clock into the state machine. The limit is per gateway.

## A used-up share of a round

It was reported as `RATE_LIMITED`, so a client retried until the cutoff without any chance. The trader could not cancel either, because a
cancellation is one more sealed bid, which no gateway can tell from an order.

| Option | Verdict |
|---|---|
| Report `ROUND_FULL` | Clients take that as final for every copy of the bid. The share is per gateway, so a hedged copy could still be stored |
| A fixed number of further bids | The flood that used up the share takes those too |
| A flag with which a trader spends its reserve | Needs a new option in the API, both SDKs and the CLI, and helps no existing client |
| **A reason of its own, and a reserve of small bids that refills** | Chosen. A cancellation passes at most a second after the flood has stopped |

The reserve ends after 12,000 bids, or a trader could fill a day-ahead round at one bid a second. On a devnet with one gateway, a trader
with the rate 200 stored 740 bids of 16 KiB, was refused, and had its next small bid stored.
