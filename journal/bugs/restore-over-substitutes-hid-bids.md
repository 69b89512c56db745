# A query omitted bids after a restore over substitutes

Found by a model-run tester, before a release.

**How it showed.** A restart had shortened one file. It and the next were lost and written again, and an older backup then brought back only the first. `archive query` printed 28 of 32 bids with status 0.
With a stored summary over the two files, the refill was refused at every attempt instead, for "other traders".

**Cause.** Nothing recorded the bounds within a run of lost files, so the refill guessed equal lengths. And a query took files by their sequence, without asking whether their rounds join.

**Fix.** Each file describes itself and the 16 before it: first round, previous hash, marks and auction numbers. A substitute has exactly those, and names its original's hash, so any mix of the two verifies.
That replaces the guess, and the search of the summaries for an auction's file.

Files that are archived again after a setback still have other bounds. So each summary states the bounds of its parts, and a query fails unless the files that it has read and the parts that it has skipped cover its range exactly once.
That needs no further read. A writer that finds its earlier files discontinuous marks the whole summary as unknown, because a repair may replace any of them.

| Option | Verdict |
|---|---|
| A query opens every manifest of its range | One read for each of a month's 8,640 files, where the summaries need a few |
| A query opens the neighbors of each substitute | Misses a summary that was written over substitutes and is then read over the originals, and files that are no substitutes |
| Choose the bounds from a summary's bits | Several bounds fit, and the newest files have no summary |
| Record the bounds | Chosen |

A lost file was also refused while the later file with its summary was lost too. That comparison is now left out, because the later substitute computes its summary from this one.

**Cost.** About 2.5 kB in each file. `verify` lists every substitute, not only the last of a run. A run is refused, and its rounds held, if an earlier version wrote one of its files other than the first, or the file after a run of several.
Summaries of earlier versions state no bounds, so a query cannot check the parts that it skips by them.

**Tests,** which failed before: `archive.TestAnyMixOfOriginalsAndSubstitutesOfUnequalLengthIsComplete`, `TestQueryOfFilesFromTwoWritersFailsOrIsComplete` and `TestFileIsWrittenAgainAlthoughTheFileWithItsSummaryIsLost`.
