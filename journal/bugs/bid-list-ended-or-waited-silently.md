# A list of bids ended early, or waited silently

No release had these bugs, and none gave a wrong list.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `bid list --follow --market NAME` exited after 10 s if it started during an outage | Only commands that always stream waited for the market's lookup | `--follow` waits too | `cli.TestFollowerOfANamedMarketWaitsForTheNetwork` |
| Against gateways of wire level 4, or in an outage, a follower printed nothing, like that of a trader without bids | Only a timeout reported the last error, and a follower has none | Both SDKs warn once a page is 3 s overdue, and then each minute. A 404 cannot end the list, because a proxy may send one during an outage | `client.TestFollowerWarnsWhileNoGatewayReturnsItsPage` and `bid-list.test.js` |
| A gateway refused a page if one of its rounds expired while it was read. That ends the list in a market with one gateway | The page read the expired round only at its start | It starts again and names those rounds | `bidlist.TestRoundsThatExpireDuringAPageAreNamed` |

The last one was found by reading. 301 lists at a retention of 4 s did not hit it.
