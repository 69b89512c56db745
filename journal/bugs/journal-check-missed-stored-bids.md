# A journal's check missed stored bids, in two ways

**Found by** a model-run tester, on real processes. In both cases a restored or deleted journal made a second bid with status 0.

## The bids of a postponed auction

**Cause.** A session's highest number was filed under the bucket of the bid's closing round, and expired with the ordinary rounds. An auction that is postponed by more than
`bid_retention` keeps those bids and takes new ones.

**Fix.** Each auction has its own bucket, which is deleted with its bids. Command 82 is command 81 with that rule, so stored logs replay as they did. A gateway proposes it only for a
batch with a journaled bid of an auction.

| Option | Result |
|---|---|
| The bucket of the auction's latest round | The log does not know the terms, and the path would stay blocked long after an early opening |
| One bucket for all auctions | An expiry would scan every auction's sessions in one entry |
| A bucket for each auction | Chosen. An expiry is one range deletion. A lookup seeks once more for each retained auction with a journaled bid |

**Test.** `bidlog.TestAuctionsSessionOutlastsItsClosingRoundAndExpiresWithTheAuction`, seen to fail.

## One gateway of the fifth version

**Cause.** The client took the first `unimplemented` to mean that the market lacks format 6. A gateway that was replaced during the upgrade and still runs gives that answer, although
the market has the format. 6 of 20 starts passed their check that way.

**Fix.** It takes a majority's `unimplemented`. An upgraded gateway of a market without the format answers zero by itself.

**Test.** `client.TestOnlyAMajorityWithoutTheSessionLookupMeansThatTheMarketLacksIt`, seen to fail.
