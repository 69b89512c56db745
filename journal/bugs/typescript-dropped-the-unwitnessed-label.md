# The TypeScript SDK dropped the label of an unwitnessed root

**Found by** the mutation test of inclusion proofs, once `BidRoot` had the unsigned field `is_unwitnessed`.

**How it showed.** A proof with the label verified, and the result did not show it. A gateway labels a root only on request, so it takes a saved HTTP response or a proxy that adds the header.

**Cause.** `verifyInclusion` did not read the field.

**Fix.** It refuses a labelled root.

**Test.** "a receipt and proofs of presence and absence verify, and no changed copy does", unchanged.
