# The seeded simulation

## Problem

Each protocol package had its own tests, and the release machine had a seeded cluster. Nothing ran triggers, the DKG,
the schedule, erasure and release together under faults, and nothing demanded progress from a bare threshold.

## Options

| Option | Verdict |
|---|---|
| Whole nodes in `testing/synctest` | Not tried. Goroutine order, `select` and map iteration are not seeded, so a seed would not reproduce a failure |
| A second driver for the release machine | Rejected as a twin of `releasetest.Node`. That cluster got hooks for an external registry instead |
| The packages without I/O, on one event queue | Chosen. The price is that the loops of `follower` and `epochkeys.Manager` are modelled, not run |

Real cryptography sets the cost. In a profile of 99 seeds with the real DKG on 4 to 10 keypers (0.32 CPU-seconds per
seed), the participants took 41% and Ed25519 verification 19%, although each DKG entry is verified only once for all
nodes. With the model a seed costs 0.05 s at 4 keypers, 0.26 s at 19 and about 1 s at 64. So half of the seeds run the
real DKG, and only one in 100 runs real threshold signatures.

Lying dealers need no switch in `dkg`. A bad dealing comes from a real participant whose session encrypts to a wrong
key. A false complaint comes from a real participant on a private board, where one honest dealing has been rebuilt
with a bad share. Both rely on details of `dkg`, so `TestSeeds` fails if complaints or repairs stop occurring.

## Bugs found

All four broke promise 3.

**Wiped keypers never signed again after an erasure.** A keyper signs a round only once it knows all earlier keys. With
a threshold of empty disks and no other holder in reach, it waited for keys whose secret shares were erased. This
showed in 2 of the first 800 seeds. An erasure proves that its rounds were released, so the machine now skips them.

**Liars could cheat a keyper that was 100 ms slow.** The leader closed the complaints 100 ms after a threshold had
reviewed, and the liars counted towards that threshold. The victim's late complaint then needed 43 repairs, of which
only 42 could be honest. The epoch never opened although 43 honest keypers were up all the time. The first version of
the simulation hid this twice: every keyper computed instantly, and liars spared healed keypers, "because of the known
limit on repairs". Removing both showed it. The leader now waits for every connected keyper's review for 5 s + n² ms.
That timeout does not double with failures: a first version that did would have let one silent keyper hold the DKG
for 40 s after three aborts. Two planner tests had a silent, connected keyper and demanded an unextended epoch. They now disconnect
it, and a new test demands the wait and the unchanged horizon.

**Range sync tried liars one at a time.** With 21 liars that advertise a round and stay silent, and one honest holder,
each wrong choice cost 400 ms. Random faults never got there: the longest recovery in 40 seeds of 64 keypers was 1.3 s.
Adding a mass disk loss at the healing and a coordinated strategy for the liars raised it to 2.84 s in 100 seeds. A
directed test then exceeded 3 s. The hedge now widens to 1, 1, 4, 16 and 64 peers.

**One lost announcement stalled a keyper for 5 s.** The registry repeated its schedule and board heads every 5 s, to
save idle CPU time. A wiped keyper that missed one had triggers but no schedule. This showed in 1 of 1,843 seeds. On the
real mesh it takes a full queue or a failed fetch. The interval is 1 s again. Asking on demand would be cheaper, but needs
a new request for the board head.

The lesson of the second and third: a uniform fault mix finds little. Watch the margin, not only the verdict, and distrust
every restriction that was put on the adversary to make the runs pass.

## The repair limit stays

A keyper that was cheated while absent, and returns as one of exactly 43, cannot be repaired. The bad dealer's
polynomial has degree 42, and the 42 other shares leave its value at any further index uniformly distributed. No
protocol among the live keypers can find it.

| Way out | Why not |
|---|---|
| Drop the dealer after the fact | It changes the key, to which bids are already sealed |
| Demand 64 endorsements | One absent keyper would stop every key change |
| Publicly verifiable encryption of the shares | It works, and removes complaints altogether. It replaces the DKG with one that has range proofs for 64 × 64 chunked shares. Not built or measured |

[absent-keypers.md](absent-keypers.md) has further options, with costs.

## False alarms

