# One lost block of format 1 costs all earlier rounds (open)

Known from the recovery guide, and reproduced by a test with the first version's program.

If no replica can supply a block of a state database that the first version wrote, no replica can run. The guide's cure starts from empty directories, so every earlier round is
empty and marked, although the bids of most are intact in the directories that were moved aside.

No fix was built, for lack of time. The repair can already list the keys of bids and attestations, and so name the rounds that a lost block touches. But a state without them is no state of any log index,
so it can only start a new generation, at one replica and on an operator's word, and a replica that cannot open its state has no path into a recovery.
A lost block of traders or bid counts cannot be listed at all.

`TestUpgradeWithoutACopyOfABlockKeepsTheOtherRounds` shows it as an expected failure, in `make test-upgrade`.
