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

## A journal that only repeats old lines

Such a journal stored no bid at its new path, or since the upgrade, so it had told the gateways nothing, and its deletion still doubled every line.

The lookup now names the highest round of the journal's bids that have not failed. If the gateways lack the key for that round, they write it with the number 1. So it expires when a stored bid's key would, and an ordinary start writes nothing.
The write is a form of command 81 that has no effect at a gateway without this fix. Only an enrolled trader causes it, at most 20 times a second at each gateway.

No fix exists for a journal that is moved or upgraded and then deleted without having been used. The gateways and the disk are then exactly as if the trader started a second journal at a new path, which is allowed.

Tests: `bidlog.TestRecordedSessionIsWrittenOnceAndLowersNoNumber`; and `session.TestSession/NoticesADeletionAtEveryPathOfItsJournal`, `NoticesADeletionAfterOnlyRepeatedBids` and `NoticesTheDeletionOfAnEarlierReleasesJournal`, which failed before.
