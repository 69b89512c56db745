# A recovery of the registry returned before it had the boards

**Found by** a model-run tester. It recovered a wiped registry, and wiped the keypers as soon as the command had returned. No round was released again.

**Cause.** The restored epochs' boards were copied from the keypers by a task that polled once a second. Neither `admin recover` nor readiness waited for it,
so for 1 to 10 s the keypers had the only copies.

**Fix.** A node that lacks a needed board reports a problem, and `recover` waits for the node that runs it. It first surveys the keypers' auction log, which names the long-term keys.
A read of the status wakes the task.

Two cases give a warning instead, because waiting cannot help. One is a lifted keyper minimum. The other is an auction's key whose board too few keypers have:
it would keep every registry node unready for good, although it stops no round.

**Not built.** A command that abandons an epoch whose board and shares are gone.

**Test.** `registry.TestRestoredRegistryIsReadyOnlyWithTheBoards`
