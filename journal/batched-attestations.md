# One signature for 3.2 s of rounds

## Problem

A gateway keeps every round for good. At a period of 100 ms and 64 keypers, that is 1.75 TB a year. The target is at most twice the permanent bytes of one-second rounds.
Every keyper must still sign every key, one round's proof must verify alone, and `opened_at` must keep [its meaning](opening-time.md).

| Permanent bytes of a round with bids, from the formats | |
|---|---|
| Release, in the round log | 293 |
| Settlement | 129 |
| Anchor with four votes, with its record header. Denials take less | 361 |
| **Floor, without any attestation** | **783** |
| 64 attestations of 74 bytes, in two records | 4,770 |
| Total | 5,553 |

The budget is 11,106 bytes a second, and ten rounds use 7,830 of it before any attestation. No way of attesting gets below 1.41 times.

## Options

Only the last was built. The figures are computed for 64 keypers.

| Option | Times the one-second bytes | Objection |
|---|---|---|
| Keep only 43 attestations | 7.2 | It also loses the later signers |
| Half-aggregate the Ed25519 signatures | 6.4 | Half of each signature stays |
| One BLS multi-signature per round | About 1.7 | Keypers need new keys and a G2 signature per round, and distinct times take 43 pairings to verify |
| Batches of one second | 2.4 | This was the first guess. It had counted only attestations |
| Batches of 16 rounds | 2.1 | |
| One time for a whole batch | 1.7 | `opened_at` would be up to 3 s late |
| Batches that each keyper ends on its own timer | 1.8 | A round's attestations would lie in the records of other rounds, in another order for each. The rules for a proof's order after a salvage would need a second form |
| A tree for each keyper, with the times in its leaves | 1.8 | A gateway would rebuild 64 trees for each proof |
| Single attestations first, replaced by a batch later | 1.8 | A served proof would change |
| **Batches of 32 rounds that the schedule fixes** | **1.80** | A proof waits for the last round of its batch |

## Design

All keypers sign the same tree of releases, and their own list of times. A time takes one byte while it is within 63 ms of the previous one plus the period.
So a keyper's batch takes 109 bytes instead of 2,368. If every time took two bytes, the ratio would be 1.92.

A batch is stored as the attestation of its first round. The inbox, the cursors, the command, the archive record, repair and salvage therefore treat it as they treat a round.
The gateway adds the index and the path when it reads, from the releases that it keeps anyway. The extra bytes are one field of `Attestation`, so no file format or verifier call gained a parameter.

- **The time is never early.** It is the saved time that a single attestation would have had. The leaf names its round and the signed digest the first round, so no other round's time can be claimed.
- **A proof never changes.** The roster of the epoch and the assignment fix the batches, and neither changes. A round never has both kinds of attestation.
- **A valid first round makes a valid batch,** because the gateway computes the root itself and counts the times. It verifies one signature.
- **A keyper saves no signature.** The saved releases and times determine it. After a lost disk it signs later times, as before, and its first archived attestation counts.
- **A recovery that cannot verify a batch's signers marks all its rounds.**

The version is a field of the roster, because keypers, gateways and verifiers must agree on it for each round, and the operators already approve rosters.
A flag in the gateways' log would have kept older trading clients working. But the exchange alone would control it, and a restore of the gateways could take it back under the keypers.

## What it costs

- A proof is ready up to 3.1 s later. If releases stop inside a batch, its rounds have their threshold signature and anchor but no proof until releases resume.
  If they never do, as when the committee is lost, up to 31 rounds stay without one. [That was fixed later](bugs/unfinished-batch-had-no-proofs.md).
- Clients from before version 2 cannot verify the roster, and stop.
- A proof's signers are the first threshold for the batch, not the earliest for each round. The median can be later by the spread of the keypers' times.
- An exported attestation has about 195 more bytes.

## Hazards found while reading the callers

- A lying keyper could have sent an attestation of a batch that had not ended. The wait for its releases would have dropped every earlier one of that pass.
- Insertions were told from other records by their size, which batches do not have in common.
- A stream with `--export-dir` waited a second for each proof before it went on. It now saves a batched round as pending at once.
- The check that skips the registry for an unchanged proof looked under the proof's round, where a batch has no changes.

## Measurements

One devnet with 7 keypers, 5 registry nodes and 3 gateways ran empty rounds at a period of 100 ms, on four cores of a loaded machine. Epochs lasted 8 s, so a DKG is included and many batches were cut short.
The version alternated, and each figure covers 161 rounds. All 1,703 proofs across the five changes verified offline.

| Per round | Version 1 | Version 2 |
|---|---|---|
| CPU of a keyper, ms | 7.1, 7.3, 7.3 | 6.5, 7.1, 6.9 |
| CPU of a registry node, ms | 10.9, 11.4, 11.4 | 9.6, 10.7, 10.3 |
| CPU of the busiest gateway, ms | 18.6, 20.1, 19.9 | 15.9, 17.7, 16.5 |
| CPU of another gateway, ms | 16.7, 17.0, 17.3 | 14.0, 15.8, 15.1 |
| Archived bytes of attestations | 556, 552 | 34, 34 |
| Archived bytes of an anchor | 361 | 361 |

The registry handles no attestation, so its gain of 6 to 12% is probably from the shared cores. Only the gateways gain more than that.
Each of 80 whole batches in those proofs had one byte for every time. The ratio of 1.80 is computed from these record sizes; 64 keypers were not run.

`BenchmarkVerifyBacklog` verifies 43 of 64 keypers on one core. A round costs the gateways' leader 0.88 to 0.98 ms with version 1, and 0.04 ms with version 2.

The node simulation first selected version 2 in some of its existing seeds. All 21 that were tried passed, with batches of only 2 and 4 rounds that started late in a run.
After a rebase, seed 9 then ended in the known stall of a registry without an intact replica, which began before any batch. The added roster change had shifted its faults.
Version 2 now has the seeds from 1,000,000 on, whose epochs are short enough for most faults to hit batches. The first seven pass. The earlier seeds keep their workload.
