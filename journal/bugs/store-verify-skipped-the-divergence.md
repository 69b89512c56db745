# `store verify` did not read the divergence files

**Found by** a model-run tester, who damaged each file of a stopped gateway in turn. With both `history/divergence` files damaged it said "the gateway's data is intact", although a salvage then distrusts the whole archive.

**Cause.** `segment.Verify` lists the files that it reads, and lacked these two. **Fix.** It reads both. Requiring the first after a recovery failed the stored fixtures, which lack it, so an absent one is not reported.

**Test.** `segment.TestVerifyReportsEachDamagedDivergenceFile`, seen to fail.
