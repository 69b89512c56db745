# TypeScript's waits for auctions took the connections that bids need

**Found by** a model-run tester.

**How it showed.** A page with 8 `watchAuction` calls got 0 to 5 receipts for 30 bids. With 2,000 waiting `checkAuctionBid` calls, Node held over 17,000 descriptors and got almost no receipt.

**Cause.** Each wait had its own long poll, which was hedged to every gateway and repeated there. A browser has 6 HTTP/1.1 connections to a host.

**Fix.** Calls for one auction share a wait. One auction has a long poll. The others share a poll of `ListAuctions` every second, and a listed change makes the client fetch and verify that auction from the same gateway.
The list is unsigned, so the gateways take turns. The waits for keys are shared and scheduled like those for rounds.

**Options.** Rotating a few long polls makes the delay grow with the number of auctions. Polling the list for all of them would make the common client, with one auction, fetch a page every second. A long poll of the whole log needs a new call, which earlier gateways lack.

**Cost.** From the second auction on, a change is seen up to 1 s later, and the client fetches one page of up to 256 summaries per second for each group of nearby numbers.

**Test.** "waits for many auctions hold few connections, and see each change although one gateway lists nothing" (207 pending requests before).
