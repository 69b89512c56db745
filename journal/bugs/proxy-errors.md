# A proxy's JSON error counted as a node's answer

Found by a model that tested the clients behind nginx.

- nginx answered `SubmitBids` with 429 and `{"code":"request_blocked"}`. The Go SDK took the bid for delivered and went on retrying, and the gateway got its first copy 2.1 s after the key.
- The same page with 403, for 2 s, ended `round stream`.
- A 401 with `{"message":"Unauthorized"}` made an opener refuse a valid credential until its restart.

Connect derives a missing or unknown code from the HTTP status. The SDKs dropped only a body without `code`, and the opener dropped none.

## Options

| Rule for a node's error | Fault |
|---|---|
| A Connect code, with its status | `{"code":"not_found"}` with 404 is an ordinary page of an API gateway |
| A new response header | Every refusal of a node of wire level 4 would become a timeout |
| That header, once the host has sent it | Needs state, and a command's first request has none |
| A signature on each error | Covers a lying proxy too, but makes anonymous requests cost a signature. A majority of refusals is the defence against lies |
| **The header `Tuvalo-Node`, or a Connect code with `Vary: Origin`** | A proxy whose page has both still passes |

Nodes of level 4 set `Vary: Origin` on every public response, through their CORS handler. Delete that clause with the level.
A [later check](../client-check.md) ended a stream with such a page. So the clause now also needs an unmarked success of `GetStatus` from that node, except for the statuses 429 and 503, which end no call.
A proxy that strips response headers turns refusals into timeouts, whose message names the header.

## Secrecy does not depend on that rule

Writing the test showed that even a gateway's own error does not prove that it has the bid: one without a market answers before it reads the request.
So only verdicts make a bid count as sent, as they already did in TypeScript. A bid that has had only errors when its round becomes due now costs an inclusion query.

Tests: `client.TestNoErrorShowsThatAGatewayHasABid`, `client.TestErrorsOfAllProxiesEndNoCall`, `opener.TestOnlyAGatewaysOwnRefusalEndsACredential`,
and `testdata/vectors/proxy_errors.json`, which both SDKs read.
