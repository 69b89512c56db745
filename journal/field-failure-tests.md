# Do the tests for known failures fail?

The last table names a test for each failure seen in a similar system. A passing test shows nothing until the failure makes it
fail, so each row's bug was planted in the product code, one at a time with `go test -overlay`, and the named test was run.

Most were noticed at once. These were not:

| Planted bug | Why the named test passed | Now |
|---|---|---|
| A share that precedes its trigger is dropped | The node also kept an early combined value from a peer, and used that | A new test delivers only shares |
| `tuvalo_spare_keypers` exports the live count | Tests read the status, and only checked that the metric exists | A new test reads the metric at 1, 0 and −1 |
| A dealing's polynomial has too low a degree | The threshold test makes its own polynomial | A new test interpolates the shares of a real DKG |
| A commitment of two zero coordinates is accepted | The cases used the identity's flagged encoding, which another check refuses. Only `curve`'s own test noticed | A new case |
| An absent keyper derives no share | Every keyper endorses in the interleaving test | Another test noticed, and is now named |
| The reference decoder accepts the identity as U | The admission test ran on the AVX-512 path | `pairing`'s test noticed, and is now named |
| A reloaded replica loses its newest roster | The named test changes no roster | Other tests of the same harness, which compares replicas after every command, noticed |

## Attacks

| Attack | What must hold | Test |
|---|---|---|
| A complaint is used as a decryption oracle | A dealing with a copied or related ephemeral key is refused, and so is a complaint about a valid share | `dkg.TestInvalidDealingsAreRefused`, `dkg.TestHonestDealerCannotBeExcluded` |
| A future share is requested through sync | Sync returns nothing of a round that is not due, and the store demands its trigger | `keyper.TestSyncReturnsNothingOfAFutureRound`, `keystore.TestFutureKeyShareNeedsItsTrigger`, `release.TestEarlySharesAreKeptAndNotAnswered` |
| A dealer cheats only absent keypers | They decrypt their shares from its coverage proof | `registry.TestCheatedAbsentKeypersGetTheirSharesAfterTheBadDealerDisappears`, the scenario `bad-dealers` |
| A dealer cheats a slow keyper | The complaints stay open for a connected keyper | `schedule.TestReviewOfAConnectedKeyperIsAwaitedUntilTheTimeout` |
| A bid is sealed to an abandoned epoch | That epoch is never scheduled, and the bid is refused | `schedule.TestAbandonedEpochIsNeverScheduled`, `admission.TestBidSealedToAnAbandonedEpochIsRefused` |
| An erasure races an extension | No vote counts before a successor fixes the epoch's last round | `schedule.TestErasureRacingAnExtension`, `epochkeys.TestErasureVoteNeedsTheFinalLastRoundAndDurableReleases` |
| A rolled-back replica votes while the only other holder of an entry is paused | It does not vote | `replication.TestRolledBackReplicaDoesNotVoteWhileOtherHoldersArePaused` |
| Liars advertise rounds and deliver none | The one honest holder is found within the release deadline | `release.TestOneHolderIsFoundAmongLiarsWithinTheDeadline` |

## Failures seen in similar systems

