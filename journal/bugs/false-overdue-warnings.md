# A fast clock caused false warnings of overdue rounds

Noticed by a model that fixed the clients' timeouts. An opening timed its warning by the local clock, so `round open` called a round overdue before it was due.

The warning is now withheld while the latest status shows that the clock is fast and that the round is not due.
A client that has asked for no status, or only stale nodes, cannot know that, and still warns.

Test: `TestFastClockMakesNoRoundOverdue`.
