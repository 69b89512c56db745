# Enrolments that arrive late

## Problem

The SDK hedges an enrolment. A test proxy that holds the first copy until after a revocation, and then delivers it, enrolled
the trader again (`TestDelayedEnrolmentNeverUndoesALaterRevocation` with the guard removed).

## Options

| Option | Outcome |
|---|---|
| No hedging | A retry after a timeout leaves the same copy behind |
| Remember change IDs | Misses a copy whose caller gave up before any copy was applied |
| Compare and set on one revision | Correct, but n concurrent callers need n² requests, and a repeated change cannot report what it did |
| The sender's clock | A wrong clock would block later changes |
| A revision per trader, and the results of the last 1,024 change IDs | Chosen |

The client starts with revision 0 and learns the current one from a conflict, so a new trader costs one request and a
known one two. Released clients send no guard, and their copies cannot be told from new requests.
