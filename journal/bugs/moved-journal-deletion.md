# The deletion of a moved journal went unnoticed

Found by a model-run tester. A journal was created at one path, moved to another, used and deleted. Repeating its 20 lines there ended with status 0 and 40 stored bids.

Only the high bits of the session ID named a path, and those are fixed at the creation. An earlier release's random ID named none, and a symbolic link gave one directory two names.

A bid's position now carries up to two path IDs, for the current path with and without its links, where they differ from the session ID's bits. The log records the session's number under those too, and a new journal looks up both.

| Option | Result |
|---|---|
| A new session ID after a move | Loses the order in open rounds, and a backup with the old ID looks current |
| The old ID for open rounds, and a new one for the others | An auction has one round, so its path is never recorded |
| The lookup writes a key for the path | That key expires while a stream runs or a distant bid waits, unless it is renewed |
| Resolve the links, and use only the result | Misses a link that gets a new, empty target |
| Path IDs in each position | Chosen. They commit and expire with the bids |

Cost: command 81 of data format 6 has one more list. A moved, linked or older journal sends up to 10 more bytes with each bid, logs 12, and makes up to two more lookups when it is opened.

Still open: a journal that has only repeated old lines at its new path has told the gateways nothing. A key that the lookup writes would close that, at the price of one more command and a write for each opening.
I did not build it. `TestSession/NoticesADeletionAfterOnlyRepeatedBids` is its expected failure.

Tests: `session.TestSession/NoticesADeletionAtEveryPathOfItsJournal` and `NoticesTheDeletionOfAnEarlierReleasesJournal`, which failed before.
