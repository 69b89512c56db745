# `store verify` skipped the pack indexes

**Found by** a model-run tester, with processes.

**How it showed.** With a pack index of random bytes, a cut one or none, the command said that the gateway's data was intact.

**Cause.** The pattern of the stores' file names lacked the suffix `.index`, so the directory was listed and nothing was read. Nothing asked for an absent index.

**Fix.** The pattern has the suffix. An index must also exist if the inventory claims a round of its pack, because each sync writes the index first. A pack without such a round may lack its index after a crash.

**Cost.** None.

**Test.** `segment.TestVerifyNamesADamagedOrDeletedPackIndex`
