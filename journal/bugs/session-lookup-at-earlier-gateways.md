# A journaled stream could not bid at gateways of the fifth version

**Found by** a model that tested the fixes of the journal with real processes. The bug was in no release.

**How it showed.** Beside healthy gateways of a511500d, every line of `bid stream --journal` ended `unknown`.

**Cause.** The lookup of a session took a majority's refusal as "the market lacks the call". A gateway without the service answers with a plain 404, which the SDK counts as an outage and not as a refusal.
The test's mock had sent a Connect error, which no real node does.

**Fix.** The lookup converts that answer, as the call for the first unopened round already did.

**Test.** `client.TestOnlyAMajorityWithoutTheSessionLookupMeansThatTheMarketLacksIt`, whose mock now answers as a real gateway does. It did not end before the fix.
