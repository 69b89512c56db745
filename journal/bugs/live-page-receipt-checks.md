# Five bugs in the live page's receipt check

All were seen in Chromium.

**A true file of several receipts was "not a valid receipt".** The page used `ParseReceipt`, which expects exactly one, and reported each of
its errors as invalidity. Rewording the refusal would have left the trader to split the file. Each receipt now gets its own verdict.
The 256 KiB of a request could hold hundreds, so the limit is 10, and each counts as one of the gateway's 20 lookups a second.
They are looked up concurrently, within one timeout. If one cannot be looked up yet, the page retries all.
Tests: `TestEachOfSeveralReceiptsGetsAVerdict`, `TestTooManyReceiptsAreNotCalledInvalid`, and `live-page-lookups.test.js`.

**A false roster version was retried forever.** [An earlier fix](true-evidence-refused.md) made every unknown version retryable, for a gateway
that is partitioned. A retry limit in the page would give up on that gateway too. The gateway now synchronizes its schedule with the registry:
a failure is retryable, and a version that is still unknown afterwards is a final answer. `SyncSchedule` waits for schedule entries and not
for rosters, so that answer names the latest known version and does not call the receipt invalid.
Test: `TestUnknownRosterIsRetryableOnlyWhileTheScheduleCannotSync`.

**A registry outage read "this gateway is catching up".** A lookup needs the registry, but its explanation counted only the gateways.
Test: `TestLookupNamesARegistryOutage`.

**A link in the round table cleared the pasted receipt.** The form changed the address without a page load, but the links did not. They now
share its code. The table pauses while a link has the focus, which the page load used to end, so the focus moves to the lookup's button.
Test: `live-page-lookups.test.js`.

**Go's parser errors reached the trader**, such as "cannot unmarshal number -7 into Go struct field Receipt.receipt.round". Syntax, type and
hexadecimal errors now have their own messages. Test: `TestMalformedReceiptGetsNoGoParserError`.
