# An auction's command was refused although it took effect

A model that tested the auctions paused two of four keypers, so that a command ended with exit status 3, and repeated it as the guide says.
When the keypers returned, the leader finished the first copy and refused the second: `conflict: the command has version 2, expected 3`, with exit status 1. That happened in 3 of 6 repetitions.

The leader looked for a recorded command with the same `LastRound`, which each call signs anew. The SDK recognized a repetition only if the first copy was final before the call.
The lookup now ignores `LastRound`.

A second cause came from reading that code. The leader refused a revoked credential's command at once, although its unfinished record could hold an earlier copy.
On real processes the gateway noticed the revocation first and reported an unknown outcome. Now a draft delivers that refusal like every other one, after all unfinished records.

Tests: `TestConcurrentCommandsAreRecordedOnceOrRefusedWithTheirCause`, `TestRevocationDoesNotRefuseACommandThatIsStillRecorded`.
