# The correction of a slow clock moved `next` far ahead

Found by a model-run tester, before a release.

**How it showed.** A trader's clock was stepped back by 600 s, and corrected a second later. `next` then gave receipts for a round ten minutes ahead, also after a restart, because a journal never selects an earlier round than before.

**Cause.** The client had measured an offset of 600 s, and added it to the corrected clock. It cannot tell a forward step from a suspension, so it assumes the later time. That is right for secrecy, but `FindNextRound` used the same estimate without asking again.

**Fix.** `FindNextRound` returns a round only if the wall clock and the monotonic clock still agree since the nodes' last report. Otherwise it repeats its query. The check follows the computation, so no step fits between them.

Letting a session forget a refused round would not have helped: a round ten minutes ahead is scheduled, and its bid is stored.

**Cost.** One query after a step.

**Test.** `client.TestNextRoundDoesNotFollowTheCorrectionOfASlowClock` failed before.
