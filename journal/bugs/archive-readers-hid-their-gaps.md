# The archive's readers gave incomplete answers with status 0

Two model-run testers found these.

| What showed | Cause | Now |
|---|---|---|
| A query of a round whose bid a recovery had lost found 0 bids, without a warning | Marks were counted only on bids that were found | Every marked round of the range is a gap |
| No command showed a marked auction | The manifest listed only marked rounds | It counts auctions too, and they are gaps |
| A query by time missed an auction that was resumed during an outage of the keypers | The command became final after the opening that it set, so the auction was archived 17 to 22 rounds later | An auction counts to its opening round, in whichever file it is |
| `--from 20270110` found 0 bids | It is a round, and nothing compared the range with the archive | Rounds outside the archive are a gap |
| A store that was set back with its head verified | Only `--through` looked at the end | A range without an end reaches to the reader's clock, less the time of two files |
| Anchored rounds were counted as unanchored | Undecided counted as unanchored, and the status was taken right after the opening | They have their own count, and the writer waits up to 15 s for a decision |

`query`, `verify` and `export` deliver their result and then fail, unless `--accept-incomplete` is given. The gaps are in the JSON and the CSV. In Go they are a `*GapError`.

## Finding the marks without reading every file

| Option | Verdict |
|---|---|
| Read every manifest of the range | 8,640 to 300,000 reads for a month, where a query needed five |
| A reserved tag in the summaries | The summaries of existing archives lack it, and a later level would mix both kinds |
| Let the list of auctions say through which round it is final, and wait | Needs a change of the gateways, and leaves existing archives wrong |
| **Each manifest names the previous irregular file** | Chosen. An archive without a mark costs no read. A file of an earlier version counts as irregular, so those are all read, 32 at a time |

The reader takes an auction's opening round from its evidence, so existing archives get right answers too. `verify` checks the links and the counts.

## What remains

- **An auction that the archiver calls pending for good, or that a gateway of a network with several markets never lists, is not missed.** `verify` now follows the cursors, so no auction can leave them without an entry,
  and in a network with one market no number can be skipped after the first file. A proof needs the hash chain of the whole auction log, and no call serves the records of other markets.
- A late auction reaches the store about 5 s after the keypers return, or with the next file. A query in that time does not know of it.
- A round that is decided after the 15 s stays undecided in the archive, as does a closing round. The network has its later status.
- Without an identity, `verify --files-only` cannot see a marked auction in an encrypted file of an earlier version.

Cost: reading an archive that has ended needs `--to` or `--through`. A query reads one manifest for each file of an earlier version from its `--from` on.

Tests, which failed before: `archive.TestEveryReaderReportsTheMarkedRoundsOfItsRange`, `archive.TestEveryReaderReportsARangeOutsideTheArchive`, `archive.TestReaderReportsAnArchiveThatIsBehindItsClock`,
`archive.TestAuctionsCountToTheirOpeningRoundAndShowTheirMarks`, `archive.TestVerifyCountsUndecidedRoundsSeparately` and `archive.TestVerifyFindsAnAuctionThatLeavesTheCursorUnarchived`, which also has the expected failure.
`archive.TestWaitForALateAnchorAlwaysReturnsAnExport` covers the wait for a decision.
