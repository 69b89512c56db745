# A query of the archive lacked an auction whose command was delayed

Found by a model that read the archiver.

**How it showed.** The registry can finish a probed command at any later time. If an outage delays a resumption past the opening round that it sets, the archiver passes that round without the auction, which reaches a later file. A query before then lacked its bids, with status 0.

**Cause.** The archiver took a recent list of the auctions for a complete one. `GetAuction` reports an undecided command, but `ListAuctions` did not.

**Fix.** Before each list, the archiver asks whether any command of the market is undecided. If so, each manifest states the first round since the last decided list. Readers report the gap `undecided_auction` from there on, until a file follows a decided list, which has the auction.

| Option | Verdict |
|---|---|
| Wait for the decision | A log that cannot continue would stop the archive of every round for good |
| Ask `GetAuction` for each halted auction | Up to 10,000 calls every 5 s, and it misses a creation |
| One flag for the market, and a gap | Chosen |

**Cost.** One more call every 5 s, which takes 1 s while a command is undecided. A file that ends while the registry cannot rule one out, as during an election, has the gap until the next file.
Earlier readers ignore the manifest's field, and an earlier gateway reports nothing.

**Tests.** `archive.TestReadersReportTheRoundsOfAnUndecidedAuctionCommandUntilItIsDecided` fails without the gap. A gateway test checks the flag beside that of `GetAuction`. On separate processes, a file that was written while paused keypers left a command undecided gave `verify` the gap, and the next file ended it. No run has delayed a command past its opening.
