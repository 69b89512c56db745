# Two files of the state had no parity

**Found by** the node simulation: `no_recovery` in seed 1918, at commit 45df69ae. Its `lost_bid` only says that the round never opened.

**How it showed.** All four gateways lost power 40 ms after a start, and got one flipped bit in each of 13 to 23 files. Three then failed with `malformed manifest file`.
The fourth had a damaged log entry that the others had received only as a snapshot. The market waited [for an operator](two-damaged-survivors.md).

**Causes.** Each start of Pebble writes a new manifest, on which the whole state depends. It got its parity only from the repairer's next pass.
Reading that code showed a second gap, which no seed has hit. Pebble's `OPTIONS` file never had parity while it was current, because it is written under a temporary name.
One flipped bit in the comparer's name made the database unreadable, so the replica needed a peer's state.

**Fix.** A start writes the manifest's parity before the marker names that manifest. Pebble is given an empty `OPTIONS` file: it reads that only to compare the comparer,
the merger and the WAL's directory, which no version has changed. The format is unchanged.

**Cost.** One more fsync whenever a state is opened.

| Rejected without being built | Why |
|---|---|
| Run the repairer's first pass at once | The seed's power loss came before the replica ran |
| Write parity at every sync of a manifest | It adds an fsync to each flush and compaction, and the flush would wait for the scrub, which holds the directory's lock |
| Parity for `OPTIONS` | It protects bytes that nothing needs |

**What remains.** Records that a running replica appends to its manifest, and a manifest that it rotates, get parity with the repairer's next pass.

**Tests.** Both cases of `store.TestDamageAfterAPowerLossDuringARestartIsRepairedLocally` failed before the fix. The fixed plan `damaged-new-manifests` repeats the seed's fault.
