# Auction commands waited in vain, or blamed a proxy

A model that tested the auctions found these on real processes.

| Case | Before | Now |
|---|---|---|
| `auction open` with a credential that lacks `read-bids` | It failed only at the opening, which can be 90 days ahead | It fails at once |
| Auctions or consumers at gateways of wire level 4 | `HTTP 404 ... probably from a proxy`. The advice to upgrade needed `unimplemented`, which only the mocks sent | The advice of `bid list`, in both SDKs |
| The first `auction create` while a keyper had wire level 4 | `timeout`. The gateway knew the cause, but waited as long as its caller | The gateway answers after 5 s, and names the node |
| `auction open` and `bid check` for a cancelled auction | `waiting for round N`, and then the result | Only the result |
| `round audit --openers` with a correct opener | `this client has computed wrong pairing values; check its hardware`, with a count of 0 | No warning |
| `bid inclusion` for an auction's bid | It had no `--auction`, and so answered about the round of that number | `--auction` |

Tests: `tender.txtar`, `TestOpenersCannotChangeAnAudit`, `TestFirstAuctionNamesWhyItHasNoKey`, `TestErrorNamesAnUpgradeIfTheGatewaysLackTheProcedure`.

Later testers found three more. The first two have `upgradetest.TestConsumersAndAuctionsWaitForEveryGateway`, and the third `TestProofVersion2WaitsForEveryUpgrade`.

| Case | Before | Now |
|---|---|---|
| `auction create` while a gateway of wire level 4 was down | It succeeded, because the registry sees only connected nodes. The market's log kept format 4, and took no bid for the auction | The gateways check their own log's format |
| `consumer add` while one was running | Exit status 3: its 404 left the outcome unknown | The read before the change is refused, with status 1 |
| `proof export` that timed out within a batch of proof version 2 | `timeout`, for a round that had opened | The error names the round for which the proof waits |
