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

Such a journal has stored no bid at its new path, or since the upgrade, so it had told the gateways nothing. Its lookup now names the highest round of its bids, and the gateways write
the missing key with the number 1, by command 83. `TestSession/NoticesADeletionAfterOnlyRepeatedBids` was its expected failure.

**The first fix was undone.** 5c27b4b2 used a new form of command 81. The wrong guess was that this is compatible because a gateway of e475ff4a, which also has format 6, applies that form as a no-op.
That gateway then lacks the key for good, while its peers have it. A model-run tester ran one such gateway among three. Even after its upgrade, 2 and 3 of 6 deleted journals passed their check.

| Option | Result |
|---|---|
| Write the key with a command that e475ff4a applies alike | None exists: it writes these keys only for a newly stored bid |
| Propose the new form once every member reports support | Nothing then stops a member of the earlier build from returning, and replaying the command as a no-op |
| Write the key again when a gateway lacks it | The journal that could ask for that has been deleted |
| Data format 7 | Safe, but one release gets one format |
| A new kind of command in format 6 | Chosen. A build between two releases stops at it with "upgrade this gateway", and applies it after the upgrade, so no replica diverges. The fifth version never sees format 6 |

No fix exists for a journal that is moved or upgraded and then deleted without having been used. The gateways and the disk are then exactly as if the trader started a second journal at a new path, which is allowed.
`TestSession/NoticesADeletionRightAfterAMove` is its expected failure.

Tests: `session.TestSession/NoticesADeletionAtEveryPathOfItsJournal` and `NoticesTheDeletionOfAnEarlierReleasesJournal`, which failed before.
