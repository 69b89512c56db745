# `+N` and `latest` selected a closed or old round

Found by two models that tested the Go and TypeScript clients.

With a margin of 10 s and gateways that were silent for 1.5 s, `bid submit --round +5` was refused as too late. A registry node had answered
first, and its status has no cutoff. Both SDKs now ask other nodes only once a gateway has answered, all have failed, or half of the timeout
(at most 5 s) has passed. So silent gateways delay `+N` by that time. After it, `+N` counts from the due round.

TypeScript's `getRelease("latest")` returned round 12 of 39, from a retired gateway, because it took the first answer. Like the Go SDK, it now
compares up to three nodes if the answer disagrees with the local clock.

A later model found that TypeScript's `findRoundAfter` still selected closed rounds while the keypers were down. It skipped every gateway that reported a problem.
It now keeps such a gateway's cutoff and margin, and takes the trigger from a ready node.

Tests: "findRoundAfter counts from the cutoff while the keypers are down" in `failures.test.js`, `TestRelativeRoundWaitsForTheCutoffOfASlowGateway`, and in `failures.test.js` "findRoundAfter waits for the cutoff of a slow gateway"
and "the latest release is not that of one stale node".
