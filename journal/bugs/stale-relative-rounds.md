# `+N` and `latest` selected a closed or old round

Found by two models that tested the Go and TypeScript clients.

With a margin of 10 s and gateways that were silent for 1.5 s, `bid submit --round +5` was refused as too late. A registry node had answered
first, and its status has no cutoff. Both SDKs now ask other nodes only once a gateway has answered, all have failed, or half of the timeout
(at most 5 s) has passed.

TypeScript's `getRelease("latest")` returned round 12 of 39, from a retired gateway, because it took the first answer. Like the Go SDK, it now
compares up to three nodes if the answer disagrees with the local clock.

A later model found that TypeScript's `findRoundAfter` still selected closed rounds while the keypers were down. It skipped every gateway that reported a problem.
It now keeps such a gateway's cutoff and margin, and takes the trigger from a ready node.

Tests: "findRoundAfter counts from the cutoff while the keypers are down" in `failures.test.js`, `TestRelativeRoundWaitsForTheCutoffOfASlowGateway`, and in `failures.test.js` "findRoundAfter waits for the cutoff of a slow gateway"
and "the latest release is not that of one stale node".

## Restarting gateways, and a wrong clock

A model that tested the clients found two more cases.

- While all gateways restarted, they failed at once, so a registry node answered and `+N` counted from the due round. A gateway that had just started could also give
  a margin from before its crash. Both SDKs now wait for a gateway that has caught up since its start. They prefer one that is ready or leads, for up to 5 s.
- With a wrong clock, the Go SDK compares three nodes. If only two answered, it waited 2 s for a third and then used the old answer. TypeScript waited 0.5 s for the registry,
  and did not add the margin to a registry node's higher trigger. Both now add the time of those waits and the margin.

The first plan made every `+N` wait for a gateway. But `round get +N` has to work without gateways, so the commands that only read use the new `EstimateRoundAfter`, which keeps the fallback.

Cost: while no gateway answers, `FindRoundAfter`, `findRoundAfter` and `bid seal --round +N` wait and then time out. No bid can be stored in that time either.

Tests: `client/relative_rounds_test.go` and `relative-rounds.test.js`.
