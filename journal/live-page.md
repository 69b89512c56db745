# The live page

## Late rounds were missing

Latency counted from the trigger's arrival, and only the newest round of a trigger got a report. After a registry outage one trigger
covers all missed rounds, so they vanished and the maximum stayed near a period. Every covered round now has a report, and latency
counts from the due time. That uses the gateway's wall clock, so the page takes the larger of the two times.

"Stopped" does not use the wall clock: it means no release for a period plus 3 s, by the monotonic clock. The headline is computed in Go,
because the page had been rewording `/readyz`, whose messages are for operators.

## Checking a receipt

Verifying in the browser would need the TypeScript SDK bundled into the gateway (251 kB and a build step) or a second verifier. It would
prove no more, because the gateway serves that script too. So the gateway checks the receipt with package `proof`, and the page names the
offline command. A lookup verifies a proof on a core that also opens rounds, hence the limit of 20 a second.
