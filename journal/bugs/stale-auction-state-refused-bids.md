# Clients refused an auction's bids from a stale state

Model-run testers found two forms in a running `bid stream --auction`. For up to 500 ms after an acknowledged resumption, lines were refused as halted.
With a cutoff margin or a send margin of 30 s, every line was `too_late` for 20 s although the auction had been postponed by an hour.

`Auction.FindClosingRound` refused from a version that was up to 500 ms old, and refreshed a scheduled one only within 10 s of the trigger time, whatever the margins.
The TypeScript SDK sealed to the caller's state however old it was.

A version that would make the bid fail is now never taken from the cache: if it is halted or past its cutoff, the call asks a gateway. `GetAuction` reports the cutoff margin for that.
The periodic refresh starts 10 s before the largest possible margin. The TypeScript SDK asks once the cutoff of the caller's state has passed.

Each such bid costs one query, and a session makes them in turn, so it refuses at most one line per round trip while its auction is halted or closed. Unchanged records are not verified again.
Leaving the refusal to the gateway was rejected: the old close may have passed during the halt, and the bid would be `too_late` after a resumption.
A bid that is sealed within its own latency of the old cutoff can still miss a postponement of the last 500 ms. A query would make the timely bids of that moment late.

Tests: `client.TestNoBidIsRefusedAsHaltedAfterTheResumption`, `TestSealingFollowsAPostponementAtOnceAfterTheKnownCutoff`, and `auctions.test.js`.
