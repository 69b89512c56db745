# A recovered registry needed a committee that had been replaced and lost

**Found by** a model-run tester, on separate processes. The released version has the first cause too.

**How it showed.** All keypers were replaced, and the old ones were lost after their last round but before their retirement. Bids worked. After a recovery or a restore of the registry,
no later round was confirmed, so bids stopped at the end of the schedule. The registry never became ready, and `admin recover` did not return.

**Causes.**

1. A confirmation goes to every committee from that of the last confirmed round on, so that each knows of its successor. The registry had lost that round with its disk, and started at the first unerased epoch.
2. A missing board was a problem of readiness, although only the lost keypers had it and its rounds were past.
3. `admin recover` waited for a survey of the auction log, which needs the oldest committee while the log is empty.

**Fix.** A keyper's answer to a copy now has its own last confirmed round. If 22 keypers of the newest committee state a round, one of them has had it from the registry, and the earlier committees are skipped as they were before the loss.
The confirmation still needs the newest committee and a current registry majority.

If another committee is serving, and fewer than 22 keypers of the replaced one are reachable, its missing board is a warning, and `admin recover` does not wait for it. The node still copies the board if they return.

| Option | Verdict |
|---|---|
| Skip a committee once its rounds are past | A release waits for no confirmation, so that committee may not know its successor. A registry that is restored later could read it, and fork the schedule |
| Adopt the keypers' round as the node's own mark | Needless, and it would serve assignments that no current majority has compared |
| **Use it only to select the committees** | Built |

**Cost.** One field in each answer. Keypers of the fifth version do not set it, so the stall remains until 22 are upgraded.

**Tests.** `registry.TestRecoveredRegistryNeedsNoCommitteeThatWasReplacedBeforeItsLoss` fails without any one of the three parts. `TestConfirmedRoundNeedsMoreKeypersThanMayLie` covers the liars.
The tester's script now passes, with a recovery and with a restore.
