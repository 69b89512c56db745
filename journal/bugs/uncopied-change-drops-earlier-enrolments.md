# One uncopied change of the traders made a restore drop the earlier enrolments

Found by a model-run tester, on separate processes.

- **How it showed.** A gateway crashed during an enrolment, and the gateways were later restored from an earlier backup. In 2 of 3 runs, all 5 enrolments that were acknowledged before the crash were lost, although the intact registry had them. The recovery warned of lost enrolments.
- **Cause.** A change that is committed but not copied to the witnesses leaves a missing revision in their log, and nothing fills it later. `Grant.findLostEnrolments` ignored every entry before the last missing revision, because [that change may have been a revocation](recovery-lost-enrolments.md).
- **Fix.** Only a lost revocation hides the earlier enrolments. A revocation is acknowledged after its copy and after the record has its revision, so a lost one shows as a gap between the spans. Any other missing revision is an enrolment, or was never acknowledged.
- **Cost.** A revocation that was neither acknowledged nor copied by the leader's next full report, within a minute, is now lost for a trader who was enrolled after the backup. It always was for one who was enrolled before. The recovery still warns of the missing revision.
- **Test.** `witness.TestRecoveryRepeatsAnEnrolmentThatPrecedesAnUncopiedChange`, whose four cases failed before.

| Option | Verdict |
|---|---|
| The full report extends the span to the current revision, or fills the log | Leaves the bug for a minute after the crash, which is when a recovery is likeliest |
| Each enrolment fills the log's gaps before its acknowledgement | Leaves it if the uncopied change is the last |
| Use the record's revision of the last revocation | Chosen. It needs no new data, so it also works with existing copies |
