# Do the tests for known failures fail?

docs/design/testing.md names a test for each failure seen in a similar system. A passing test shows nothing until the failure makes it
fail, so each row's bug was planted in the product code, one at a time with `go test -overlay`, and the named test was run.

Most were noticed at once. These were not:

| Planted bug | Why the named test passed | Now |
|---|---|---|
| A share that precedes its trigger is dropped | The node also kept an early combined value from a peer, and used that | A new test delivers only shares |
| `tuvalo_spare_keypers` exports the live count | Tests read the status, and only checked that the metric exists | A new test reads the metric at 1, 0 and −1 |
| A dealing's polynomial has too low a degree | The threshold test makes its own polynomial | A new test interpolates the shares of a real DKG |
| A commitment of two zero coordinates is accepted | The cases used the identity's flagged encoding, which another check refuses. Only `curve`'s own test noticed | A new case |
| An absent keyper derives no share | Every keyper endorses in the interleaving test | Another test noticed, and is now named |
| The reference decoder accepts the identity as U | The admission test ran on the AVX-512 path | `pairing`'s test noticed, and is now named |
| A reloaded replica loses its newest roster | The named test changes no roster | Other tests of the same harness, which compares replicas after every command, noticed |
