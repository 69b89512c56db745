# A round opened as unanchored, and had an anchor afterwards

Found by a model that tested the clients' record against the promises under random faults.

## How it showed

The disks of two registry nodes hung for 1.5 s, or one hung while another node was down. The SDK's streams yielded those rounds without an anchor.
Once the disks resumed, all evidence had one. An exchange that voids unanchored rounds would void one that a trader can prove anchored.

## Cause

Since [an earlier fix](unsaved-countersignatures.md), a countersignature waited for its signer's disk. Meanwhile the node answered like a non-signer,
even if three other nodes had synced copies. Both SDKs and the CLI rely on that answer.

## Fix

The signer sends and serves its countersignature as soon as a majority has synced a copy, which outlasts more than its own write does. A client's call waits for those copies.
A node of the previous version keeps no copy, and does not count. The clients are unchanged.

Five such stalls on real processes gave 20 wrong stream results before the fix, and none after it.

We did not build the other option, to answer `unavailable` and let the SDKs retry. It delays openings, covers only stalls within their timeout, and does nothing for released clients.

## Cost

No further message or write. A call for an unsaved countersignature can wait until 750 ms after its signing.
A signer that crashes before its own write no longer serves that signature to clients. The gateways restore it from the copies.
If no majority can sync, an opening takes 0.55 s instead of 0.06 s.

A model that tested this fix found that gateways of the previous version do not ask for copies. With two stalled signers, no signature delivered to a gateway and then a power loss of both groups,
an anchor that a client had seen was missing until the gateways were upgraded. The fix stays, because the old bug needed only the stalls.

## What remained

A round still gets its anchor after its opening if a needed signature is made in time, but delayed: a registry majority's disks stall, or its signer is paused or cut off just after signing.
During an upgrade, a node of the previous version counts toward that majority. `TestRoundThatOpensUnanchoredGetsNoAnchorLater` was an expected failure.

**Why no fix covers every delay.** Three nodes sign, and one is down. In one run the fifth dies before it signs. In another it signs, and its messages are delayed for longer than an opening may take.
The others see the same in both, and promise 8 makes them open the first, without an anchor. So they also open the second, in which four valid signatures exist and can be checked offline.

| Option | Verdict |
|---|---|
| Wait longer for a missing signature | It covers only shorter delays, and delays every opening while two nodes are down |
| Let the gateways commit that the round is unanchored, for good | They could then hide any anchor, and released verifiers accept the four signatures anyway |
| Let a signer discard a signature that is unsaved at the trigger time | Its copies are already sent, and a holder cannot tell whether a client has seen their anchor |
| Serve a signature before any sync | A crash loses an anchor that a client has seen |

## The second fix

[A third state](../undecided-rounds.md) ends this. The argument above shows only that two states cannot be final at the opening. Such a round now opens as undecided:
`TestRoundThatGetsItsAnchorLateOpensAsUndecided`.

## Tests

`TestHungDisksOfAMinorityDelayNoCountersignature` and `TestCopiesOfAMinorityReleaseNoUnsavedCountersignature` failed before the fix.
