# Repair serves only what it can verify

## Problem

Four known bugs had one cause: a salvage has no running hash to check against, and took what it found on trust.

- A file that was cut between two bids was served as the whole round, unmarked, by a gateway without an ID index.
- A second recovery [served the bid sets of a superseded generation](bugs/removed-nodes-in-a-recovery.md#rounds-of-a-superseded-generation).
- A recovery only logged a failed salvage, and then advised discarding a round that a removed gateway held.
- A proof [got other signers](bugs/proofs-after-a-recovery.md) without a mark.

Each had a fix of one to eleven lines. Instead, a model read every path that writes or serves repaired data, or drops an error, against one rule:
only a committed hash, an anchor or a complete index verifies, and a failed read is never absence.

## What the reading found

Each row has a test in `backfill/verification_test.go` that failed before the change.

| Fault | Now |
|---|---|
| After a recovery, a file and the ID index can both keep a superseded bid behind a round's real ones. A salvage added it to a served set | Such an index verifies only that a round is empty |
| A recovery's salvage trusted its own disk, also an archive from the generation before | Its own disk is a copy like any other |
| A peer counted as verified if it claimed a round from after the recovery. An expired round counts as claimed | Each gateway records what it has not verified |
| A gateway of the previous generation was ignored, also for the rounds that both share | Its archive counts up to the last common settlement |
| A fetched substitute matches the running hash through its mask, so a repair wrote it over intact records, the only copies | The repair refuses, and a salvage merges both |
| An earlier salvage's result was never compared with an anchor that came later | A repetition withdraws it |
| A recovery called bids lost whose reads failed, and ignored a round that it could not open | It fails, and names the error |
| An unreadable file in `history/bid-sets/` read as expired | Unavailable |

## Options

**Where superseded records may be.**

| Option | Verdict |
|---|---|
| Infer it from the inventory, as before | Damage and an unverified segment look the same there. Every refinement on paper had a narrower hole: two missed recoveries, or a return after the retention |
| Move archive files aside at a recovery, like the bids | Loses copies that the running hash could have verified, and the survivor may lack them |
| Distrust the ID index for every marked round | Also refuses the survivor's own index, which is exact |
| Record the segments in `history/divergence` before following the new history | Chosen. The gateway that serves the bytes applies it, so no message changes. It replaced `isOfGeneration` and the forced salvage |

**Writing an archive segment only after its hash has matched.** Fetching it twice, as a conflict in a round's file does, doubles a backfill's archive traffic.
A segment is about 5 MB, so it is held in memory instead. An interrupted fetch now starts that segment again. A round can have 2 GiB, so its holes are still filled as the records arrive:
nothing uses that file unverified.

**Evidence for an unanchored round.** The one-line fix demands an index that covers the round. After a crash the index lacks up to 2,048 rounds, and cannot be completed without the archive.
One flipped bit at a sole survivor would then cost a round that is intact. But such a settlement still holds the round's running hash or order hash, so the salvage searches the gap for those.

## Wrong guesses

- I expected the one-line fix to converge, because a gateway with an index repeats the salvage. But only files that a gateway claimed were read, and a gateway stops claiming a round once it has
  copied a substitute that calls it unknown. The index now verifies each bid's position, so any file can be the source.
- Not writing unverified records made two tests of a former leader's proofs fail on real processes. With `--ignore-unreachable`, a refused read counted as the end of that copy, and a survivor with unapplied entries
  refuses every read that reaches into them. Only the failed repair's leftovers had saved its applied records. It now serves those on request, and any other refusal fails the salvage.
- A process test for the marked proof never reached its precondition in four runs, and was dropped. That needs a proof that is split over two records.

## Cost

- An unanchored round whose settlement is wholly destroyed needs a gateway with a complete index. Otherwise an operator must discard it, even if its file is whole.
- A gateway that has been through a recovery with an earlier version has no divergence file. Its index then verifies no round with bids from before the upgrade.
- A recovery of a group with a salvaged segment needs `--ignore-unreachable` if a removed, unretired gateway is down.
- A peer of the previous version applies no divergence. Trusting it [served a superseded root](recorded-facts-check.md), so the salvaging gateway now limits that peer's unverified segments itself.
  Such a peer still runs its own salvages by its old rules, and the others copy the result.
