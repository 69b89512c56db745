# An anchor could disappear in a crash of every node

Seen once by a model that ran random faults under load. [The design](../lost-anchors.md) had accepted it.

## How it showed

A client had seen a round's anchor. After a crash of all nodes the round was unanchored, without a mark.

## Cause

A gateway serves an anchor before it commits it. A registry node sent its countersignature first and wrote it afterwards, and kept only the last 64 on disk.

## Fix

A registry node sends and serves a countersignature only once it is synced. A gateway offers no round that could displace the signatures of an anchor that it has not stored.

The first attempt made a node with a full disk a non-signer. `TestRegistryNodeWithAFullDiskKeepsRoundsGoingAndRecovers` failed, rightly: two full disks would have left hours of rounds unanchored. Such a node signs from memory, as before.

## The second fix

That left the anchor without redundancy: it takes four signatures, each on its signer's disk alone. After a crash of every node, two lost or full registry disks still lost it.
Each gateway now syncs the anchors that it has not stored to one file before it serves them, and commits them after a restart.
A search that finds an anchor of other bids than the log's used to drop it silently. It now raises the alert, and a recovery or a salvage marks the round.

## What remains

Every node must crash before the commit, two registry nodes must lose the signature, and so must every gateway that had assembled the anchor: its disk is lost, full, or took over 250 ms.
No copy is then left in the network, and the round is unanchored without a mark. Its bids do not change, and the client's copy of the anchor stays valid.
The survivors hold exactly what they would after a round that three nodes signed while two were down. Promise 7 lets that round open as usual, and a mark would make it unreadable by default, for good.
Serving only committed anchors would not close this either, because the SDKs also assemble them from the registry.
`TestCrashThatLosesEveryCopyOfAnAnchorMarksItsRound` is an expected failure.

## Cost

One write with two fsyncs lies within the cutoff margin. A registry node with a hung disk is no signer, so two such nodes leave rounds unanchored.
A second such write follows at each gateway. An opening waits for it only if the anchor arrives just before the key, and for at most 250 ms. That delay was not measured.

## Tests

`TestCountersignatureIsSeenOnlyOnceItIsSynced` failed before, and so did an earlier form of `TestCrashThatLosesTheCountersignaturesKeepsAnAnchor`. `TestNoOfferDisplacesTheSavedSignaturesOfAnUnstoredAnchor` tests the new rule alone.

**A second reader,** a model that wrote none of this, checked the argument on paper. The argument holds if a registry majority loses its files. Otherwise a fix remains to try: show an anchor only once three registry nodes have synced all of it.
