# Restarted gateways needed 43 keypers once a registry majority had restarted

**Found by** a model that tested recoveries. With two of four keypers down, two of three registry nodes restarted, and then each gateway in turn. No disk had lost anything, but no round opened and no bid was taken.

**Cause.** A restarted registry node may have an old disk, so it counted toward a gateway's start only after it had read a threshold of the keypers.

**Fix.** A market's leader vouches for the record. Each registry process has a random token. The leader hears it, gets a read index, confirms its position at both witnesses, and returns the token with its record.
The token orders the read index after the node's start. Without it, a leader that was paused across a restore could deliver an old position. A claim still waits for the keypers.

## When both groups stop together

Let the keypers P, 22 to 42 of them, be up, and the others, Q, be down. In run A both groups lose power. In run B their disks are snapshotted, P is cut off, Q confirms a bid, Q stops, and the snapshots are restored.
Every running node has the same disk in both. So no rule takes bids in A without losing the bid of B, as long as any 22 keypers confirm a receipt. A registry node or a minority of the gateways that kept running changes nothing: in B it was cut off.

| Option | Verdict |
|---|---|
| Read 22 keypers | Reopens run B |
| Receipts and reads both need 33 | Breaks promise 4 for 22 to 32 keypers |
| Serve the closed, anchored rounds without the witness, to the root key | In run B, Q can have confirmed a new root key or a recovery's marks instead of a bid. The replaced key would read bids again, and a marked round would lack its mark. A replica without Raft also lacks up to 10 s of its state, which has the newest rounds. Not built |
| A clean stop leaves a token at the running keypers, and each start consumes it | Covers no crash. Every start would also have to reach those keypers before it confirms anything, which today it need not. Not built |

**Cost.** One confirmation for each market after a registry node's start, if it has not read the keypers by the leader's next report. The leader needs up to a second to hear the token.

**Tests.** `recoverytest.TestGatewaysRestartInTurnInAKeyperOutageAfterARestartOfTheRegistry` hung before. `TestPausedLeaderDoesNotVouchForARestoredRegistry` is run B with a paused leader. It gets a receipt if a gateway vouches without the read index and without leading.
`operationstest.TestKnownBugReleasedRoundOpensInAKeyperOutageAfterRestartsOfBothGroups` is run A, and stays an expected failure.
