# Stale nodes made a client deny a market or a scheduled round

Found by two models, one that tested the clients and one that tested the operator's tools.

## How it showed

- With two of five gateways cut off, up to one in twelve calls of `bid submit --market` ended with `unknown market`, and `market list` sometimes omitted the market.
- With three gateways cut off, or with retired founding gateways still running, `seal` said "round 76 is beyond the schedule, whose last round is 82".

Nodes answered "no further roster" and `out_of_range` from their own copies. The clients took two such answers for the current roster, and three for the end of the schedule.

## Fix

A node says `out_of_range` only after a probe of the registry, as admission already did, and otherwise `unavailable`. `GetRosterChanges` does the same for a request with `require_current`.
Both SDKs set that for the second of their two nodes, for a bounded time, and they deny a market only after such an answer. The periodic poll does not set it, because every client would
then ask every node throughout an outage of the registry.

Nodes of the previous version know neither rule. If the reported schedule covers a refused round, the SDKs therefore ask again until all nodes have refused. Two stale gateways of that version can still hide a market.

## Cost

A lookup of a named market, and a refusal of an unscheduled round, take one more round trip to the registry. Without a registry majority, an unknown market or an unscheduled round
gives a timeout instead of a refusal, and `status`, `market list` and the lookup of a known market take up to 2 s longer.

## Tests

`markettest.TestNodeWithoutARegistryDeniesNoRoundOrRoster`, `client.TestStaleGatewaysCannotDenyAMarket`, `client.TestUnconfirmedRosterDeniesNoMarket`,
`client.TestStaleGatewaysCannotDenyAScheduledRound`, and `sdk/typescript/test/stale-nodes.test.js`.

A later report of such refusals after an outage of the registry did not reproduce. Two runs with 4 keypers, epochs of 4 s and six outages of 1 to 12 s each had 121 refusals, on a heavily loaded machine.
None was for a round that a client had sealed to before, or that its own message called scheduled.
