# An anchor could disappear in a crash of every node

Seen once by a model that ran random faults under load. [The design](../lost-anchors.md) had accepted it.

## How it showed

A client had seen a round's anchor. After a crash of all nodes the round was unanchored, without a mark.

## Cause

A gateway serves an anchor before it commits it. A registry node sent its countersignature first and wrote it afterwards, and kept only the last 64 on disk.

## Fix

A registry node sends and serves a countersignature only once it is synced. A gateway offers no round that could displace the signatures of an anchor that it has not stored.

The first attempt made a node with a full disk a non-signer. `TestRegistryNodeWithAFullDiskKeepsRoundsGoingAndRecovers` failed, rightly: two full disks would have left hours of rounds unanchored. Such a node signs from memory, as before.

## What remains

If every node crashes before an anchor is committed, and so many of its signers also lose their disks, or have full ones, that fewer than four signatures are left, the round is unanchored without a mark.
Its bids do not change, and the client's copy of the anchor stays valid. A mark was rejected: the gateways cannot tell this from a round that three nodes signed while
the disks of two others were being replaced, and a mark makes an intact round unreadable by default, for good.
`TestCrashThatLosesTheCountersignaturesKeepsAnAnchorOrMarksItsRound` is an expected failure.

## Cost

One write with two fsyncs lies within the cutoff margin. A registry node with a hung disk is no signer, so two such nodes leave rounds unanchored.

## Tests

`TestCountersignatureIsSeenOnlyOnceItIsSynced` failed before. `TestNoOfferDisplacesTheSavedSignaturesOfAnUnstoredAnchor` tests the new rule alone.
