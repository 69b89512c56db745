# Every roster change stopped the erasure for a committee that was already retired

A model-run tester opened an auction, replaced and retired the keypers, and restored the gateways from before the auction. Then it replaced a gateway.

**How it showed.** No epoch was erased for up to 48 hours or 56 epochs, and the removed gateway was not retired. A keyper held 12 secret shares after a minute, against 3. Only the debug log named the cause.

**Cause.** At each new roster version, the vote waited for the attestations of the last lock of any earlier committee. The restore had lost them, and nobody could sign them again.
The fifth version made that check only at a change of the committee, so it was a regression for other roster changes.

A takeover of the auctions alone did not cause it: the gateway was retired after about 20 s, with and without the fix, in one run each.
If the lost keypers had not attested their last rounds, the erasure waited for those instead, which is the documented wait of 48 hours.

**Fix.** An erasure waits for the attestations only of a committee that still has a roster that no erasure has ended. So each committee is waited for until its own last epoch is erased, as for rounds.
The vote still needs the releases of all earlier locks, because the keypers that it retires may be their last holders. The tester's proposal would have skipped that check too.

**Cost.** If the gateways lose an ended committee's attestations, no later erasure waits for its remaining keypers to supply them again.

**Test.** `registry.TestErasureWaitsForNoAttestationOfARetiredCommittee`. The tester's script now retires the gateway after 13 s.

The first version of the test passed without the fix, through the limit of 56 epochs. Its epochs are now too long for that.
The fixture's keypers also approved no erasure of a sharing, so an old board with a lock was never pruned, and only that limit could end a wait for it. They now approve.
