# A stopped market got no advice if its only data was from before two replacements

**Found by** a model that followed `status` through random restores and replacements.

**How it showed.** One gateway of three was restored from a backup. The other two had been replaced since, and their successors had lost their disks.
All gateways of the roster ran, but none showed `needs_recovery`. `admin recover --ignore-unreachable` worked.

**Cause.** The survey counts the voters of the newest membership that it can see. There, one was intact and two did not answer. The advice required a wiped voter.

**Fix.** `status` advises whenever a majority of the roster's voters runs without a leader and without a majority of those known voters. It names the nodes to start,
and the command for the case that they are gone. The rule needs no witness, so it covers the registry too.

**Cost.** A group that loses its majority in the middle of a replacement shows `needs_recovery` after 4 s, although the missing voters may yet return.

**Test.** `gateway.TestStatusNamesTheRecoveryFromADiskThatPredatesTwoReplacements`.
