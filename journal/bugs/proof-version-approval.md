# Approvers of proof version 2 were not told that it stops older clients

Found by a model that activated version 2 on a devnet, from the runbook. There were three faults:

- `committee status` showed the proposal as "use proof version 2 for the rounds of later epochs". Only the proposer's `--help` and the runbook said that older clients stop.
  They stop at the commit, which the last approval causes and nothing undoes. The listing now warns, and its JSON has `stops_older_clients`. It does not if an earlier roster has already stopped them.
- After the commit, the commands said that new keypers take over, and that the others should run until they are retired. No keyper changes, and none retires.
  They now name the round from which the version applies, and `committee status` shows the roster's version.
- At a period above 1.6 s each batch has one round, so the change stopped older clients and gained nothing. `committee propose` now refuses it.

Tests: `cli.TestScripts/operators`, `descriptor.TestProofVersion2IsRefusedAtAPeriodWithoutBatches`.
