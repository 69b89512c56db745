# Checking the workers' pairings in a batch

## Problem

AES-GCM does not commit to its key, so a worker that returns keys can choose between two outcomes of a crafted bid
([wrongly-sealed-bids.md](wrongly-sealed-bids.md)). The client therefore computed every pairing itself, and the open p99 of `peak` at one site
rose from 77 to 403 ms. [The design page](../docs/design/verified-keys.md) has the check that lets workers compute them again.

A prototype had shown that it fits in about 15 µs per bid. This page has the choices made while building it.
Times are from four cores of a Zen 5 virtual machine that other jobs shared. A pairing took 65 to 95 µs on it, depending on that load.

## Result

`BenchmarkVerifiedRound`, 14,000 bids, in µs of the process's CPU time per bid. "After" includes the eight pairings, the keys, decryption and garbage collection.

| Arithmetic | Before the trigger | After | From the last key to the verdict |
|---|---|---|---|
| AVX-512, three runs | 30.0, 29.5, 26.9 | 16.2, 15.8, 14.8 | 0.8 to 1.0 ms |
| AVX2 | 53 | 21 | 1.2 ms |
| gnark-crypto | 97 | 38 | 2.3 ms |

The goal was 15 µs after the trigger, and two of these three runs miss it. In the profile the bucket multiplications take 5.8 µs, decompression 3.0,
the key 2.1, the conversion to limbs 1.1 and decryption 0.6. The eight multiplications alone are 3.5 µs at the kernel's best speed.

## Decompression

The prototype evaluated `(b + s³) / (b − s³)` with an inversion in Fp6, in generated vector code, and compressed with another such inversion, for 3.9 µs on its machine.
Over Fp4 the norm of the denominator lies in Fp2, since that is the torus's equation. Expanding the quotient leaves two inversions in Fp2, which a batch shares,
and about 50 multiplications in Fp. Compression reads `b0` and `b1` off three coefficients of `z`.

| Per value | µs |
|---|---|
| Compression, 16 at a time | 1.0 |
| Decompression, 64 at a time | 3.0 |

That is cheap enough to write once, on gnark-crypto's field, for every CPU. It also removed a planned step: no kernel touches a value on its way to the key,
so a bid that does not decrypt needs no second opinion. Vector code might save 1.5 µs, but would need that step again.

## Buckets

A test has 128 buckets, one for each magnitude of a weight. Folding them into the product takes 0.26 ms with AVX-512, 0.36 with AVX2 and 0.68 without a kernel.

| Option | Work after the last value | Built |
|---|---|---|
| A set of buckets for each thread, one test in each lane | About 256 vector multiplications on every thread, or 1 to 2 ms by estimate; 786 kB each | no |
| One set, with a mutex for each test and eight values in the lanes | One fold for each test, in parallel | yes |

Eight values must have eight different buckets. Ending a batch at the first conflict would fill 7.4 lanes on average, so a conflicting value waits for the next batch.
At most eight threads multiply at once, which bounds one round to about 1.4 million values a second.

## Addresses that depend on the weights

| µs per bid | Buckets | Table scans |
|---|---|---|
| Sums in G1, before the trigger | 3.4 to 5.3, for the additions alone | 11 to 12 |
| Products, after the trigger | 4.7 to 5.8 | 9.7 to 12.5, for the multiplications and scans alone |

Scans need 4-bit digits, so they take 24 group operations for 8. I first assumed that both sides need them or neither does. But a weight that leaks after its value
has arrived helps no forger: the last wrong value still has to be chosen without its own weights. So the sums scan, off the critical path, and the products keep their buckets.
A replay has no time before the trigger, and pays those 7 µs in full.

The sums add in affine coordinates with shared inversions. A trader can submit `U` twice, or `−U`, which would make an addition exceptional for some weights
and so reveal them. Every partial sum therefore starts from a secret point.

## Smaller changes

| Change | Before | After |
|---|---|---|
| HKDF as two HMACs on the stack: CPU per bid after the trigger | 18.9, 18.2, 18.7 µs | 16.2, 15.8, 14.8 µs |
| The same: allocation per round of 14,000 | 76 MB | 48 MB |
| Ten bids without the check, from points decoded ahead and on two threads: median of 101 | 3.1 ms | 2.0 ms |

The check costs about 6 ms of CPU for any round, mostly its eight pairings, which is why a small round skips it.

## Workers

The values have calls of their own, because an older worker would ignore a new field, wait for the trigger and answer with keys. I expected every older worker
to answer `unimplemented`. A gateway checks a credential's scope first, so it refuses an unknown call as `permission_denied` and logs that. `WatchOpening` therefore announces the call.

A waiting request holds its decoded points and its response, about 500 bytes per bid. Beyond 524,288 such bids, a request prepares nothing until its round key exists.
