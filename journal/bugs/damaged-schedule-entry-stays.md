# A damaged old schedule entry was never repaired

**Found by** a model that tested the operator's tools. `store verify` reported a flipped bit in `schedule/entry-N`, and still did after the node had run for 90 s.

**Cause.** A start reads only the first and the last entry. Any other was repaired only if a lookup happened to read it.

**Fix.** Every node reads its entries 10 s after its start and then hourly, 32 a second, and fetches a damaged or missing one from a peer. Unlike a lookup, the scan
does not shorten the stored prefix, so the later entries stay readable while no peer answers.

**Cost.** Those reads.

**Test.** `registry.TestFollowerRepairsEntriesThatNoRequestReads` failed before the fix.