| Failure | What must hold | Test |
|---|---|---|
| Sync looped without bound or back-off | Request counts stay flat at the head and below the threshold | `release.TestHealthyNetworkSendsNoRequestAndChecksNoShare`, `release.TestOutageAcrossKeyChangesIsReleasedInOrder`, `rangesync.TestFailingPeerIsBackedOffAndNeverExcluded` |
| Abandoned streams leaked goroutines and blocked the fan-out | Stalled and abandoned streams block and leak nothing | `keyper.TestStalledAndAbandonedStreamsBlockAndLeakNothing` |
| A peer filled the share cache, and the fix stopped the chain | A flood of future shares is bounded, and a run of ten cache lengths works | `release.TestFloodAndReplayCostNoCurveOperation`, `release.TestRunOfTenCacheLengthsUnderAFloodOfFutureShares` |
| Shares from a slightly faster peer were dropped | A share that precedes its trigger is kept, and not answered | `release.TestEarlySharesAloneGiveTheKey`, `release.TestEarlySharesAreKeptAndNotAnswered` |
| A truncated sleep made rounds late | Lateness does not depend on the sub-second start offset | `trigger.TestCorrectNodeTicksExactlyOnTimeFromAnyStartOffset` |
| Members of a new group held no share | A crash or disk error at every DKG step ends with a usable epoch | `registry.TestDiskFailureAtEveryWriteOfAKeyperEndsWithAUsableEpoch` |
| A cut-off or restarted node missed DKG messages | Down in any phase, or throughout, it derives a working share | `dkg.TestAnyInterleavingEndsWithWorkingShares`, `dkg.TestAbsentKeypersDeriveWorkingShares`, `registry.TestAbsentAndWipedKeypersDeriveTheirShares` |
| An aborted DKG blocked retries | A retry needs no operator | `schedule.TestLateDKGExtendsTheEpochAndRetriesWithGrowingTimeouts` |
| Spare nodes decayed unnoticed | Spare keypers are a metric, also below the threshold | `keyper.TestSpareKeyperMetricFallsBelowZero`, `release.TestOutageAcrossKeyChangesIsReleasedInOrder` |
| A key file was overwritten | Key generation never overwrites | `keystore.TestGenerateNeverOverwrites` |
| Operator calls were reachable on the peer port | Peers and clients reach no admin route | `node.TestEveryRouteOnEveryListener`, `registry.TestKeyperCannotPostTheLeadersCommands` |
| Two stores disagreed after a crash, and history restarted | A crash at any write, or a wipe, neither changes history nor blocks a start | `roundlog.TestFaultAtEveryWrite`, `keyper.TestOutageAndPowerLossAcrossKeyChanges`, `keyper.TestWipedKeyperBackfillsAndAttestsWithoutKeyShares`, `release.TestWipedCommitteeSignsAgainAfterAnErasure` |
| Status scanned the whole store | Starts and lookups do not depend on the length of history | `roundlog.TestOperationCounts`, `registry.TestFollowerBackfillsRepairsAndStartsWithoutReadingItsHistory`, `release.TestNewKeyperServesLiveRoundsDuringAYearOfBackfill` |
| Removed nodes kept sending shares | Their traffic is dropped before any curve operation | `release.TestFloodAndReplayCostNoCurveOperation`, `registry.TestMostlyNewCommitteeTakesOverAndTheOldOneIsDropped` |
| A wrong hash-to-curve tag retired a network | RFC 9380 vectors and an independent library agree with ours | `threshold.TestHashToCurveMatchesRFC9380`, `threshold.TestKyberVerifiesRoundKey` |
| The threshold was off by one | One share too few fails, and a commitment of the wrong length is refused | `threshold.TestOneShareBelowTheThresholdFails`, `dkg.TestOneShareOfADKGBelowTheThresholdFails`, `dkg.TestInvalidDealingsAreRefused` |
| Dealers chose the group key | A constant term that cancels the others is refused | `dkg.TestInvalidDealingsAreRefused` |
| Keypers signed different batches, so signatures split | With a different backlog on each keyper, every round gets its signature | `release.TestInterruptedRecoveryWithDifferentBacklogs` |
| Diverged replicas, or one bad proposal, froze the key | States agree across replay and snapshot, and a good proposal works after a bad one | `schedule.TestReplicasAgreeAcrossReplayAndSnapshot`, `schedule.TestGoodProposalWorksAfterBadOnes` |
| A finished DKG's key was never published | A crash between finishing and publishing is recovered | `schedule.TestLeaderCrashAtEveryStepStillSchedulesTheEpoch` |
| Shares were refused or keys lost around a key change | An outage across a key change opens both epochs, and a mostly new committee has no late round | `keyper.TestOutageAndPowerLossAcrossKeyChanges`, `release.TestMostlyNewCommitteeHasNoLateRound` |
| A stored share was presumed sent | After a crash between sync and send, the same bytes go out | `keyper.TestOutageAndPowerLossAcrossKeyChanges`, `keystore.TestSaveBatchKeepsFirstValue`, the check `one-share` of `simulation.TestSeeds` |
| Ciphertexts were malleable | A bid with any flipped bit is refused | `bid.TestAnyFlippedBitIsRefused` |
| A far-future time wrapped to round 1 | Extreme rounds and times give errors | `network.TestExtremeRoundsAndTimesDoNotWrap`, `admission.TestEachBadBidGetsItsReasonAndAffectsNoOther` |
| The identity point passed as a public key | It is refused as a key, share, commitment or ciphertext point | `threshold.TestIdentityIsRefusedAsKey`, `threshold.TestInvalidSharesAreFound`, `dkg.TestInvalidDealingsAreRefused`, `pairing.TestDecodePointsRefusesOnlyTheInvalidPoint`, `admission.TestEachBadBidGetsItsReasonAndAffectsNoOther` |
