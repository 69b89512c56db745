# Clients called a stored bid refused

Found by two models that tested the Go and TypeScript clients. A trader who believes such an answer bids twice.

| How it showed | Cause | Fix |
|---|---|---|
| In an `errgroup`, the error of a stored bid matched `*RefusalError` | The context's cause was another bid's refusal, and `Submit` wrapped it | A cause that is itself an outcome is flattened to text |
| TypeScript threw `RefusalError` while a hedged copy was being stored | After a roster change the response was processed twice, so one refusal counted for two copies | Refusals are processed once, outside the repeated verification |
| `bid submit` and `bid stream` exited with 1 on a full output disk, and printed no bid ID | The write error was a plain failure, and the stream dropped the results under way | Exit status 3. The stream waits for its bids and lists the unwritten ones on standard error |
| With a closed pipe as the output, both died of SIGPIPE and named no bid. A later model found that | Go ends a process at a write to a broken standard output, unless it has subscribed to the signal | Every command subscribes. One that only reads now exits with 1 and names the broken pipe |
| The suggested `bid lookup` said "not stored" for a bid of a named market | It lacked `--market` | The suggestion has the flag, and a negative answer names its market |

The search for the same mistake found that `bid lookup` exited with 1, as for "not stored", when no gateway answered. That is now 3.

Tests: `TestOutcomeOfAnotherBidDoesNotMatch`, `TestStoredBidNeverHasExitStatus1`, and "a refusal counts once" in `failures.test.js`.

## Resubmissions

A model that tested the later client fixes resubmitted a stored bid while no gateway was reachable, and the SDKs reported it as not sent. They considered only the copies of the current call.
An overloaded gateway does not look for the stored bid either, and its refusal was passed on.

A bid now counts as possibly stored if it was parsed, or once a call has ended with a receipt or an unknown outcome. For such a bid, a failure to send and
the limits `GATEWAY_LOAD` and `DISK_SPACE` are unknown outcomes. The cost is that a parsed bid which was never sent gets them too.

Tests: `TestStoredBidHasAnUnknownOutcomeIfItsResubmissionReachesNoGateway`, `TestOverloadedGatewayDoesNotRefuseAStoredBid` and `saved-bids.test.js`.

## A copy that is not committed yet, and named markets

A model that tested the clients found two more cases, both with exit status 1 for a bid that was stored.

- With slow disks, `bid send` timed out, and its repetition was refused by the trader's rate while the first copy waited in the log. A gateway looks only at committed bids.
  For a possibly stored bid, both SDKs now report a rate limit, a used-up share and a retiring market as an unknown outcome, as they did for the copies of one call.
  The cost is that the first `bid send` of a trader who is over its rate exits with 3. The message has the cause.
- While no node answered, `bid send` and `bid lookup` failed to look up a named market, before the code that gives exit status 3. Only an unknown market still gives 1.

Tests: `TestRefusalByALimitDoesNotDenyAnEarlierCopy`, `TestStoredBidNeverHasExitStatus1`, and "a refusal by a limit" in `saved-bids.test.js`.

## A copy that is delayed until the cause has passed

`not_enrolled` and `unscheduled` had stayed refusals, because no copy can be stored while they hold. But an earlier call's copy that was delayed until the trader was enrolled,
or the round was scheduled, was then stored. A gateway cannot refuse that copy, because it equals a resubmission, which must succeed.

For a possibly stored bid, both SDKs now report every refusal that is not final as an unknown outcome, by the same list that applies to the copies of one call.
A due round before the schedule stays refused. The search for the same mistake found that a pending call with the same bid did not count as an earlier one. Now it does.

The first attempt failed `TestBadBidsAreRefusedAndAffectNothing`, because Go took a new bid from `bid.Sealer` for a parsed one. Such a bid now records its submissions too.
After a hedge, that test repeats a copy from `MarkUnsent`, because the bid itself stays unknown. Tests that used such a bid in place of a parsed one now parse it.

The cost is that `bid send` of a trader who is not enrolled exits with 3, with the cause in its message. `bid submit` and `bid stream` still exit with 1.

Tests: `TestBidWhoseDelayedCopyIsStoredAfterEnrolmentWasNotCalledRefused`, `TestRefusalDoesNotDenyTheCopyOfAPendingCall`, `TestRefusalByALimitDoesNotDenyAnEarlierCopy`,
`TestOnlyANewBidOfAnUnenrolledTraderHasExitStatus1` and `saved-bids.test.js`.
