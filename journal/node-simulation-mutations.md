# Which old bugs the node simulation finds

A [simulation](node-simulation.md) whose seeds pass may only be blind. So 37 mutations undo fixes from `journal/bugs`. **With 20 seeds each, it finds 12 and misses 25.**

## Method

Each mutation names the regression test of its fix, and all 37 made that test fail (`make check-nodes-mutations`). One did not at first: with unconfirmed receipts alone, its test passed.
It failed once the mutation also removed the later announcements of each close.

The counts are from `make simulate-nodes-mutations SEEDS=20` at commit 131839ae. A seed counts if it fails a check that it passes without the mutation. Unmutated, one of the 20 failed, with `wrong_refusal`.
A run took about 30 core-seconds on a busy machine, which limited the number. Twenty seeds miss a bug that one seed in twenty finds in 36% of attempts.

A mutation changes the rest of its run, so it can meet an unrelated bug. `bid_exposed` under the two mutations outside the SDK is such noise, and the single `undecided_round` cases probably are.
The other findings were judged by their checks' names, and not replayed.

## Found

| Mutation | Seeds of 20 | Checks |
|---|---|---|
| [access-follows-wall-clock](bugs/gateway-clock-decides-access.md) | 2 | no_recovery 1, valid_token_refused 2 |
| [access-unguarded-enrolment-undoes-revocation](bugs/late-enrolment.md) | 3 | revoked_trader_admitted 3 |
| [recovery-proofs-hide-marks](bugs/hidden-anchors-and-marks.md) | 14 | lost_anchor 1, lost_mark 14, undecided_round 1 |
| [registry-confirms-without-keypers](bugs/two-restored-registry-disks.md) | 6 | bid_exposed 1, lost_approval 5 |
| [registry-stale-schedule-denies-round](bugs/stale-nodes-denied-markets-and-rounds.md) | 10 | assignment_denied 9, undecided_round 1 |
| [replication-bare-majority-waits](bugs/restart-while-two-are-down.md) | 1 | late_opening 1 |
| [sdk-written-bid-counts-as-sent](bugs/go-bid-repeated-after-its-key.md) | 8 | bid_exposed 8 |
| [witness-duplicate-is-unconfirmed](bugs/receipt-from-a-cut-off-gateway.md) | 1 | lost_bid 1 |
| [witness-receipt-is-unconfirmed](bugs/restore-from-recent-copies.md) | 2 | lost_bid 1, revoked_credential_accepted 1, revoked_trader_admitted 1, wrong_lookup 1 |
| [witness-receipt-needs-no-keypers](bugs/restore-of-both-groups.md) | 1 | lost_bid 1, revoked_credential_accepted 1 |
| [witness-registry-accepts-silent-keypers](bugs/restore-of-both-groups.md) | 3 | anchor_status_changed 2, lost_anchor 3, lost_bid 3, not_idempotent 2, opening_changed 3, proof_changed 1, root_changed 2, undecided_round 1, wrong_inclusion 3, wrong_lookup 1 |
| [witness-restart-loses-reservations](bugs/marks-after-a-registry-restart.md) | 5 | unnecessary_mark 5 |

Seeds 21 to 35 ran for three mutations. Four found `witness-receipt-is-unconfirmed`, and none `witness-receipt-needs-no-keypers` or `recovery-commits-replaced-entries`. Three of those 15 failed unmutated.

CI demands that any of 100 seeds finds `recovery-proofs-hide-marks`, and stops at the first. A fixed seed would not survive the next commit.

## Missed

The reasons are from reading the code. An *unreachable* bug needs an action that does not exist, an *unseen* one breaks no check, and a *rare* one should need only more seeds, which is not shown.

