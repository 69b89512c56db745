# A failed empty flush was repeated without yielding

**Found by** the node simulation: seed 467 at ee7805b7 ended in a livelock, when every registry node got a full disk.

**Cause.** Pebble repeats a failed flush at once. Our delay is in the creation of a table, but an empty flush creates none, and the manifest's writer returns its first error again without a write.
A real node spins until it has closed the database, which follows the failure at once. In the simulation that close waited for a sync, and the loop kept virtual time from advancing.

**Fix.** The error handler yields. It runs under Pebble's lock, so it cannot sleep.

**Test.** That seed passed with this one line added to ee7805b7. There is no regression test.
