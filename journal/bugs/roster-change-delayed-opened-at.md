# A roster change made a round's `opened_at` a period late

**Found by** the node simulation: seeds 160 and 595 at ee7805b7, with `late_opened_at` of 1.004 and 1.009 s.

**How it showed.** A roster change was committed within 50 ms of a release, while one or two registry nodes were silent. Every keyper dated that round with the next one.

**Cause.** A clock answer under a later roster does not count. The keypers had sent their queries under the old roster, so no answer counted, and each query waited 2 s for the silent nodes.
An earlier fix let the queries overlap, which helps only the next release. The first guess for seed 160, a dropped connection, was wrong.

**Fix.** A query that gets such an answer starts again as soon as its node has a later roster, within the same timeout. A false claim of a later roster shortens nothing.

**Cost.** One more query at a roster change.

**Test.** `registrysync.TestClockQueryStartsAgainWithANewRoster` failed before. This was not reproduced with real processes.
