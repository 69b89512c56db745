# The archiver waits for good at a round whose proof is lost

Found by a model-run tester, also with the archiver of the fifth version. It replaced all keypers, stopped them once they were retired, and restored the gateways from before the change.
A second trigger is a replaced committee that is lost before the gateways have its last attestations.

**How it showed.** The archiver wrote no further file and printed nothing, and its consumer stopped all expiry.

**Cause.** The export of a round waits for its proof without a limit. Only the replaced keypers could attest those rounds.

**Changed.** After 10 s the archiver warns with the round, and the guide has the way on. That does not end the stall.

**Still open.** These options were judged by reading, and none was built:

| Option | Why not |
|---|---|
| Pass the round after a timeout | Nothing shows that a proof is lost for good. An outage would leave rounds without evidence in files that never change |
| Skip the round | The rounds of an archive are consecutive, and `verify` relies on that |
| A flag that archives the round with its release and a gap | The likely fix. It needs a new kind of entry with an audit of its own, which every earlier reader refuses, and there was no time to test that |

**Test.** `operationstest.TestKnownBugArchiverStopsAtARoundWhoseProofIsLost` requires the warning, and is the expected failure.
