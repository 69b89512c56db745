# Peers of the fourth version weakened three promises

**Found by** a model's reading of the project's records.

**Symptom.** While a node of wire level 4 was connected, a session lost its order with only a warning in the client's log, a receipt needed no
keyper, and a final anchor status could revert.

**Cause.** Each of those rules needs every participant. To let such a network upgrade node by node, an old peer's "unsupported" counted as a
confirmation, and a gateway dropped a request's positions while its group had format 4.

**Fix.** The lowest wire level is 5, so such a peer does not connect, and `status` names it. A network of the fourth version upgrades through the fifth,
or while stopped. Everything that served only such a peer is deleted:

- "unsupported counts as a holder" in the keypers' quorum, the registry's confirmations, the copy of a roster and the auction log's survey;
- the writers of unsigned records at the keypers;
- version 1 of a gateway's lookup at a peer, and the salvage's rule for peers without a record of their divergence;
- both SDKs' probe for nodes that do not mark their errors, which cost a proxy's error a second request.

A stopped upgrade that misses a gateway leaves its market at format 4. A gateway now refuses a session's bids there, and names the upgrade. The client treats
an answer that ignored the order as invalid, so the bid's outcome is unknown, which it is.

**What stays.** The reader of the keypers' unsigned records: they are stored data, and a registry node of the fifth version asks for them at each start.
The normalized hash in a schedule head stays too, because the fifth version compares it.

**Tests.** `TestSequenceFailsAtAGatewayThatIgnoresItsOrder` was the expected failure. `TestPositionsAreRefusedUntilTheirFormatIsActive` has the gateway's side.
`TestOlderNetworkUpgradesWhileStopped` now covers format 4: its data opens whole, and a forgotten node is diagnosed. The three upgrade tests that began with
a rolling upgrade from the fourth version now stop the network. The tests of the deleted paths are deleted.

**Cost.** No rolling upgrade from the fourth version to this one. A proxy must pass the header `Tuvalo-Node`, as the fifth version's upgrade step already said.
