# A late trigger after another late one had the age 0

**Found by** reading, as the open case of [an earlier bug](bids-sent-after-their-key.md#an-old-trigger-with-the-age-0). A model-run tester also saw the SDK write a bid after its key in seed 770001 of the node simulation at a511500d, after restores of both groups.

**Cause.** A node took a trigger for punctual if it came between half a period and a period plus 250 ms after its predecessor. That also holds if both are late: on a slow link, or when
the registry restarts twice. A client then took its correct clock for fast by that delay, and could send a bid that long after the trigger time. The 250 ms also exceeded the SDKs' tolerance of 200 ms.

**Fix.** While its wall clock shows more than 150 ms, a node queries the registry's clocks every 5 s, and keeps their bound on its monotonic clock. Such a trigger has the lower of the two delays.
Without any bound, the status keeps the previous trigger, as it does for a first late one.

| Option | Verdict |
|---|---|
| Carry the predecessor's delay forward by the interval | No call, but one overestimate and the monotonic clock's drift would stay for good |
| A query for each late trigger | Five calls per node and round, and the status lags by a slow link's round trip |
| **One bound for 5 s** | A node with a correct clock and punctual triggers makes no call |

**The seed was not reproduced.** It passed at that commit on our machine. Its trace depends on the processor's features: `GODEBUG` settings gave two other traces, which passed too.
Its plan has restores 0.3 s apart and a delayed registry node, and no wrong clock, which fits this cause but does not prove it.

**Cost.** A node with a fast wall clock makes five calls every 5 s, and is not ready until a registry majority has answered it once. One with a slow wall clock still understates equally late triggers.

**Test.** `registrysync.TestTriggerAgeIncludesTheDelayOfACaughtUpTrigger` has four more cases, and now supplies the registry's time.
