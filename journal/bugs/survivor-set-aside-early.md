# A recovery set a survivor's files aside before it had new ones

**Found by** a model that followed up leads from reading the code.

**How it showed.** The source of a recovery lost its disk just after another survivor had moved its replica to `superseded-*`. The next recovery needed no flag, started
from nothing, and overwrote that survivor's bid files. A gateway that returned after two recoveries also overwrote the only copy of a marked round's bids.

**Cause.** No survey saw files that were set aside. A group that is rebuilt from nothing sends no snapshot, and only a snapshot moved diverged rounds away. That move
used the settled round of the latest recovery, although the disk had diverged at an earlier one.

**Fix.** The files are `superseded-pending` until the replica has received data. They become current again, with the rounds that were moved for the snapshot, if no running peer has a
newer generation, and at each start. A rebuild from nothing moves all of a disk's rounds aside. A disk that has missed several recoveries also moves every marked round.

**Cost.** A gateway that returns to its files verifies its whole history again. One that has missed several recoveries fetches the marked rounds again.

**The first fix left a case.** After a rebuild from nothing, and until its log is first compacted, a second recovery also needs no snapshot. A gateway that was ahead of that second source set nothing aside, as a test with real processes showed.
It now copies each unsettled round whose file is longer than the group's. At first it only logged a failure of that copy, and the next append then overwrote the extra bids.
Now it renames such a file, which needs no read, and takes the group's part from what is readable of it and from the peers.

**Tests.** `TestSurvivorKeepsItsReplicaIfTheSourceIsLostBeforeTheSnapshot`, `TestGatewayThatWasAheadKeepsItsExtraBidsAfterARebuildFromNothing`, and three in `bidstore/fork_test.go`.
Those three were written after the fix. Each fails if its part of the fix is taken out. `TestExtraBidsAreKeptIfTheirRoundCannotBeCopied` has the failed copy.
