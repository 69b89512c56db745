# An auction command took effect long after its timeout

A model-run tester cancelled an auction while two of four keypers were down. The command exited with 3 and named round 20. At round 39 `auction get` said `scheduled`,
and a bid was acknowledged. When the keypers returned, the auction was cancelled as of round 9.

A command's last round bounds only the round of its record, which the probe fixes. The leader had left the probed record with the running keypers, and Paxos finishes
a record that may have been chosen. Reads needed only the registry, and did not know of it.

Two changes fix this. The leader reads a threshold of the keypers before it drafts commands, so a command that is sent during an outage is never proposed.
For keypers that fail after that read, `GetAuction` asks the registry whether a record is unfinished, waits up to a second, and then reports `undecided`.
`auction get` exits with 3, and the repetition of the last change is not acknowledged meanwhile.

| Option | Result |
|---|---|
| Void a record whose commands have expired | Unsafe. The registry may have signed it and been restored, and a keyper outside the leader's quorum may have voted for it |
| Let every read wait | Bids of auctions would stop in a keyper outage |
| Store the whole record at a registry majority before the probe | One more round trip and fsync for each record, a message that voids it, and a read of the keypers after a wipe |
| Always ask the leader | A new leader in a keyper outage knows nothing, so every auction would be undecided |
| Ask all registry nodes; accept a majority without a probe, or a leader with a ballot | Chosen. It stores nothing |

The cost is one more round trip to the keypers for a record with commands, and one more to the registry for `GetAuction`, which concurrent calls share. Bids do not take it.
It adds one kind of message. A restarted registry node does not remember its probes, so until the next record only the leader can answer. A gateway that reaches no leader with a ballot
then reports every pending auction as undecided, and an unknown name as unavailable. While a registry node is not upgraded, nothing is reported.

With real processes, two of four keypers were paused at random moments of three postponements. Each postponement that took effect after its last round had been reported as undecided, and an idle auction never was.

Tests: `gateway.TestAuctionIsShownOnlyAsFarAsTheRegistryVouchesForIt`, `sequencer.TestCommandIsNotProposedWithoutAThresholdOfKeypers`, `TestProposedCommandIsUndecidedUntilItIsFinal`, `client.TestRepeatedHaltIsNotAcknowledgedWhileALaterCommandIsUndecided`.
