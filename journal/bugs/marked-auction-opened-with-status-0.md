# An auction that had lost its best bid opened with status 0

A model-run tester recovered the gateways from a survivor that lacked the acknowledged bid 999. `auction open --json` printed the bid 100 and exited with 0.
Only standard error had a warning, so a program settled with the wrong bidder. A round in that state needs `--accept-incomplete`.

`bidScope.checkMark` accepted a marked set that had an anchor, although the anchor followed the loss. The reason was that the exchange must not void an auction with a recovery.
That concerns the verdict of an audit. A flag that any reader may pass gives nobody a veto.

Every marked closing round now fails `OpenAuction` and `CheckInclusion` with `ErrIncomplete` unless the caller has accepted it. The TypeScript SDK, which never refused one, does the same.
The JSON lines of `auction open` and `round open` have `may_be_incomplete`. The audit's verdict is unchanged, and the archiver accepts and stores marks as before.

The JSON of `auction get` has no mark: it is evidence, and nothing signs that mark before the close. `auction list --json` has it.

Tests: `operationstest.TestAnchoredAuctionShowsThatARecoveryMayHaveLostBids`, `cli.TestEachJSONLineShowsTheMark`, and `recovery.test.js`.
