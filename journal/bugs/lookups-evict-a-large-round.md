# Inclusion lookups kept a large round from opening

A model that tested access looked up inclusion proofs in 160 earlier rounds while the exchange opened a round of 585,000 bids. At 50 lookups a
second the opening took 124 s, against 1.4 s without them.

**Cause.** A read of bids needs the round's table, and loading that hashes the whole round. The cache evicted the least recently requested table, also
while it was being loaded. Next to a large table, six other lookups sufficed. Every read of a few bids then hashed the round again. The cache of Merkle trees had the same rule.

**Fix.** Both use `costcache`, which evicts by the GreedyDual rule: an entry gives way only after other loads have cost as much as its own. Entries
that were used in the last 10 s may exceed the usual size, so that the exchange's own reads of several large rounds do not evict each other.

A separate cache for anonymous callers was considered. It would not have covered the exchange's reads, or the archive's tables, which both kinds of caller use.

**Cost.** While many large rounds are in use, tables can take 200 MB instead of 20 MB, and trees 180 MB instead of 60 MB (computed).

**Tests.** `bidstore.TestLookupsInOtherRoundsDoNotMakeEachReadHashALargeRound` and `bidtree.TestLookupsInOtherRoundsKeepTheTreeOfALargerRound` failed before the fix.
