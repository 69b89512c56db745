# The list of a trader's bids omitted auctions

Found by a model-run tester. It damaged an auction's journal and followed the error's advice: `bid list` showed 0 of 20 stored bids with status 0, and repeating the unlisted lines doubled every order.

The gateway's page dropped the keys of auctions, and nothing said so.

A page now has each auction's bids after those of its closing round. The cursor keeps its form: the auction's number is in the high bits of the index, so the trader's signature covers it,
and a follower still resumes from a round. An auction outlasts the bids of its closing round, so a page can end among expired rounds. Marked closing rounds are gaps, and so is a cancelled auction that has expired before its close.

| Option | Result |
|---|---|
| `bid list --auction NAME` | The default would still omit bids |
| All auctions after all rounds | A follower never reaches them |
| Take the sets from the auction log | Every page would wait for the registry. Now only one that covers a mark does |

The request asks for auctions with a flag, because an earlier client would take their receipts for forgeries. If the answer does not repeat the flag, both SDKs list the market's auctions and report each closing round as a gap.

Cost: a page scans the keys of the retained auctions, and signs once for each run of receipts. Every trader's list has a gap for an expired cancelled auction until its closing round has passed.

Tests: `session.TestSession/ListsTheBidsOfAuctions`, which failed before, `bidlist.TestPagesHaveTheBidsOfAuctionsUntilTheseExpire`, `client.TestListReportsTheAuctionsThatAGatewayOmits` and `auctions.test.js`.
