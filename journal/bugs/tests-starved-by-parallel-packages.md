# Tests failed because 32 packages ran at once

**Found by** a full CI run, and by a model that fixed the bid store.

**How it showed.** `TestFlippedBitsOnEveryReplica` failed once because a gateway shed one of 50 bids. In its log a DKG phase of four keypers took a second.
`TestGroupWithFullDisksRestartsAndRecoversByExpiry` failed likewise in 13 of 20 runs when five copies shared four cores.

**Cause.** `go test` runs as many packages as there are cores, and many of these start several devnets of a dozen processes. Commits then took up to 3.7 s
in the second test, and the refusals were correct. The search also found two real bugs, a window that never grew for large bids and an exit at a start on a full disk.
Fixing them did not end the failures.

**Fix.** `make test` runs six packages at once on 32 cores, and two on 2 cores as before. No test changed. Other load on the machine can still fail these tests.
