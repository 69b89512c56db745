# A fast clock caused false warnings of overdue rounds

Noticed by a model that fixed the clients' timeouts. An opening timed its warning by the local clock, so `round open` called a round overdue before it was due.

The first fix withheld the warning while the latest status showed a fast clock, but `round stream --from N` never asked for a status.
An opening now asks if its key is missing 1 s after the local trigger time, and warns only of a round that has been due for 2 s by the network's time.
If no node gives a current status, the local clock decides, and the first warning comes 2 s later than otherwise.

Tests: `TestFastClockMakesNoRoundOverdue` and `TestStreamWithAFastClockWarnsOnlyOfOverdueRounds`.
