# A late enrolment undid a revocation

A model that tested recoveries repeated a guarded `EnrollTraders` after a recovery, and the trader, whose revocation had been acknowledged, could bid
again. [The design of the guard](../trader-changes.md) had also left out requests without one.

**Cause.** A recovery repeated lost revocations without a revision, and the revision itself fell back to the survivor's, so no guard conflicted.
A request without a guard conflicted with nothing.

**Fix.** The recovery's first log append now raises the revision to 1,024 beyond the highest that the survivor or the registry knows, with a command
of format 4, and then repeats the lost revocations. The first version used empty changes instead, which needed no format but had to stop at 200,000.

An enrolment without a guard is refused if it names a revoked trader. Otherwise the gateway guards it with its own current revision.

At first the registry knew only the revisions of revocations, so a lost log with more than 1,024 later enrolments defeated this. Now the confirmation of
each change stores its revision in the registry's record before a client learns it. A guard beyond the log's own revision counts as 0.

**Cost.** An HTTP client, or an SDK of the first version, needs a guard to enrol a revoked trader again.

**Tests.** `gateway.TestLateEnrolmentUndoesNoRevocationAcrossARecovery`, `gateway.TestLateEnrolmentWithoutAGuardUndoesNoRevocation` and
`gateway.TestLateEnrolmentFromAMuchLongerLostLogUndoesNoLaterRevocation` failed before the fix.
