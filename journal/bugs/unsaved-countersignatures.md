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

## The third fix

An anchor was still lost if every node crashed before the commit, and two registry nodes and every gateway that had assembled it had lost, full or slow disks.
The survivors then hold exactly what they would after a round that three nodes signed while two were down, and promise 7 lets that round open without a mark.
We took that for a proof that no fix exists. A second reader, a model that wrote none of this, noticed that a client need not have seen such an anchor.

A signer now sends its countersignature to every registry node, which syncs a copy. The signer serves it to clients once a majority has acknowledged it.
A node whose copies make an anchor tells the gateways, which serve it once a majority has done so or it is committed. Their search also reads the copies.
A node with a full or slow disk acknowledges nothing, so the other three decide.

Serving only committed anchors would not do, because the SDKs also assemble them from the registry. Letting the gateways send the anchor back to the registry
has the same gap, and takes one more transmission.

## What remained

If every node crashes before the commit, and a registry majority and every gateway that had assembled the anchor lose their files, the round is unanchored without a mark.
Its bids do not change, and the client's copy of the anchor stays valid. `TestCrashThatLosesEveryCopyOfAnAnchorMarksItsRound` was an expected failure.

**Why no fix restores it.** Take a run in which the round's anchor was served, and one in which the nodes crashed just before the last needed signature. If the surviving registry minority had synced
no copy of that signature, and the surviving gateways had not received it, their disks are the same in both runs. Only serving later helps, and then only until those further copies are lost too:

| Option | Verdict |
|---|---|
| Serve an anchor only once every registry node has it | One node that is down would hide every anchor from the SDKs, although four signers make one |
| Serve it only after the gateways' commit | The SDKs also assemble it from the registry, which must not depend on the gateways: they could hide an anchor |
| Mark each undecided round near the end of the log after a restart | A restarted registry node rules out no round, so every crash of the whole network would mark intact auctions |
| Mark them only if a registry majority has lost its files | Built and removed; see below |

**The attempt.** At its start, each gateway noted its last closed rounds, and asked the registry for the latest anchor among them that the log has. A node without any signature of it has lost files,
also if it was restored from a backup. If a majority had, the gateway marked the undecided ones of those rounds. Each case ran three times on real processes, with three registry nodes, three gateways,
a period of 200 ms and a margin of 3 s:

| After a crash of every node | Result |
|---|---|
| No file is lost | The anchor is kept, and nothing is marked |
| All nodes lose their anchor files | The round is marked, with nine others |
| The gateways lose theirs, and the registry's are from a backup of about 2 s before the round opened | The anchor is still lost without a mark |
| Only the registry loses its files | Ten rounds are marked, among them the one whose anchor a gateway then restored from its own file. A second such crash, of a healthy network, marked two or three more |

So it fixed one form of the bug, and marked auctions that had lost neither a bid nor an anchor after a lesser fault. A mark is permanent, and a client must opt in to read such a round.
Waiting for the other gateways' files would remove some of those marks, but not those of rounds that closed and were never countersigned: their disks equal those of the lost anchor.

By reading: while a registry node runs the previous version, only the second fix applies. And a lying signer can displace the copies of its own signature.

## The fourth fix

The two runs above need the same answer, and [a third state](../undecided-rounds.md) is true of both. The round is undecided, without a mark, until a client submits its copy:
`TestCrashThatLosesEveryCopyOfAnAnchorLeavesItsRoundUndecided`. The costs below are those of the first three fixes.

## Cost

One write with two fsyncs lies within the cutoff margin. A registry node with a hung disk is no signer, so two such nodes leave rounds unanchored.
A second such write follows at each gateway. An opening waits for it only if the anchor arrives just before the key, and for at most 250 ms. That delay was not measured.

The copies take 40 small messages among five registry nodes for each round and market, five or more to each gateway, and one to five writes at each registry node, which markets share.
They need no part of the cutoff margin. An anchor can be served about one transmission and one write later than before; that was not measured either.
While no registry majority can write, clients get anchors only from the gateways, and an opening waits for the commit, for at most 1 s.

## Tests

`TestCountersignatureIsSeenOnlyOnceItIsSynced` failed before, and so did an earlier form of `TestCrashThatLosesTheCountersignaturesKeepsAnAnchor`. `TestNoOfferDisplacesTheSavedSignaturesOfAnUnstoredAnchor` tests the new rule alone.

The third fix has `TestCrashThatLosesTheFilesOfARegistryMinorityKeepsAnAnchor`, `TestClientSeesACountersignatureOnlyOnceAMajorityHasSyncedIt` and
`TestAnchorThatTheRegistryHasNotCopiedIsServedOnlyOnceItIsCommitted`.
