# Brief read errors erased witness files and hid old releases

Found by a model that recorded clients' requests under faults, after [the same mistake](transient-read-errors.md) had been fixed in the replicas.

## How it showed

- The registry nodes restarted with 2 s of `EIO`. A later restore of the gateways revived a revoked trader. With the same errors at the keypers, the restore went unnoticed, and a round opened without its bid or a mark.
- Keypers and gateways started with `EIO` on the round log. The releases of erased epochs were then unavailable everywhere, until another restart.

## Cause

One failed read counted as damage. The witness files and the keypers' copies were overwritten, and the round log never read a dropped round again.

## Fix

| File | After a failed read |
|---|---|
| A registry node's generations and revocations | The node neither replaces nor serves it, reports a problem, and reads it again. It gives the file up once it has merged a complete peer of every majority |
| A keyper's copy of the generations | The keyper does not answer for it. It gives the file up once a registry majority has sent newer copies |
| A founding record | The keyper consents to no founder, and keeps the file |
| The round log | The rounds are fetched as before, and their segment is also scanned again every 5 s |
| The binding, the schedule, countersignatures and saved anchors | A start repeats the read for up to 10 s in all |

Secret shares, key shares and the share log are derived or sent again, and were left alone.

The first version of the keyper's row made a circular wait, which a model that tested the storage fixes found. After a restart of all nodes, with only a threshold of keypers running,
one bad sector kept every gateway from starting: the keyper waited for the registry's copies, and the registry for that keyper's answer. A registry node now logs the refusal,
and after 10 s counts it like a wiped keyper's empty answer, for at most 21 of 64 keypers. Letting the keyper itself give up would lose the copies to longer read errors at all keypers.

## Cost

A bad sector in a file of the last row delays a start by 10 s. If a witness file stays unreadable at a sole registry node or at a majority, gateways cannot start until an operator deletes it.
So it is if the copy stays unreadable at so many keypers that fewer than 22 of 64 can answer.

## What remains

By reading, a keyper whose schedule stays unreadable for over 10 s of its start answers the registry's survey like a wiped one.

## Tests

`registry.TestReadErrorsAtEveryRegistryNodeEraseNoWitnessFile`, `TestReadErrorsAtEveryKeyperEraseNoCopyOfTheGenerations`, `TestUnreadableCopyAtOneOfAThresholdOfKeypersStopsNoGateway` and `keyper.TestErasedReleaseReturnsAfterReadErrorsAtEveryNode` failed before.
`TestUnreadableWitnessFileIsReplacedFromThePeers`, `TestUnreadableRoundsReturnOnceTheyAreReadable` and `TestReadFileAtStartOutlastsReadErrorsWithinOneTimeout` were written with the fix.
