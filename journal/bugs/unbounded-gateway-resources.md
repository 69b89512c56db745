# Gateways used descriptors and memory without a bound

A model that tested access found four ways to exhaust a gateway.

| How it showed | Cause | Fix |
|---|---|---|
| With one gateway of the default market paused, every gateway of a named market exited with "too many open files" | Each client's `GetProofs` made its own request. net/http continues a dial after the request has ended, and nothing bounded the dials | 16 connections per host, and 5 s for a dial or a handshake. Equal requests share one call, so that they do not queue for those connections |
| Waiting `OpenRound` calls of one credential made every gateway exit | The exchange's connections and requests were exempt from eviction, and counted nowhere | They have their own limits, beyond which a call is refused |
| 60 unread `GetSealedBids` responses took 2 GiB | The exchange's responses were not counted | A call reserves its size before it reads the bids, and waits for room. A stream whose message finds no room is refused |
| 20,000 `GetProofs` calls took over 3 GiB | A response was counted only after it had been built | Calls for several proofs share room for 4,096. One that waits for a second returns a single proof |

One limit for the whole exchange would let a leaking service lock out the others. So a credential gets more only while it holds less than is
free (`fairshare.Quota`), and its live rounds count as another owner. An administrative call beyond the share is served like an anonymous one.

**Cost.** A third of a gateway's connections are set aside for the exchange. With the shipped limit of 65,536 open files, the others keep their
32,768. A request for several proofs reads the first one twice.

**Tests.** These failed before the fix: `archive.TestRemoteBoundsItsDialsToUnreachableGateways`, `archive.TestRemoteSharesACallThatOutlivesItsFirstCaller`,
`operationstest.TestWaitingCallsOfOneCredentialNeitherStopAGatewayNorLockOutAnother` and `gateway.TestStalledReadersOfOneCredentialHoldBoundedResponses`.
`gateway.TestCallsBeyondTheLimitOfBatchedProofsGetOneProof` and `node.TestExemptRequestBodiesAreBounded` test new code, and so were not run before it.