- A fifth of the first seeds had no trigger at all. The simulated clock samples lacked the roster version, so an added
  registry node never joined.
- Liars that the healing made honest did not post the repairs that they had withheld. They now restart.

## Runs

Seeds 1 to 10,000 passed on the code of the commit "Repeat the registry's heads every second" together with "Sign past
erased rounds, and widen the hedge of a range request". Two later changes of the release machine, up to 26fff0e, were
covered by seeds 1 to 5,000. The longest recovery among seeds 1,501 to 5,000 was 2.06 s.

The 10,000 seeds took 40 CPU-minutes on a Zen 5 machine.

| | |
|---|---|
| Rounds released | 309,063 |
| DKGs activated, aborted | 23,177, 2,187 |
| Complaints, late complaints, refused false complaints | 6,996, 806, 6,221 |
| Erasures, changes of keypers, changes of a registry node | 12,997, 1,262, 1,656 |
| Runs that hit the limit "liars and absent keypers count together", so that all keypers were healed and made honest | 1,108 |
| Longest time from the healing until every healed node served the round then due | 2.01 s, virtual |
| Longest release of a round that fell due 3 s or more after the healing | 0.5 s, virtual |

One seed with the real DKG at 64 keypers (30 CPU-seconds) and two with real signatures at 16 passed too.

## Planted bugs

Each was compiled in alone and found within seeds 1 to 999. The unchanged code passes those seeds. The one-at-a-time
hedge is not in the list, because only its directed test has shown it.

| Check | Planted bug | A seed that finds it |
|---|---|---|
| `one-share` | key share of another round | 999 |
| `one-share` | repair interpolates the wrong index | 979 |
| `saved-first` | key share bypasses the store | 1 |
| `saved-first` | secret share is not saved | 1 |
| `not-early` | request is answered before the trigger | 220 |
| `not-early` | one tick is a trigger | 231 |
| `not-early` | tick signature is not verified | 994 |
| `not-early` | fastest clock is trusted | 998 |
| `cutoff` | old probe answer counts | 999 |
| `cutoff` | lowest probe answer counts | 228 |
| `one-release` | claimed release is not verified | 162 |
| `one-release` | combined value is not verified | 1 |
| `schedule` | assignment skips a round | 1 |
| `schedule` | restarted replica forgets its boards | 225 |
| `deadline` | lost shares are not requested | 999 |
| `deadline` | ranges are not fetched | 226 |
| `deadline` | late epoch is not extended | 743 |
| `deadline` | slow review is not awaited | 19, with a slow reviewer |
| `deadline` | erased rounds are awaited | 193 |
| `in-order` | later round is signed first | 1 |
| `progress` | stalled DKG is not aborted | 1 |
| `progress` | nobody posts a repair | 533 |
| `secrecy` | false complaint is accepted | 891 |
| `secrecy` | repair reveals every dealer | 999 |
| `secrecy` | too few dealers qualify | 993 |
| `erasure` | vote precedes the synced releases | 999 |
| `erasure` | one vote erases | 999 |
| `erasure` | keyper erases one epoch more | 999 |
| `erasure` | successor board is pruned | 1 |
| `attestation` | attested time precedes the trigger | 884 |
| `attestation` | old rounds are not backfilled | 1 |
| `no-error` | minority signs an assignment | 1 |

## A variant for the slow reviewer

Seeds 1 to 999 stopped finding "slow review is not awaited"; at c75aba3 only seed 931 found it. The violation needs a
board of version 1, a connected keyper that reviews late and has a bad share, and liars that withhold their repairs and
shares while exactly a threshold of honest keypers runs. Each condition was sampled independently.

Dropping the mutation was rejected. A board of version 2 only aborts and is retried with coverage: the variant below,
run with such boards, passed 100 of 100 seeds with the bug. But the registry still finishes a stored board of version 1.

The seeds whose boards all have version 1 (3 modulo 8) now run a second time with all those conditions set. The bug
fails 8 of the 13 such runs in seeds 1 to 100. The unchanged code passes all 400 in seeds 1 to 3,200, at 0.4 CPU-seconds
each. The other 132 runs of seeds 1 to 99 have the same trace hashes as before.
