# The TypeScript SDK's watch fell behind at ten rounds a second

A model-run tester saw `watchReleases` 70 to 95 s behind at a period of 100 ms, beside other work.

**Cause.** Each release cost a pairing equation, two hashes to the curve and two scalar multiplications, about 90 ms together. So a reader that was behind gained almost nothing.

**Fix.** Up to 8 releases of one epoch share an equation, with a random 128-bit coefficient for each key and signature. A single release takes the prepared path as before.
A node sends each live release in its own message, so the reader first merges the messages that have arrived. No poll starts while a batch is being verified, because it would repeat that work.

One run each, for 8 s, on 4 cores that a devnet with a period of 100 ms shared:

| Backlog | Before | After |
|---|---|---|
| 100 rounds at the start | 10.7 releases/s | 18.9 releases/s |
| The reader has paused for 10 s | 12.7 releases/s | 22.4 releases/s |

**What remains.** Hashing and parsing take about 40 ms for each release, whatever the batch. A thread that has less than about half of such a core still falls behind at this period.

**Cost.** The first release of a backlog waits for its batch, about 0.4 s. The event loop runs between its releases.

**Tests.** `release-batches.test.js` counts the equations for a backlog, which failed before with one for each release. It also covers errors that would cancel in a sum, and a change of the epoch.
