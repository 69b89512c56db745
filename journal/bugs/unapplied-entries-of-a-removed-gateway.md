# A recovery asked for the start of a removed gateway that was running

**Found by** a full CI run, in which a new test failed.

**How it showed.** `admin recover --discard-lost-rounds` changed nothing, and said that an offset "may be in log entries that are not applied yet; start them, or pass --ignore-unreachable".

**Cause.** [A recovery reads history from removed gateways](removed-nodes-in-a-recovery.md). One can hold entries that follow its removal, of whose commit no leader has told it.
The recovery named the committed entries only to the replicas whose statuses it had, and a removed gateway sends none to a survivor with the newest log.

**Fix.** It also names them to each connected removed gateway. A failure of that call is ignored, because the later read reports it.

**Test.** `gateway.TestRecoveryCopiesHistoryFromARemovedGateway` meets this case by chance. Run side by side, it failed 6 of 48 times before the fix, and 0 of 47 after it.
