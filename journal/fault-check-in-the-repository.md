# A fault check in the repository

**Problem.** [The last fault check](fault-check-with-auctions.md) was not committed, so nobody could repeat it. Its successor, by a model-run tester, lacked the archive.
That one is now `internal/testing/faultcheck`. [The design](../docs/design/testing.md#fault-check) has the commands.

## Decisions

- **The checker stays in Python,** and reads only the record. Extending the Go checker of the scenarios would have shared the product's types, and the assumptions of its authors.
  The recorder uses the product's code to verify signatures and evidence.
- **Every rule has a corruption.** The test finds the rules in the checker's source, so a new one without a corruption fails it. The tester's version had 25 corruptions.
- **The corruptions edit a committed history.** A fresh one does not always have the events that they need, such as a halt with bids, so CI would be flaky.
  The test showed at once that both drand rules were vacuous at a period of 500 ms, at which that API is off.
- **CI kills and pauses only minorities,** and does not fail on deadlines. It needs no root. Three runs on 2 busy cores took 56 to 63 s.

## Changed rules

| Rule | Before | Now |
|---|---|---|
| A proof changes | Excused by any recovery | Only with `may_have_changed` |
| A second `received_at` | Excused by a recovery | A violation, and a [known issue](bugs/second-receipt-time-after-a-recovery.md) |
| A bid is too late and stored | Excused in a marked round | A violation |
| A command takes effect after its timeout | A violation | Only if a read has shown the earlier state without `undecided` |
| Deadlines | Notes, and none for a backlog | Violations, counted from the return of enough nodes |
| A bid after its trigger time | 250 ms allowed without an anchor | Not allowed with an anchor, and otherwise until the key is out, as promised |
| A round expires | Counted from its first seen release | Counted from its trigger time, as promised |
| An anchor that the registry has is missing at the gateways | A violation | Only if the round is unanchored, since undecided is allowed |

## Runs

A model ran it with 4 or 7 keypers for 90 to 170 s, on four cores that up to three runs shared. Each row is one run, unless it names several seeds.

| Seeds | Faults | Violations |
|---|---|---|
| 2, 5, 9 | All | None |
| 1 | All | A second `received_at` after a recovery |
| 7 | All, with two markets | The same, also in an auction. The SDK's streams resumed 7 s after a restore of both groups had ended |
| 8 | All, at 250 ms | Backlogs opened up to 22 s late. The cores were overloaded |
| 3, 4 | Minorities only, the second with replacements | None |
| 6 | Lost majorities, power loss and I/O errors | None |
| 7, twice | Ten restores of groups, and nothing else | A second `received_at`. One stream resumed 4 s after a gateway had opened a later round |

No run lost a bid without a mark, and every archive agreed with the opened bids. The two late streams are not diagnosed: six restores with a client that logged its state showed none.

## Flaws of the harness

- Restored files were not synced. A power loss of all registry nodes 9 s later emptied them, and the group rightly stopped.
- A gateway that a replacement had retired during its fault was reported as not ready.
- A recovery was given up after 60 s, although other faults had kept the keypers or the registry down throughout.

## Limits

No node lies. A cut link counts only against the fault's own nodes. Frequent recoveries mark most rounds, which excuses the loss of their bids from just before the recovery.
It does not check that a recovery marks no more than it must, an archive in S3, or the TypeScript SDK.
