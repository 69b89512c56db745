# The checker had no rules for recoveries

Found by a model that compared the tests with the journal. The fault checks with recoveries had used a patched checker, which was not in the repository.
It excused a changed proof without asking whether a survivor held it, and ended a manual recovery's outage when `admin recover` returned.

A model that wrote none of the recovery code derived the rules again from promises 4, 6 and 8:

| What changed | It is excused only if |
|---|---|
| An acknowledged bid is missing | A gateway has signed exactly the opened bids as marked, and the bid was acknowledged before the recovery |
| A round opens to other bids, or loses its anchor | The round is marked, and a recovery lies between the two answers |
| A proof has other signers | The default market was recovered between the two answers, and no survivor had returned the first |
| An opening is late | It follows the new group's first leader within promise 8's time |

A mark before any recovery, and a final proof without its round's mark, are violations too. The recorder asks each gateway for its proofs just before the recovery.
It sees the first leader by polling every 10 ms, which is that much more lenient than the promise.

`scenarios/smoke-recovery.toml` runs the rules against a real recovery. In its first run, 134 of 1,007 acknowledged bids were lost, all in marked rounds.

Not covered: the bench runs neither an automatic recovery after a restore nor one of the registry. `recoverytest` does.

Tests: `checker.TestEachRecoveryRuleFindsItsMutation` and `checker.TestOnlyTheDefaultMarketsRecoveryChangesAProof`.

A second reader showed that two exceptions were too wide: a doubting lookup passed for any round, and `RATE_LIMITED` for a bid that its marked round still held. Both are narrowed.

Nothing bounded the marks either, so a recovery that emptied and marked every round passed. `unnecessary_mark` now holds each mark, and each round that `admin recover` reports, against
[the guide's bounds](../../docs/guides/recovery.md#gateways). The lower one needs a lookup or an opening at a survivor before the loss. The smoke scenario's schedule is too short to reach the upper one.

Another reader found that a mark still excused the loss of a bid whose round a survivor had closed, although such a round is marked only for its anchor. That is now `lost_bid`.
