# A first stream skipped the rounds that an outage of the gateways had left unopened

Found by a model-run tester. The gateways were down from round 7, a first `round stream` started at round 17, and it never printed round 11 with its acknowledged bid.

`latest` was the latest release, which the keypers gave at once. The search for overdue rounds ran only after a start of 3 s, and read the proofs, which know nothing of the gateways.

The stream now asks its market with `GetFirstUnopenedRound`, at every first start. The bid log already records, for its retention, at which closed round each late range opened.
`archive run --from latest`, `bid list --follow --from latest` and the example service use the same call. The threshold and the search of proofs are deleted.

| Option | Result |
|---|---|
| Report the current first unopened round | Wrong once the outage has ended before the answer |
| Record every opening in the state | Exact, but a new format and a key for most rounds |
| The stored ranges, and one number in memory for delays of up to four rounds | Chosen. In doubt it answers with the earlier round |

Cost: after a gateway's restart or a delayed round, `latest` can begin up to four rounds before the last closed one. It also repeats the rounds that opened after the last close before an outage. A first start needs the market's gateways at this version, and no longer the default market's.
A market that has never opened a round counts from the registry's erasure, so a stream that starts with a new market prints the empty rounds since then, and not the network's whole history.
`round watch` needs no gateway, so it still begins with the latest release or the first round that is due after its start.

Tests: `markettest.TestStreamThatStartsWhileOnlyTheGatewaysAreDownPrintsTheOverdueRounds`, which failed before, and `bidlog.TestFirstUnopenedRoundFollowsTheCloses`.
