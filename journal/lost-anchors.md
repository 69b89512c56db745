# An anchor that a client has seen

[Undecided rounds](undecided-rounds.md) have replaced the searches and marks of this page.

## Problem

In the [fault check with markets](fault-check-with-markets.md), an unmarked round lost its anchor in a recovery. The survivors held its close but not its anchor.
`TestRecoveryKeepsAnAnchorOrMarksItsRound` reproduces that with a margin of 3 s, which leaves 2 s between the two.

The registry already repeated its last 16 countersignatures on each new connection. That misses a survivor that lags by more. By the code, a gateway that had no trigger
yet also dropped them as too far ahead, in any network older than 256 rounds. No test ran that long.

A gateway serves an anchor from memory, before the commit, so the loss has more forms: a crash of every node while the gateways have no leader, and a salvage of the anchor's record.

## Options

Only the chosen ones were built.

| Option | Verdict |
|---|---|
| Serve only committed anchors | An opening would wait for an election or a slow link, or say "unanchored". A recovery loses committed entries too, and both SDKs assemble anchors from the registry |
| Mark the survivor's last closed rounds in every recovery | Marks intact auctions although the registry has their signatures |
| **Ask the registry, and mark a round only if its answers are undecided** | One search serves the leader's periodic check, the recovery and the salvage |
| Sync a countersignature before sending it | A slow or full registry disk would cost anchors |
| **Write the last 64 as they are sent** | Leaves the time of one write, in which the gateways and the registry must all lose power. An opening follows the signature by more than the rest of the margin |

A restarted registry node says that it does not know the rounds before its start, even those in its file, because the file may come from a backup.
So after a restart of the registry, a recovery also marks a round of the survivor's last 3 s that never had an anchor.

A crash of every node still loses an uncommitted anchor without a mark if one of its needed signers also loses that file, or if over 64 later anchors are uncommitted too.

A salvage does not know what the lost records were. Anchors are stored in order, so it suspects the unanchored rounds next to the intact anchors around a gap, as many as fit into it.
That can miss an anchor that was stored late, or the only one of its segment.