| Mutation | Kind | Why |
|---|---|---|
| [access-act-is-unconfirmed](bugs/former-root-key.md) | unreachable | No action replaces the root key. Its one failing seed, `bid_exposed`, was another bug |
| [recovery-reopens-closed-rounds](bugs/recovery-reopens-closed-rounds.md) | unreachable | It needs a cutoff margin that outlasts a recovery. The longest here is 400 ms |
| [sdk-token-names-replaced-gateway](bugs/token-refused-by-successors.md) | unreachable | Every successor has a new URL |
| [sdk-release-is-not-relayed](bugs/keypers-cut-off-from-the-gateways.md) | unseen | Every partition counts as an outage of its targets, which suspends the deadlines. See the experiment below |
| [registry-exits-on-full-disk](bugs/registry-start-on-a-full-disk.md) | unseen | Any node may exit on a full disk, and counts as down meanwhile |
| [repair-skips-schedule-entries](bugs/damaged-schedule-entry-stays.md) | unseen | A lookup repairs what it reads, and no check reads the disks as `store verify` does |
| [anchors-live-round-ignores-log](bugs/live-round-without-its-anchor.md) | unseen | The answer is now `undecided`, which the checker allows before the end of a run |
| [anchors-wait-for-signers-disk](bugs/late-countersignatures.md) | unseen | The same |
| [access-read-is-unconfirmed](bugs/reads-at-a-cut-off-gateway.md) | rare | A gateway that clients still reach must miss one of the few revocations. See the experiment below |
| [replication-slow-leader-stays](bugs/leader-with-slow-storage.md) | rare | Receipts have no deadline, so the leader's disk must delay an opening by 3 s without reaching the older limit of 3 s for one write |
| [replication-lossy-leader-stays](bugs/leader-with-lossy-links.md) | rare | The highest loss rate must hit the gateways' leader alone, for long enough to delay an opening |
| [replication-hung-voter-sets-floor](bugs/hung-voter-blocks-elections.md) | rare | A disk must hang with an unsynced entry while all others restart. Syncs take at most 5 s |
| [replication-diverged-replica-stays](bugs/divergence-after-a-restore.md) | rare | An absent replica must have applied an entry that was never confirmed, and whose other holders are rolled back |
| [replication-dropped-connection-stays](bugs/dropped-peer-connections.md) | rare | Every other path must have failed too |
| [sdk-dropped-connection-stays](bugs/dropped-client-connections.md) | rare | All of a client's connections must be dropped. Making that likelier found nothing in 12 seeds, which is unexplained |
| [recovery-commits-replaced-entries](bugs/refused-bid-returns-from-a-deposed-leader.md) | rare | A deposed leader with an uncommitted bid must be the newest survivor, after that bid's refusal |
| [recovery-keeps-id-lookups](bugs/bid-stored-twice-across-a-recovery.md) | rare | A gateway must be paused between a bid's lookup and its proposal, throughout a recovery |
| [recovery-forgets-superseded-files](bugs/survivor-set-aside-early.md) | rare | The source of a recovery must lose its disk before its first snapshot |
| [repair-recovery-skips-scrub](bugs/recovery-misses-latent-damage.md) | rare | The only survivor must have unread damage in a settled round |
| [repair-refuses-rejoining-replica](bugs/damaged-rolled-back-gateway.md) | rare | A rolled-back replica must be damaged beyond its parity before the recovery |
| [repair-serves-releases-beyond-gap](bugs/releases-beyond-a-gap.md) | rare | A backlog must be interrupted, and computation takes no virtual time |
| [registry-survey-gives-up](bugs/schedule-forks.md) | rare | A restored registry must sign while the keypers are away. The confirmation may then still hide that from clients |
| [witness-round-is-unconfirmed](bugs/round-served-before-the-registry-knew.md) | rare | No receipt or lookup may confirm the position between a served round and a rollback, but the load never pauses |
| [anchors-served-before-sync](bugs/unsaved-countersignatures.md) | rare | The gateways must crash and registry disks be lost within milliseconds of an answer |
| [anchors-fetched-without-copies](bugs/anchor-search-without-copies.md) | rare | No gateway may have assembled the anchor when its signer is wiped |

