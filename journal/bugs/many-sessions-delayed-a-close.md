# Many sessions made a round close late

Found by a model-run tester.

- **How it showed.** A round whose 200,000 bids had one session each lost its anchor. With 827,000, the next round did too.
- **Cause.** The close deleted each session's key by itself, at about 2.4 µs each, before the bid set could be offered.
- **Fix.** Beyond 1,024 keys, one range deletion. The resulting state is the same, so no format changes. The reserved bids' counts, a discard and an auction's expiry use the same function.
- **Options.** A range deletion in every close would leave one tombstone a round in the memtable, through which all its reads go. I did not measure that.
- **Test.** `bidlog.TestWorkOfACloseDoesNotGrowWithItsSessions` counted 10,000 deletions before. The tester's script kept its anchor in my one run before the fix, so it shows nothing about the fix.
