# A restore of both groups went undetected if the keypers were silent or had restarted

**Found by** a model that tested recoveries. It paused the keypers for 4 s while the restored registry started. A round with five acknowledged bids was signed as empty.

**Cause.** A registry node asked the keypers for its copy during 2 s, took silence for an empty copy, and then overwrote it. The keypers held
the copy only in memory. It also counted only if 22 of them returned equal bytes, which a copy that changes every 2 s does not guarantee.

**Fix.** The node waits for a threshold of the serving or the newest committee, or for registry nodes in every majority that have done so, and sends
no copy before. Keypers store the copies in one file. Each value is the 22nd highest among the copies of one generation, so 21 liars raise nothing.

The first version asked only the newest committee. A model that tested it stopped two incoming keypers before their takeover: rounds were released, and no gateway started.

**Cost.** After a restart of the whole registry, gateways wait for 43 keypers. A network that has lost its keypers could then never be read again, so
`registry.start_without_keypers` ends the wait. Each keyper writes one small file at most once a second.

**What remains.** The copy is up to 2 s old and its write follows within a second, so younger backups of both groups pass. Closing that would put 43
keypers' disks before every receipt. If the keypers' disks are restored too, every disk is in a state in which the bid never arrived. The same model showed that this also holds if 43
keypers have been down since the backups. The only cure would be to refuse all bids during such an outage.

**Tests.** `recoverytest.TestRestoreOfBothGroupsIsDetectedByKeypersThatAnswerLate`, `witness.TestKeypersCopiesNeedNotBeEqualAndLiarsRaiseNothing`, and for the
cost `recoverytest.TestGatewayStartsWithoutKeypersAfterARollingRestartOfTheRegistry` and `TestOperatorCanStartTheGatewaysAfterTheKeypersAreLost`.
What remains is the expected failure `TestRestoreOfBothGroupsIsDetectedAfterAnOutageOfTheKeypers`.
