# A bid that was refused as ROUND_FULL was stored after a recovery

**Found by** a model that checked a record of clients' requests.

**How it showed.** It filled a distant round while one gateway was down, and got `ROUND_FULL`. After a recovery from that gateway the same bytes got a receipt, in 2 of 2 runs.
A trader that has moved the order to another round then bids twice.

**Cause.** The refusal is final, but only the lost log knew that the round was full. It waited for no confirmation, and the registry's record had only the closed round.

**Fix.** The record names the open rounds that have refused a bid as full, and that refusal waits for a confirmation. A recovery makes those rounds refuse every new bid.

**Cost.** The bids that such a round has lost cannot be sent again, as in a closed round, and the traders' reserves of four bids end. The round is marked incomplete.
Telling the refused bids from the lost ones would take their hashes in the record, which has no bound. The record has room for 64 full rounds. Beyond that a call fails with an unknown outcome.

**Why a lost bid is not taken again.** The script that found the bug also expects that, but no promise does: promise 4 lets an acknowledged bid be lost in a marked round.
Take two runs in which bids A and B compete for a round's last slot, and each wins once. After the loss the survivor and the registry hold the same bytes in both, and a
resubmission carries no receipt. So A gets one answer in both runs, and taking it would store a bid whose refusal was final. A refusal is true in both: the bid is not in the round, and never will be.

**Tests.** `bidlog.TestRoundThatALostLogHadFilledRefusesNewBids`, `witness.TestRecordKeepsAFullRoundUntilItCloses` and `TestLyingKeypersMakeNoRoundFull` test the parts.
No Go test fills a round across a recovery, which takes 1.5 GiB. The script that found the bug does: the refused bid now stays refused, and so do the four lost ones before it.

## The same after a discard

**Found by** a model-run tester. It filled an auction's closing round, deleted that file at every gateway, and ran `admin recover --discard-lost-rounds` while the group had a leader. The refused bid then got a receipt, in 2 of 2 runs.

**Cause.** Only a rebuild repeated the full rounds. A discard empties the set's extent and the traders' reserved counts, which were all that made it full.

**Fix.** Before a discard, the gateway catches up and marks each lost set as full whose extent has used up the open part of the quota.

| Option | Verdict |
|---|---|
| The discard itself marks them | A stored log would replay to another state |
| A new command that does both | Atomic, but only from data format 6 on |
| Take the full rounds from the registry's record | It lacks a refusal that is still being confirmed |
| **The rebuild's command, for the extents in the state** | Chosen. The fifth version applies it too |

**Cost.** A lost set beyond 1,000,000 bids or 1.5 GiB takes no more bids, even if it has refused none.
The two commands are not atomic. By reading, a set could pass that limit and refuse a bid between them, through a gateway that does not yet refuse its bids as `SET_LOST`.

**Test.** `bidlog.TestDiscardKeepsAFullSetFull`, which failed before.
