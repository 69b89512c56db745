# No round got a proof while the gateways' leader reached too few keypers

**Found by** a model that tested key changes. With two of seven keypers down, it cut one more link of the gateways' leader.
Rounds opened, but `GetProofs` timed out at every gateway for as long as the cut lasted.

**Cause.** Only the leader collected attestations, and only from the keypers that were connected to it.

**Fix.** A follower that is current with the log and finds a proof missing 2 s after the release collects too, for one minute.
A hand-over was not built, because it fails if no single gateway reaches a threshold. A backlog adds 5 ms per round to the timeout,
so that followers do not repeat the work of a leader that is only busy.

**Cost.** During that minute an attestation can enter the log once per gateway; the first counts. While the cut lasts, the proofs of
about 3 s in each minute come that much later. Only the leader saves cursors, so the erasure of a replaced committee's shares still
waits until the leader reaches a threshold of that committee.

**Tests.** `archive.TestFollowerCompletesTheProofsOfALeaderBelowTheThreshold`, `archive.TestFollowerCollectsNothingWhileProofsArrive`
