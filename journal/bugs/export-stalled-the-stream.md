# A market's settlement stalled while the default market was down

Found by a model that paused the default market's gateways. `round stream --export-dir` of another market printed nothing, because each export waited for its proof,
and only the default market collects attestations.

| Option | Verdict |
|---|---|
| Queue the rounds in memory | Unbounded, and a crash loses exports that the cursor has passed |
| A second cursor, which opens the rounds again later | Every bid is opened twice, and a settled round has no evidence if its gateways lose or expire it meanwhile |
| Exports without attestations | Released verifiers refuse them |
| **Save the bids at once, and add the proof later** | Chosen. The directory is the queue |

Normally the stream still writes the export before its cursor passes the round, so nothing is written twice. It waits one second for a proof, and not at all while any export is pending.
The auction example took its sale from the audited export, and so had the same stall. It now settles from the opened bids, and its output has no `opened_at`.

With the default market paused for 20 s at 300 ms a round, 67 exports were pending. After that and 96 kills of four consumers, every round before each cursor had an export, and all verified.
A kill during the wait for a proof leaves a hidden temporary file: 36 in that run, all but one empty.

Test: `markettest.TestExportingStreamGoesOnWhileTheDefaultMarketIsDown` timed out before.
