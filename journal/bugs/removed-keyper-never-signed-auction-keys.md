# Three paths of rounds lacked auctions, or took hours

**A removed keyper never signed an auction's key that it had missed.** A model-run tester found 3 attestations where the round of that time had 4. The handover at the public listener ran only for rounds.
It now runs for locks too. The gateway also sends the auction records that the keyper lacks, since the mesh refuses it. Those prove the locks, and let it erase its long-term shares.
Beside a leader of wire level 5 the keyper retires as before, and hands over later if it still runs. Test: `operationstest.TestRemovedKeyperSignsTheAuctionKeyThatItHasMissed`.

**A client could not pass an auction's key to cut-off gateways.** Keypers now serve a lock's release, and `SupplyReleases` takes it. The client cannot verify the release of an earlier lock that a gateway
also needs, so it passes that on for the gateway to verify. Test: `operationstest.TestClientSuppliesAnAuctionKeyToAGatewayThatIsCutOff`.

**A second committee change could wait for hours.** A new keyper's cursor passed the history before its membership at 1,024 rounds a second. It now skips 256 schedule entries in each step,
which computes to 9 s for a year of hourly keys. Test: `archive.TestCursorOfANewKeyperSkipsTheEpochsBeforeItsMembership`.

It was also on record that the Go SDK asks only the newest roster's keypers. That had been fixed without a test, which is now `operationstest.TestClientGetsAReleaseFromTheOldCommitteeWhileItsSuccessorsAndTheGatewaysAreDown`.
