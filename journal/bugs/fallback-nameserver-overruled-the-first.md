# A fallback nameserver's answer overruled the first one's

**Found by** a model-run tester with two stub nameservers. It was a regression from [the fix for a dead nameserver](slow-dns-keeps-nodes-out.md).

**How it showed.** The first nameserver had a zone's private view and answered after 700 ms. The second had the public view, whose addresses were unreachable.
Restarted keypers never connected, rounds stopped, and `bid submit` timed out.

**Cause.** The hedge asked the second nameserver after 250 ms, took the first success, and cancelled the other query. That answer then deleted the kept addresses that worked.

**Fix.** A lookup now ends with what the system's resolver would return. A later nameserver's addresses are tried meanwhile, after the kept ones, and removed if the first query does not confirm them.
They stay if that query fails without denying the name. Hedges that ask the first nameserver again still end the lookup.

A second tester made the public address reachable: an ingress with the zone's certificate, which answers 404. The pooled connection then outlived the refuted address, and `bid submit` still timed out.
So the end of a lookup now also closes the connections to such an address.

Deleting the hedge would have brought back 5 s for each lookup beside a dead nameserver.

**Cost.** Beside a dead first nameserver a lookup now runs for the resolver's 5 s. A dial whose addresses all refuse waits 1 s for it, instead of 250 ms.

**Tests.** `dialer.TestFallbackNameserverCannotOverruleTheFirst`, which replaces a test of the denied name alone, `TestConnectionToAFallbackAddressEndsUnlessTheFirstNameserverConfirmsIt` and `TestNameThatTheFirstNameserverDeniesKeepsNoFallbackAddress`.
