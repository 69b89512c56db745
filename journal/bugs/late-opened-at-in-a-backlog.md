# A backlog's `opened_at` was up to 1.3 s late

Found by a model-run tester, in a ten-minute outage at a period of 100 ms on separate machines.

## How it showed

The checker reported 2,250 violations, of which the printed ones were `late_opened_at`. With 10 keypers on five saturated cores, a backlog of 600 rounds gave 2,905.

## Cause

A keyper dated a release once it served it, that is, after verifying it. In a backlog it verifies its own copies last, because nobody waits for them.
The gateways had then served those rounds for as long as the keyper still had keys to sign.

## Fix

The keyper reads the registry's clocks while unverified releases arrive, and keeps the last 1,024 readings. Each claim has its time of arrival.
In a backlog each gateway also sends the keypers its ranges every 150 ms. When a round becomes served, its time is the latest arrival among the claims that proved valid for it
and for the rounds before it, or the first report that a gateway serves them all, whichever is later. It gets the lowest reading that began after that. Without such a report it is dated as before.

A false claim lends its time to nothing, and a lying gateway can move the time no earlier than the arrival, when it could have served the round itself.

The first fix used the arrival alone. A model-run tester found 60% of a backlog's proofs dated up to 0.6 s before any node served their rounds, because the gateways verify too.
Our test had compared the date with the moment at which a release existed, which is not what the promise says.

| Option | Verdict |
|---|---|
| Verify the releases at once | 63 µs a round on the critical path, a quarter more for every keyper |
| Subtract the monotonic time since the arrival from a later reading | Early if that clock is slewed, as in [opening-time](../opening-time.md) |
| Date each round at its own arrival | Early behind a gap, which was a bug before |

## Cost

A keyper queries the clocks during the whole backlog, as often as before at most. No format or message changes. Gateways of earlier releases report only once a second. Keypers of earlier releases still date late, so the median is right once most are upgraded.

## Test

`release.TestKeyperDatesABacklogSoonAfterItIsServedAndNeverBefore` failed with a date 1.18 s after the gateway's release, and with an early one under the first fix. It also has a liar that sends false releases early.
`releasedriver.TestLateVerifiedReleaseGetsTheTimeOfTheFirstQueryAfterItsArrival` covers the choice of the reading.
With the first fix, neither of the two runs above had a `late_opened_at`.
With the final one, none of three checked outages on separate machines had one.

## Named markets

A model-run tester stopped the default market's gateways, and left those of a named market up. In two runs, 1 and 3% of a backlog's proofs were then up to 1.5 and 1.8 s late, and none was early.
Keypers counted only the default market's reports. They now count every gateway's. Those of named markets report every 400 ms, because 512 of them at 150 ms would send each keyper 3,400 messages a second.
`release.TestKeyperDatesABacklogSoonAfterAGatewayOfANamedMarketServesIt` failed with a date 1.88 s late, and now has 0.38 s, in virtual time.
