# An upgraded keyper never repaired `founding/generation-copies`

**Found by** a model-run tester, with processes.

**How it showed.** `store verify` named the damaged file and advised a start. After two starts it still failed.

**Cause.** Only an earlier version writes that file. This one reads it, and takes a damaged one for empty.

**Fix.** A keyper deletes the file at its start if its checksum is wrong. It keeps the file after a read error, which may pass.

**Cost.** None: the file's contents were already unused.

**Test.** `registry.TestKeyperDeletesItsDamagedCopiesOfWireLevel4`
