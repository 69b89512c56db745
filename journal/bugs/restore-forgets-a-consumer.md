# A restore of the gateways forgets a newer consumer

Open. A model that tested consumers on real processes found it.

**How it shows.** The gateways are restored to before `consumer add`. The consumer is gone, so its rounds expire after `bid_retention` although it has not read them. If it is not running, nothing reports that.

**Cause.** Only the gateways' log holds the consumers. A recovery takes marks and revocations from the witnesses, but no consumer.

No fix has been tried. These are the candidates:

| Option | Cost |
|---|---|
| Copy each addition to the witnesses before it is acknowledged, like a revocation | A new register, and a removed consumer could return |
| A recovery that has lost entries adds a consumer of its own, which an operator removes after checking the list | No new message. Each such recovery then needs one more step, or the disks fill |

**Test.** `recoverytest.TestRestoreKeepsAConsumerThatWasAddedAfterTheBackup` is the expected failure.
