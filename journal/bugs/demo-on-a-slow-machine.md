# The demo failed if its bidding took three seconds

Found by a full CI run, in which each of the demo's bids took a second. `tuvalo demo` ended with `too late: round 25 is already due`.

**Cause.** It sends five bids in turn to a round that is three seconds away, and took the true refusal of a late one for a failure.

**Fix.** The auction starts again in a round twice as far away, up to one epoch. A larger fixed distance would have slowed every run, and still failed after a longer pause.

Test: `cli.TestScripts/demo` suspends the demo for 4 s when the bidding starts. It failed in the same way before the fix.
