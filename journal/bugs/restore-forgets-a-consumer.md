# A restore of the gateways forgot a newer consumer

A model that tested consumers on real processes found it.

**How it showed.** The gateways were restored to before `consumer add`. The consumer was gone, so its rounds expired after `bid_retention` although it had not read them. If it was not running, nothing reported that.
A lagging survivor of a wiped majority had the same effect, and could also have a consumer at a later round than the one to which it had been moved back.

**Cause.** Only the gateways' log held the consumers. A recovery took marks and revocations from the witnesses, but no consumer.

| Option | Verdict |
|---|---|
| Copy each addition to the witnesses before it is acknowledged, like a revocation | A new register. A removed consumer could return, and additions of different generations would need an order |
| Every recovery adds a consumer of its own, which an operator removes | No new field. But a market that never had a consumer would stop deleting bids after a recovery that ran by itself, which the previous release did not do |
| The witnesses count the additions, and only a survivor with a lower count adds that consumer | Two generations can reach the same count with different consumers |
| **The witnesses store one flag, that the market has had a consumer, and only then does a recovery add its own** | Chosen. The flag only rises, so any two records merge. It costs a needless check after a recovery that has lost no consumer |

The flag is confirmed before the addition is proposed. In the other order a gateway could crash in between, and the repeated `consumer add` would find the consumer and return.
The addition's position is confirmed afterwards, or a restore to just before it would start no recovery.

**Tests.** `recoverytest.TestRestoreKeepsTheRoundsOfAConsumerThatWasAddedAfterTheBackup` and `TestRecoveryKeepsTheRoundsOfAConsumerThatWasMovedBack` both saw the unread round expire before the fix.
The first replaces an expected failure that only counted the consumers.
