# One Ed25519 rule

## Problem

Go's `crypto/ed25519` accepts a signature whose R has small order; the Web Crypto specification refuses it. One such roster
approval would end the roster chain for every TypeScript client. The TypeScript SDK also accepted identities of small order,
which Go refused. All three tests of `sdk/typescript/test/ed25519.test.js` failed on the old SDK.

## Options

| Rule | Accepts all that is stored | Batch verification | Outcome |
|---|---|---|---|
| Web Crypto's: no small order in R or A | No | No | Rejected: a stored approval could stop verifying |
| `crypto/ed25519`'s cofactorless equation, rebuilt in TypeScript | Yes | Only with a subgroup test of every R | Rejected |
| ZIP 215, and no identity of small order | Yes: its equation follows from the cofactorless one | Yes, with the same verdicts | Chosen |

TypeScript still asks Web Crypto first, because every runtime's rule accepts a subset of ZIP 215. Only a refusal is checked
again with `@noble/curves`.

## The rule's own hazard

A wider rule opens the same fault in the other direction: a keyper adds a point of order 8 to R, new nodes store the
signature, and released nodes and SDKs refuse it. During an upgrade the registry's replicas would even diverge. So a node
admits a signature to the registry or to a proof only if it also meets the cofactorless equation
(`Identity.VerifyCofactorless`). Bids need no such care: no released program checks a bid's signature after admission.
