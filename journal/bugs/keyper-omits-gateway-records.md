# A restored registry could miss what the gateways had told the keypers

**Found by** a model that repeated `gateway.TestKeypersRememberACredentialOfAnIssuerWithAFastClock`. In about one run of 18, the credentials that were used last outlasted a restore of both groups.

**Cause.** A starting registry node asks each keyper for its own last copy, which is up to 2 s old, and for the gateways' records, which cover every confirmation. A keyper leaves those out for
the previous version. It took the wire level from its own connection to the node, and that is 0 until it has dialled back. So a node that asked early enough learnt only its own copy.
The same records hold the log position and the closed round, by which a restore of both groups is detected.

**Fix.** The keyper uses the wire level of the connection on which the call arrived. It costs nothing.

**The same mistake elsewhere,** found by reading: if a connection came up between reading its level and sending, a follower forwarded a write without its authorization,
and a gateway offered a bid set without its log position. Neither takes level 0 for an earlier version now. `replication.TestProposalKeepsItsAuthorizationIfTheLeaderConnectsMeanwhile`
failed before. The offer has no test of its own.

**Wrong guess.** The eviction from a full record was suspected first. Counting the entries in each keyper's answer showed that the gateways' records were absent altogether.

**Test.** `founding.TestKeyperReturnsTheGatewaysRecordsBeforeItHasDialledTheRegistryNode` failed before the fix.
