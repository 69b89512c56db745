# Commands reported a change as failed that had taken effect, and the reverse

Found by a model that followed up leads on the trader commands, and by a model's reading of the exit statuses.

## How it showed

- With two followers paused, `trader enroll` exited with 1, and the trader was enrolled once they resumed. So could `cutoff set`, `credential revoke`,
  roster approvals and the `admin` commands. All of them also exited with 1 if only their output failed.
- A list whose 10,001st identity was of small order enrolled the first 10,000, because only the gateway checked that, chunk by chunk.
- `trader revoke` without `--market` exited with 0 for a named market's trader, who went on bidding.
- A column `maxRate` was ignored, so its traders got the default rate. The pattern for rate-like columns needed a word boundary.
- `cutoff set` to the current value wrote no revision, so the delayed copy of an earlier, failed call could still apply after it.

## Fix

`callForChange` notes whether a request can have reached a node that did not refuse it. The error then wraps `ErrUnknownOutcome`, as it does after a first chunk, and the
exit status is 3. The `admin` commands follow the same rule, and a failure after a change has status 3 too. The SDK validates every identity before the first chunk.

`trader revoke` names the market. If there are several and none was selected, a trader that was not enrolled makes it fail. Revoking in every market instead would
have surprised an exchange whose traders are in several. Failing with `--market` too would have broken repeating the command, which is the remedy for status 3.

`credential rotate-root` with a keyper's key still exits with 0 while further approvals are missing, as `committee approve` does. It now says that the key is not replaced yet.

## Cost

Scripts see status 3 where they saw 1. A node that is reachable but has no leader gives an unknown outcome, although it may have proposed nothing.

## Tests

`cli.TestExitStatus1MeansThatNothingHasChanged`, `cli.TestParseTraderList`, `client.TestDelayedEnrolmentNeverUndoesALaterRevocation`, `client.TestDelayedCutoffChangeNeverUndoesALaterOne`.
