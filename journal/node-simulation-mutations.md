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
