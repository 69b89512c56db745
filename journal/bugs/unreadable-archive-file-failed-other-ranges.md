# An unreadable archive file failed the queries of other rounds

Two model-run testers found it. A query of early rounds failed if a later file was missing, or had an auction and a rotated recipient; that was never released.
With the oldest 60% of the files deleted, `query`, `verify` and `export` of the newest rounds failed too.

| Cause | Fix |
|---|---|
| The search for a round ended at the first file that it could not read | It goes on to both sides, for up to 128 failures |
| A summary is in the last file that it covers, which may be outside the range | Without it, the query visits all its parts in the range |
| The search for late auctions reads later files, and every error was fatal | Such a file is the gap `unreadable_file`, and only if it may have an auction of the range |

**Which later file matters?** Ignoring all would hide a late auction's bids. Making each a gap would fail every old query after a rotation of the recipient.
The auction cursors are not encrypted. An auction with bids is pending in the range's last file, or is first listed within 5 s of its opening, so the cursors around the unreadable files show whether one has gone into them.

**What remains.** A cursor has no opening rounds, so an auction that was pending in the range and opened regularly in the unreadable file is a needless gap.
`verify` also needs the file before its range, and those that a summary in its range covers. A run of more than 128 unreadable files after the range can still fail the search.

## A late auction beyond the range of `verify`

`verify --to` reported a missing auction if a late one, whose lock lies between two of the range, was in a later file. `--from` did so if its first file had a late one. It was found by reading the code.
When it sees a skipped lock, `verify` now audits the later files with late auctions of its rounds, and it ignores what follows only late auctions from before the range.
A late auction that is not stored yet, or whose file is unreadable, is still reported as missing.

Tests, which failed before: `archive.TestQueryOfRecentRoundsNeedsNoOldFile`, `archive.TestQueryFailsExactlyIfAFileOfItsRangeIsMissing`,
`archive.TestUnreadableLaterFileIsAGapOnlyIfItMayHaveAnAuctionOfTheRange` and `archive.TestVerifyOfARangeAcceptsALateAuctionAcrossItsBounds`.
