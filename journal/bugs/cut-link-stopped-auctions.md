# One cut link at the registry's leader stopped all auctions

**Found by** two model-run testers, on real processes.

**How it showed.** Two of seven keypers were down, and the link between the registry's leader and a third was cut. No auction was changed, locked or opened until the leader was killed. Rounds and key changes went on.

**Cause.** The leader read the keypers, wrote its proposal and collected the votes only over its own connections.

**Fix.** A registry node that is not connected to a keyper asks the others which of them is, with the call that the DKG's planner already uses, and sends its request through that node.
Only the auction log's calls are relayed, and only to keypers: a registry node would take the relay for the caller, and it signs for its leader alone.

**Rejected.** A transfer of the leadership needs a node that reaches a threshold by itself, and a rule against cycles. The relay also works if every node lacks another keyper.

**Cost.** A new call of wire level 6. The relay and the keyper must both have that level. While a keyper is down, each step of a record asks the other registry nodes once for their keypers, beside its other calls.

**Not covered.** A gateway's command still needs its own link to the leader. The client sends it to another gateway after a second.

**Tests.** `sequencer.TestCommandIsRecordedWhileTheLeaderLacksOneKeyper`, `TestRelayPassesOnlyCallsOfTheAuctionLogToKeypers`. In the tester's script, the cancellation is acknowledged and the auction opens in its round.
