# Opening the backlog of a recovery

## Problem

In the [fault check with markets](fault-check-with-markets.md), rounds opened 3.4 s after the first leader of a rebuilt group, and promise 8 was reworded to allow that.
The logs of one such recovery, between regions 80 ms apart, and a trace of the client on one machine show where the time went:

| Step | Time |
|---|---|
| The other gateways set their files aside and become learners | 0.3 s |
| The snapshot, on a new connection | 0.7 s |
| Setting diverged rounds aside, and the inventories | 0.3 s |
| The bids of the unopened rounds | 0.9 s |
| Two promotions, after which the group accepted its first close | 0.2 s |
| The SDK asks every gateway for the bids of a lost anchor. One that was still joining held the call until its timeout | 1.0 s |

## Changes

A triggered round gains no bid in any generation, and the recovery has marked it if it may have had one. Losing its close is therefore harmless, and the survivor now commits it alone.
It does not close ahead of the trigger: a concurrent recovery could then admit bids to an unmarked round that has an anchor. So the rounds of that second or two have none.

One shared machine, five gateways and five registry nodes 80 ms apart, 1,500 bids/s, all five disks restored. Seconds from the first leader to the last of 8 or 9 due rounds,
in three simultaneous runs each. The scenario's client was patched to accept marked rounds.

| Code | Time |
|---|---|
| Before | 3.85, 3.89, 3.56 |
| The survivor closes triggered rounds alone | 1.50, 1.46, 1.56 |
| And a gateway that has not caught up refuses `GetInclusion` | 0.50, 0.46, 0.41 |

Promise 8 counts from the first leader again. Making the join itself faster was not tried: it grows with the open bids, so it could not keep a fixed bound.

My first guess for the last second was the SDK's 2 s between retries of a round far ahead of its turn. That applies only beyond 16 rounds.

## Found on the way

A gateway kept a followed round's bid set when its state was replaced. A request that waited for the key could then get the set of the previous generation
(`TestWatchDoesNotOutlastTheReplacementOfTheState`).

## Limits that stay

- **A recovery of the default market can change a proof.** A proof is the first 43 attestations, so nothing but the lost log knows its signers. Keeping them at the registry
  would add a round trip and a sync to every proof, and would still fail once a signer had lost its disk.
- **After a restart of a registry majority, a recovery marks every scheduled round.** Reservations on disk would make intake depend on the registry's disks. And once the keypers
  have restarted too, a restored registry passes for a restarted one, so a lost bid would go unmarked. One restarted node among the first answers used to have the same effect, with
  36,000 marked rounds in `TestRestartOfARegistryMinorityMarksNoFurtherRounds`. The recovery now waits for a majority that has not restarted.
