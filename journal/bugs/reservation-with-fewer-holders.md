# A receipt could have more holders than its round's reservation

Found by reading promise 4: if W keypers confirmed a bid, W − 22 of them may be wiped.

**How it showed.** Of four keypers with threshold 3, two are cut off while round 501 is reserved. They return, a third stops, and three confirm a receipt for that round.
One of those is wiped, and both groups are restored. The market detected the restore, but marked only rounds 2 to 5.

**Cause.** W counted the holders of the position. The reservations are another register, which a gateway wrote again only when it extended them, every 15 s.
A keyper copies its peers' registers at its start, but not after a partition or a pause. The term starts had the same gap until the next election.

Our first guess was a window of 17 s. But a resent bid, a lookup or a list gets its receipt from any gateway, and one that did not admit the bid may never have reserved its round.

| Option | Result |
|---|---|
| Write the reservations again when a keyper returns | Not built. A receipt can overtake that write |
| Put them into the record | Not built. Up to 256 ranges and 5,000 term starts would travel and be written with every position |
| Remember at the gateway which keypers hold them | Not built. A write stops waiting after 43 answers, so the other 21 are unknown, and a wipe makes the list wrong |
| **The position names the versions that it needs** | Chosen. A keyper that lacks one says so, and is sent the entries within the same call. Otherwise no message or fsync is added |

A gateway now also reserves the open round of a stored bid before it signs a receipt for it. For a distant round that costs one synced write, as a first bid does.

Tests: `recoverytest.TestEachKeyperThatConfirmsAReceiptHoldsItsReservation` and `quorum.TestDependencyToleratesAsManyWipedKeypersAsTheLaterWrite`.