## What was added before the count

| Addition | Reason |
|---|---|
| Rollbacks by 5 ms to 5 s, and power losses, while the other members or the keypers have a fault | Independent steps rarely let those that missed an update outlast its holders |
| Silently dropped connections | A partition also stops the new dials |
| Queries for the end of the schedule, and proposals that stay pending | The load uses only near rounds, and the operator repeats every approval |
| Valid and expired tokens, reads with a revoked credential, and late enrolments | Only administrative calls and bids were checked |
| A client whose writes are searched for its bids | No history shows that a refused bid was readable |

Their separate gains were not measured. Two first versions were wrong. Pending proposals of new root keys, from a threshold of keypers, made the registry refuse the exchange's approvals, as it should.
And the check of secrecy counted from the trigger time, although an outage of the registry delays the key.

**An experiment that was not kept** cut all gateways off from the keypers with the deadlines in force, and revoked a credential every 3 s. One of 12 seeds then found `sdk-release-is-not-relayed`, and one `access-read-is-unconfirmed`.
But three of the 12 failed unmutated, and two mutated runs reported `late_opened_at`. Those were not all explained.

## What the additions found in unmutated code

- [An old trigger with the age 0](bugs/bids-sent-after-their-key.md#an-old-trigger-with-the-age-0) made the SDK send bids after their key. Its seed passed with the fix.
- After the loss of a registry majority, `GetAssignment` answered the final `out_of_range` for a round whose assignment a client had seen, in 2 of 24 seeds. Its probe [counted registry nodes that were not current](bugs/restored-registry-denied-rounds.md).
  For the counts above, `assignment_denied` ignored denials during such a loss.

## Removing the checks' excuses

The node simulation counted a node as down at 30 ms per fsync, 1% loss, 50 ms of delay, any rate limit or any partial partition. A dropped connection suspended all deadlines for 4 s.
No promise has those conditions. The checker had six similar excuses.

### When a deadline applies

| Option | Verdict |
|---|---|
| No bounds at all | Impossible: no close commits within 3 s over a link of 2 s, or on disks of 5 s |
| Raise the limits per node | A partial partition still takes all its targets out, although their other links work |
| Bounds per pair of hosts, and a search for any connected quorums | Chosen. [Testing](../docs/design/testing.md#node-simulation) has the bounds |

A rate limit counts only while a segment waits for it. A release needs no timely disk at all: with fsyncs of 5 s at every keyper, or at every registry node, it took 20 ms.
With every disk at the bound of 250 ms a round opened in 0.8 s, with every link at 150 ms in 0.6 s, and with 5% loss everywhere in 0.6 s.

The first version gave a dropped connection no allowance. One seed then dropped those of the gateways, the clients and the registry within 3 s, and each cost its own detection.
A drop now restarts the deadline, as an outage without length.

### The checker

| Rule | Before | Now |
|---|---|---|
| A backlog's release | 10 s for ten minutes at 100 ms | 3 s at any period |
| A refusal as unscheduled | In any outage, and for an epoch after it | Without a registry leader or 22 keypers, and for 3 s |
| A round behind a large one | That round's deadline | Also its own, which the recorder checks with `OpenRound` |
| An undecided round | Excused by any later restart of a registry majority | Only by one before the round should have been decided, or with a recovery of the gateways |
| A late `opened_at` | Any size, if an outage overlaps | 1 s after the outage |
| An early `opened_at` | Before the end of an outage | Also before any node served the round, by polls during a stall |

No scenario has run at full size with these rules. The rule for an early `opened_at` has only been seen to fail on a changed history.

### The experiment that had been dropped

[It](#what-was-added-before-the-count) failed 3 of 12 seeds, whose outputs were not kept, so those three stay unexplained. We repeated it at b5519613: each seed's plan, a cut between one market's gateways
and all keypers for 20 s, and a revocation every 3 s. None of 12 seeds failed. The cut is now an action of its own and a fixed plan.

### What failed

Of 1,000 seeds at 45df69ae, 28 failed. The table also has four failures of the old simulation at ee7805b7. Several were judged by their events and not replayed.

| Cause | Seeds | Outcome |
|---|---|---|
| [Dropped connections of the gateways](bugs/dropped-connections-missed-the-deadlines.md) | 1260, 1295, 1558, 1912 | Fixed, except for the Raft lane |
| [A roster change at a release](bugs/roster-change-delayed-opened-at.md) | 1827; at ee7805b7, 160 and 595 | Fixed |
| [A failed empty flush](bugs/empty-flush-repeated-at-once.md) | At ee7805b7, 467 | Fixed |
| [Every copy of a round's decision is lost](bugs/final-anchor-status-was-lost.md) | 1039, 1650, 1831, 1853; at ee7805b7, 190 | Open, and not excused |
| The gateways' leader sends 4,000 bytes/s for 2 s, and is not replaced: 3.02 s | 1949 | Open, without a fixed plan |
| Keypers reach no clock over dropped connections, so `opened_at` is up to 1.9 s late | 1143, 1294, 1379, 1662, 1843, 1869 | Promise 6 allows it. They now count as absent for 2.5 s, for that rule alone, if [no majority of the clocks is left](review-of-changed-checks.md#made-strict-again) |
| An auction's proof waits while the gateways are cut off from the keypers | 1883 | Only the plaintext has a promised deadline. The cut now suspends the proof's |
| The new separate opening named a node, which the checker took for a surviving gateway | 1118, 1509, 1668, 1770 | Our mistake, corrected |
| A further loss overwrote the start of an automatic recovery | 1467 | The simulation's mistake, corrected |
| A second recovery restored an anchor that the first had lost | 1580 | The checker's mistake, corrected |

This page does not cover 1230, 1651, 1691, 1779 and 1918. A fixed plan also found that [a late bid ends its client's watches](bugs/late-bid-reset-ended-the-watches.md).

### Which of this round's fixes it finds

**With 12 seeds each at 71f0632a, it finds 2 of 11 mutations.** No seed failed unmutated. Twelve seeds miss a bug that one in twenty finds in 54% of attempts.
The nine new mutations each fail their regression test. The reasons are from reading the code.

| Mutation | Seeds | Why it is missed |
|---|---|---|
| auction-lock-ends-halt | 2 | |
| consumer-holds-back-no-round | 1 | It undoes no fix, and shows that the consumer's check can fail |
| auction-ends-before-its-opening-round | 0 | Rare: a consumer, and a restart of the gateways across an opening |
| auction-calls-are-not-relayed | 0 | Rare: the registry's leader must lack keypers for seconds at a lock |
| auction-is-shown-before-it-is-held | 0 | Rare: a repetition and a bid within one round trip of the registry |
| auction-fetch-waits-for-silent-source | 0 | Rare: a stalling keyper must be the source at a lock |
| witness-keyper-confirms-before-its-sync | 0 | Rare: the keypers must lose power within a sync of a restore of both groups |
| witness-close-is-not-relayed | 0 | Rare: a restore of both groups during the cut |
| registry-clock-query-keeps-old-roster | 0 | Rare: one of 1,000 seeds met the bug itself |
| recovery-repeats-no-enrolment | 0 | Unseen: the simulated traders enrol again after a refusal, or before every backup |
| repair-wiped-gateway-is-complete-without-a-vote | 0 | Unseen: the simulated operator waits for the vote itself |

Still unreachable are a rotation of the root key, the wipe of all gateways, damage to one segment at a majority, over 7 keypers, and a registry node or gateway that stalls or pads.
Keypers are wiped beside a restore of both groups only as a run's first fault, because the simulation does not know how many confirmed each bid.
