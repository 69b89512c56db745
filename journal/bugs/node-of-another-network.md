# A node of another network answered for this one

Found by CI: `TestVerifierDoesNotResolveAMarketsNameByTheNetworkFile` stopped its devnet, and `verify --market power` succeeded 8 s later.

**Cause.** Stopping a devnet frees its ports, so another test's devnet can take them. That run's log does not show it, but a client whose dials lead to another devnet repeats the result every time.
Answers without a signature named no network. The other node said that the roster had not changed, so the verifier resolved the name by the network file.
In the same test, `ListAuctions` returned the other network's empty list, and its refusal of the exchange's token ended the call. By the code, openers and removed gateways believed such a node too.

**Fix.** Each response of a node has the header `Tuvalo-Network`. Both SDKs, and the nodes' and openers' client of public listeners, treat a response that names another network like a failed connection.

| Option | Fault |
|---|---|
| The network's ID in the answer about rosters | Leaves every other empty answer, and all refusals |
| A status query before each call | A round trip, and the address can change hands between the two |
| The ID in each request, checked by the node | The refusal would need a rule of its own, and browsers a further allowed header |
| **The ID in each response** | A node of wire level 5 sends none, and is still believed |

**Cost.** A header of 78 bytes, which HTTP/2 sends once per connection. With the wrong network file, a call now ends at its timeout, with a message that names both networks, instead of at the first refusal.

Tests: `client.TestNodeOfAnotherNetworkAnswersNoCall`, and two in the TypeScript SDK's `proxy-errors.test.js`. [The tests keep their ports](unreliable-client-tests.md) now.
