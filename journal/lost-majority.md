# A wiped group, and the way back from a lost majority

The keypers' memory of the closed round, and marks up to the end of the schedule, are superseded by [generations](generations.md).

## The problems

With every gateway wiped and `--bootstrap` in place, a settled round opened as "0 bids" under a new signature
(`TestWipedGatewaysDoNotStartAgain` fails so without the guard). A wiped registry reported ready until its schedule ran out. With two of
three gateways wiped, the third disk's bids were unreachable for good.

## Telling a new group from a wiped one

| Option | Verdict |
|---|---|
| A marker beside the node's keys | Keys are mounted read-only, and are restored from a backup that predates the marker |
| Refuse to found gateways once a round is released | Nodes may start in any order, and a devnet releases its first round about a second after its start |
| Ask the registry about the gateways | One operator may run, and lose, both groups |
| **A write-once record at the keypers, accepted by a threshold** | Two thresholds share a correct keyper, and 21 liars can neither block nor repeat a founding |

The cost is that no group forms before a threshold of keypers is up. No round exists before that anyway. An upgraded keyper has a
schedule but no record, and counts both groups as founded.

Restoring a whole group from backups is the same fault without an empty disk. The registry compares itself with the other nodes' copies
of the schedule after each start. For the gateways, keypers remember the last closed round. Both checks wait at most 2 s for keypers,
because the schedule must be extended, and rounds closed, while the keypers are down. So they narrow the hole and do not close it.

## Rebuilding

| Option | Verdict |
|---|---|
| Offline, on one data directory | It cannot see which survivor is newest, or whether a majority is in fact intact |
| Keep the group ID and force a membership change | A member that returns may have applied other entries at the same indexes, and Raft would not notice |
| **Online, as a new generation with one voter** | The others rejoin by the paths that wiped nodes already use |

The rebuild is one log record, so no crash leaves a working group that does not know of its loss. The one voter accepts no command until a
majority has joined.

## Incomplete rounds

A field alone would be ignored by existing clients and by `curl` scripts. So the root is signed under another domain, and a gateway refuses
the round unless a header asks for it. The code is `invalid_argument`: the first version's SDK reports `failed_precondition` as expiry, and retries
`data_loss` in silence.

The marked range ends with the schedule, up to 132 minutes ahead. Nothing shorter is true: the survivor cannot know what a majority
acknowledged without it. It starts after the last close known to be committed, not the last in the log, which may be a deposed leader's.

## Wrong guesses

- Old members yielded only to a status with a commit index. A leader sends that to known peers alone, so a member of the old generation
  never saw one.
- A returning gateway could not repair its archive. Its own records past the fork had valid checksums and ended at an offset where none of
  the group's starts, so every peer answered "no such record".
- We expected a round that no survivor holds only to fail when read. It stopped all bidding, because no ID index could become complete.
  Ignoring such rounds in the index would have left `round stream` waiting at them for ever. They now read as empty and incomplete, after an
  explicit flag. A segment counts as lost only after a failed repair, because an inventory may omit what its disk holds.
- Such a round still had its anchor, so the SDK rejected every gateway's answer. An incomplete round that differs from its anchor is now unanchored.

## A check with the first version's binaries

A devnet of a70d850 (4 keypers, 3 registry nodes, 3 gateways) lost two gateways and all registry nodes, and restarted with the new binary.
In that one run, each recovery took 0.3 s. Both bids opened, the pending one as incomplete. The first version's CLI opened the settled round, and
`round open`, `round stream` and `bid inclusion` of the marked one failed within 0.6 s with the reason.
