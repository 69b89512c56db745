# Waiting checks took every connection of a browser

Found by two models that tested the clients.

- Over HTTP/1.1, three `checkBid` calls for a future round made `submit` time out. Each has two long polls, its hedges repeat them at every gateway, and a browser opens six connections to a node.
- In Node, 2,000 concurrent `checkInclusion` calls delayed each other until they were hedged. They made up to 10,000 requests, and some timed out.

Rounds close and are released in order, so the calls now wait in the client (`polls.ts`). For inclusions and for releases, one long poll is for the earliest round.
A second takes the due rounds in turn, because the earliest may never be answered. Once a round is answered, the calls up to it run, 32 at a time.
That limit alone still doubled the requests on a busy machine, so each concurrent call also postpones a hedge by 25 ms.

2,000 checks now make 2,002 requests. Their verification can still take longer than the default timeout: 11 s on a busy machine, against 16 s one after another.

Cost: of several calls for one round, all but the first one or two take another round trip. A burst is limited to 32 calls per round trip, and passes a silent node after 1 s.

Tests: `browser/long-polls.test.js`, `polls.test.js`, and "a burst of inclusion checks" in `saved-bids.test.js`.
