# Each gateway sent the operator to another for a salvage

**How it showed.** `damagetest.TestUpgradeWithoutACopyOfABlockKeepsTheOtherRounds` failed in CI, and then in 1 of 32 runs here. All three gateways answered `admin recover` with "has a newer log than this node; run the command there".

**Cause.** A replica with a damaged state restarts for each attempt at a repair. The salvage runs while its own replica is stopped, so the other two elect a leader, which appends an empty entry.
The three answers compared indexes 33 with 32, 34 with 33 and 35 with 34, each of a new term. An operator who followed the advice could go on without end.

**Wrong guess.** We first took it for the test's fault, because the test asks each gateway once instead of the one that the error names.

**Fix.** Another log counts as newer only if it also has a command, or an applied entry, that this one lacks. Comparing the position of its last command would not do:
a later leader's empty entry can commit a command of an old term, in whose place this log has a newer empty entry.

**Test.** `transfer.TestSalvageIgnoresOnlyEmptyEntriesOfANewerLog` has both cases. The three cases with only elections fail if empty entries count.
