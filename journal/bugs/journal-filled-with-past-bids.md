# A journal filled with the bids of past rounds

Found by a model-run tester. With one line in 100 for a round 50 minutes ahead, the stream failed after 163 s: "the bids of open rounds exceed 1024 MiB", when those took 373 MiB. A restart did not help.

A file is removed only after its highest round, so one distant bid kept 2 MiB, and the limit counted the files, with their padding.

The limit now counts the open records, at each compaction. Once the files take twice as much plus 32 MiB, the compaction copies the open records into new files and removes the old ones.
More streams by distance were the other option, but would not have removed the padding of bids that are committed alone.

It costs at most one more write of each byte, amortized. During a copy a bid may wait for one commit of 1 MiB, and the disk holds up to three times the open records.

Test: `session.TestDistantBidsKeepNoPastOnesOnTheDisk`, which failed before.
