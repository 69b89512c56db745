# An added gateway with an empty disk answered 404

A model that checked client histories saw a wiped successor deny keys that it had served. Under `/drand`, 404 is final.

**Cause.** Until a roster lists it, a gateway registers none of its handlers, but its listener is open.

**Fix.** It answers `unavailable` on every other path meanwhile. That costs nothing.

**Test.** `gateway.TestGatewayThatKnowsNoRosterWithItselfDeniesNothing` failed before the fix.
