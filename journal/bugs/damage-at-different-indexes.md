# A group waits for good if all its replicas are damaged at different indexes

**Known from** [the design of the repairs](../repairing-damage.md).

**How it shows.** Every replica has a table that its parity cannot repair, and their stored states are at different log indexes. None can load its state. They keep their files and wait.

**Cause.** A state is rebuilt from copies at one index. Copies at other indexes help only for the keys that no entry in between writes,
and those keys are known only for the commands of format 1, which has no parity.

**Not fixed.** It needs the written keys of every command of both state machines, and a wrong list would give a wrong state. That was not attempted.

**Test.** `replication.TestReplicasOfTheCurrentFormatThatStopAtDifferentIndexesCompleteEachOther` is an expected failure.
