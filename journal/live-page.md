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

## Answers outlived their questions

A lookup was a page load. After Back, the browser restored the number that had been typed last, above the key of the round in the address.
A lookup now changes the address without a load, and its details repeat their round. Editing a field clears its answer, and a response to
a replaced question is dropped.

An answer about a future round could poll its own request, but 40 waiting viewers would then use up the gateway's 20 lookups a second.
It waits for the snapshot that the page polls anyway, and asks again once that shows the round as released.
