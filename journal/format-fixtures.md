# Format fixtures

A later version must open the files of this one. The difficulty is that the nodes repair themselves: a version that cannot
read a store fetches it from a peer, derives it from the board or replays it from the Raft log, and then answers correctly.
That passes a simple restart test, and fails in production when every node is upgraded.

| Option | Verdict |
|---|---|
| Golden bytes for each store | Misses directory names, key prefixes and derived keys, and the servers' use of them |
| Restart the whole recorded devnet | Recovery hides failures. It also needs the recorded ports, and would release every round since the recording |
| Run each server in process with a substituted clock and dialer, and take away each source of recovery in turn | Chosen. 4 s on two cores, 480 kB |

| Source of recovery | Removed by |
|---|---|
| A Raft peer | One voter in each group, started without `--bootstrap` |
| Replay of the short Raft log | Comparing the state's applied index before any task runs |
| Range sync and schedule fetches | A dialer that reaches nobody |
| The registry's schedule cache | Deleting it. The other roles test the cache |
| The DKG board | A stand-in registry node that only ticks, and a threshold of 3 of 3 |
| Computing key shares again | The counter must stay 0 for a round whose shares were stored |
| Shares sent again | Comparing the recovered share log entry by entry |

The generator stops the replicas cleanly once and later kills them, so that some commands are only in the state database and
others only in the log. It records answers as JSON, and a later version may add fields to them.

## Changed constants

31 constants were changed, one at a time: directory names, file suffixes, magic numbers, domains and key prefixes. The first
test noticed 26. The registry's `entry/` prefix was hidden by its schedule cache, and `proposal/` because the only proposal was
replayed from the log. Both are noticed now, which makes 28.

Three prefixes of the bid log were not noticed, because no recorded answer depends on them: `o` (when a round opened, for
retention), `k` (the attestation puller's checkpoint) and `q` (reserved bids beyond 400,000 in a round).

## The second archive

`voters.tar.gz` was written by the code of 18f1e5e, with only the generator added. It covers those three prefixes,
`registry-joined` and groups of three voters, one of them after a membership change. The test reads the three keys through
`bidlog.Log` with no task running, since a running gateway would write new ones. A real round of 400,000 bids would not fit in the
repository, so the generator sets that round's count in the stopped replicas; that version's code then wrote the `q` key itself.
Changing each of the three prefixes, or the file's name, now fails a test.

## The second set

`v2` was written at c9e94ee by the same two generators, and adds the change log and a partly received snapshot. The generator checks that the voters hold every key prefix.

A cursor is stored only between chunks of 4 MiB, and ciphertexts do not compress. So 320 of the full round's pretended bids get bodies of zeros. A kill at the right moment would be a race, so the wiped,
non-voting gateway runs inside the generator, behind a mesh that refuses every chunk after the first. Its cursor is among those bodies. A bid that is stored afterwards has a smaller key, and
reaches the receiver only through the voters' flushed change logs. The test opens that bid at the receiver, and fails if the change log's prefix is changed.

## Format 4

`v5` has the archives of `TestGenerate` and `TestGenerateFormat3`, written in data format 4. Two more tests read what that format adds to a recovered market:
the raised revision of the traders, and the revisions and term starts in the registry's record. No fixture has a full round, which takes 1.5 GiB.

`v5` was written 93 commits before c8ecc101, the last commit of format 4. `v6` has the archives of all four generators, written by c8ecc101 itself.
