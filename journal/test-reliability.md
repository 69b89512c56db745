# Keeping the tests reliable on two cores and under load

A model that wrote none of the code ran the suites from fresh clones. Other work shared the 32 cores, with a load
average of 50 to 400, so the times below are not those of an idle machine.

## Packages with a release deadline run alone

Under `taskset` with two cores, `go test ./...` failed three tests. Two scenario tests saw rounds about 5 s late, and the
replacement test's bids ran past the end of the schedule. The first guess was the other load on those cores. But the
suite's own processes used 180% of a core in a 4 s sample: `go test` ran two packages of real processes at once.

| Two cores | `go test ./...` | Those packages first, one at a time |
|---|---|---|
| `deploy/operationstest` | 314 s, failed | 178 s and 166 s |
| `client` | 109 s | 46 s and 47 s |
| `cmd/tuvalo-bench` | 67 s, failed | 34 s and 35 s |

`make test-go` now does the latter, and no test's limit changed. `-p 1` for all packages was not tried, because it would
also serialize the compiler and the tests that mostly wait.

## Other failures

| Failure | Cause | Change |
|---|---|---|
| A devnet node exits with "address already in use" | A child forked during the port probe shares the probe's socket until its exec. A test of that race failed 20 of 20 runs | The probe shuts the socket down before closing it; 50 of 50 pass |
| A requested DKG is epoch 4, but epoch 3 is scheduled | The test took epoch 2 for the second DKG. After an aborted one it is the first | The tests wait for the second scheduled epoch |
| `make test-mutants` always fails | No replication mutation was marked as a sample | Two that seed 0 found in 5 of 5 runs are marked |
| `releases-are-held-back` does not compile | Its replacement text named a removed field. `TestMutationEditsApply` checks only the replaced text | Ported |
| No seed finds `nobody-posts-a-repair` by the `progress` check | Seeds 299, 519, 699 and 879 violate `deadline` first. They pass without the mutation | It names `deadline` |
