# The baseline

`baseline` stands for commit **a6d015105690**, the first on which the main job ran end to end and the cryptography had its vectors. Later versions are measured
against it. It has Connect streams on the mesh, all-to-all shares, gnark-crypto's pairing and plaintext delivery. It was never a deliberately slow version: its DKG, sealing
and share combination were already tuned.

Its first `peak` run, a few commits earlier and on a machine with other work, opened all 299,955 acknowledged bids, with p99 latencies of 960 ms (open), 358 (release) and 388 (acknowledgement).

## Against 8b09468

`peak`, alternating, on an idle 32-core Zen 5 machine. Each side ran its own `tuvalo-bench`, with the same load. p50 / p99 in ms.

| Run | Open | Release | Acknowledgement | CPU per round: keyper, registry, gateway |
|---|---|---|---|---|
| `baseline` 1 | 238 / 736 | 93 / 173 | 7.0 / 276 | 41, 569, 3,050 |
| 8b09468 1 | 63 / 133 | 29 / 45 | 4.2 / 43 | 28, 232, 1,585 |
| `baseline` 2 | 248 / 756 | 93 / 143 | 7.3 / 262 | 41, 575, 3,062 |
| 8b09468 2 | 64 / 142 | 29 / 48 | 4.5 / 41 | 29, 248, 1,654 |
| `baseline` 3 | 251 / 797 | 97 / 141 | 8.0 / 305 | 42, 570, 3,063 |
| 8b09468 3 | 69 / 148 | 32 / 55 | 4.7 / 41 | 30, 256, 1,678 |

The open p99 is 5.3 times lower at the median. An earlier `baseline` run, 783 ms, belongs to a series that we stopped for a bug fix.

## Against 6bbe14f, without AVX-512

A second idle 32-core EPYC machine, p99 in ms. The first `baseline` run waited 124 CPU-seconds for its host.

| | Open | Release | Acknowledgement |
|---|---|---|---|
| `baseline` | 1,886, 713, 910 | 222, 165, 213 | 565, 279, 299 |
| 6bbe14f | 817, 811, 770 | 63, 73, 90 | 109, 160, 73 |

So the gain in the main number is the pairing kernel's. Everything else bought release and acknowledgement latency, partly by letting the pairings wait at a lower priority.

## Where a round's time goes

Temporary timestamps in the gateways, at `peak`: the key is known 6 to 15 ms after the trigger, a pairing costs 115 to 185 µs of CPU (82 on an idle core), and a stripe of 800
bids ends at 45 to 80 ms. Its pairings alone would take 18 ms of the machine. We had expected delivery or the close to hold the difference, but the stream ends within a
millisecond or two of its last pairing. The pairing threads wait for cores that the keypers' signature stage, admission and the generator hold. A gateway's profile is flat: system calls 21%,
the scheduler 11%, pairings 10%, Pebble reads 9%, signatures 7%.

## Not done

- A keyper uses 21 ms per round against a target of 12. With two threads it was 16 to 18 ms at `peak` without DKGs, but the backlog needs the eight. A timer slack of 1 ms saved 4 ms in one run.
- After a mass restart, the returning keypers' handshakes, DKG boards and range verification run at normal priority. Lowering it is the obvious next experiment.

## Against 0a23b16

Open p99 of `peak` in ms, alternating on an idle machine.

| Runs | Old | 0a23b16 |
|---|---|---|
| Against `baseline` | 662, 632, 648 | 192, 184, 176 |
| Against 18f1e5e, 45 minutes later | 146, 134, 155 | 152, 149, 145 |

The first row looked like a regression from the 133 to 148 ms of 8b09468, whose code 18f1e5e has. The second shows that the same binary varies by a quarter with the host, and that the two versions do not differ
beyond that in the busiest round. The median fell from 64 to 57 to 60 ms, and the acknowledgement p99 from 36 to 39 ms to 28 to 33.

## A slow host

The same binaries on the same virtual machine differ by up to 2.5x between hours, with the guest idle before each run. `peak`, p99 in ms, alternating within each series:

| Series | Version | Open | Release | Acknowledgement |
|---|---|---|---|---|
| 1 | `baseline` | 632, 648, 662 | 123, 126, 143 | 239, 251, 255 |
| | 0a23b16 | 176, 184, 192 | 42, 44, 47 | 31, 34, 38 |
| 2 | `baseline` | 631, 1,000, 1,302 | 173, 222, 228 | 290, 487, 657 |
| | 2b01268 | 188, 197, 206 | 60, 63, 74 | 46, 50, 66 |
| 3 | `baseline` | 1,573, 1,677, 1,703 | 201, 233, 312 | 472, 710, 770 |
| | 0a23b16 | 254, 305, 320 | 72, 86, 100 | 60, 72, 87 |
| | 42ac1e7 | 161, 205, 245 | 63, 66, 80 | 42, 43, 63 |

Series 2 looked like a regression of the release latency, so series 3 included the older binary, which was no faster. Nothing on the live path changed between the two, so we do not claim 42ac1e7's lead either.
The gain over `baseline` is 3.5x in the first series and 8x in the third, by the medians; quote the smaller.
