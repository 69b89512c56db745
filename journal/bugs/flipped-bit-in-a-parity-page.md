# Two flipped bits made a small file irreparable

**Found by** the node simulation: `no_recovery` in seed 5, at commit ae609374.

**How it showed.** All three registry nodes got one flipped bit in each of 15 to 18 files. Each then failed with `malformed manifest file`
for its current manifest, so none could offer a state to the others, and the registry waited [for an operator](two-damaged-survivors.md).

**Cause.** A file of one page has one parity page. A flipped bit in each made both count as lost.
The first guess was Pebble's `OPTIONS` file, but the nodes' errors named the manifests.

**Fix.** If too few parity pages are intact, their CRC-32C locates one flipped bit in each. The format is unchanged.
Random damage looks like one bit in 1 of 131,072 pages, so the rebuilt data page must also match its own checksum.
With only this change, seed 5 passes at that commit. Two nodes repair their manifests at their start. The third does not, for a reason that was not determined, and catches up once they run.

| Rejected without being built | Why |
|---|---|
| Correct the data page itself | Nothing independent would check the result, because Pebble also uses CRC-32C |
| Two parity pages for a file of one page | It changes the format, and does not help existing files |

**What remains.** A damaged page is not repaired if the header or the checksum of its only parity page is damaged too,
nor if both that parity page and the page's own checksum are. The replica then needs a peer, as before.

**Tests.** `parity.TestFlippedBitsInAPageAndInItsOnlyParityPageAreRepaired` failed before the fix. `TestMiscorrectedParityPageChangesNoByte` covers the second check.
