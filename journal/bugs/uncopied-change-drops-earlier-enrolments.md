# One uncopied change of the traders makes a restore drop the earlier enrolments

Found by a model-run tester, on separate processes. Still open.

- **How it showed.** A gateway crashed during an enrolment, and the gateways were later restored from an earlier backup. In 2 of 3 runs, all 5 enrolments that were acknowledged before the crash were lost, although the intact registry had them. The recovery warned of lost enrolments.
- **Cause.** A change that is committed but not copied to the witnesses leaves a missing revision in their log, and nothing fills it later. `Grant.findLostEnrolments` ignores every entry before the last missing revision, because [that change may have been a revocation](recovery-lost-enrolments.md).
- **Proposed fix,** not tried. Ignore a missing revision that the spans of revocations cover. A span ends at the last revocation, so the full report must also extend it to the current revision. Or let the full report fill missing revisions from the gateways' state, which also saves the uncopied change.
- **Test.** `witness.TestRecoveryRepeatsAnEnrolmentThatPrecedesAnUncopiedChange` is an expected failure. It starts from the registry's entries, so a fix in the full report needs a test with gateways instead.
