# A full disk made a replica's state database spin

Found by the [node simulation](../node-simulation.md): virtual time stopped, and one run had started 1.7 million goroutines.

## How it showed

Pebble repeats a failed flush at once, in a new goroutine, until the database is closed. On a real machine that takes a core meanwhile.

The first attempt treated it as a flaw of the model, and made each failed disk operation take 1 ms. Another seed still hung:
after its first failure the database refuses writes without asking the disk.

## Fix

A failed creation of a file waits 20 ms before it returns. Waiting in the error handler was rejected, because Pebble calls that with its mutex held.

Test: `replication.TestFailedFlushIsNotRepeatedWithoutADelay`.
