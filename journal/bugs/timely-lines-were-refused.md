# A stream refused timely lines because of other lines

Found by a model-run tester, in five forms.

| Showed as | Cause | Fix |
|---|---|---|
| In an outage, 19 lines were `not_sent` with "timeout after 5s" within 2 s | `Submit` waited for the query of `+N`, and gave its failure to all lines behind it | One goroutine places the bids in order, each under its own timeout, which starts on arrival |
| After `cutoff set 2s`, 79 of 140 lines for `next` were too late | The margin was cached for 5 s | A `too_late` drops an observation that is older than its bid. One line of 140 is late |
| Lines for an unscheduled round made 366 of 1,150 `next` lines late | Every record waited for the sealing of all earlier lines | It waits only for its own round, and for lines whose round a repetition could select anew. None is late |
| No answer while the journal's disk was frozen | The wait for the sync had no context | The answer is `unknown` 3 s after the timeout. The call goes on, so nothing is sent before it is durable |
| "permission denied" below a directory of mode 0711 | The parent was always synced | `outputfile.CreateDirectory` |

Dropping the observation at every `too_late` was rejected: in an overload, each line would have waited for a query of its own.
The TypeScript SDK has neither of the first two: it caches no margin, and each caller of a shared query has its own timeout.

Tests: in `session.TestSession`, `GivesEachBidItsOwnTimeout`, `FollowsARaisedCutoffMargin`, `LetsASlowSealDelayOnlyItsOwnRound` and `AnswersWhileItsJournalStalls`.
