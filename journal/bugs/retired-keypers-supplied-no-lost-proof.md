# Retired keypers that still ran supplied no lost proof

**Found by** a model-run tester, with processes.

**How it showed.** Two of four keypers were replaced and retired, but kept running. After a restore of the gateways, a proof that had been served stayed missing until those keypers were restarted. Each of them said "stop it".

**Cause.** A removed keyper ended its handover for good at the first confirmation. By the code, a handover also skipped everything behind the keyper's cursor, so it could not refill a salvaged archive segment.

**Fix.** The keyper repeats the handover for as long as it runs, and is not retired from the moment that it has something to hand over until the next confirmation. The gateway also searches the salvaged rounds behind the cursor.

**Cost.** One call every 5 s from each retired keyper that still runs. A handover with many calls pauses for 20 times their duration, which bounds its share of the gateway's one core for anonymous callers.
For up to that pause after a recovery, the keyper still says that it is retired.

**Tests.** `operationstest.TestRetiredKeyperThatStillRunsSuppliesLostProofs`, `archive.TestHandoverAsksForSalvagedRoundsBehindTheCursor`
