# An archive segment without a whole copy

## Problem

An archive segment holds the settlements of 1,024 rounds, and a round's bids are served only if they match its settlement. The segment is checked against
one running hash. So one flipped bit in an attestation, on the only survivor of a lost majority, made the recovery demand `--discard-lost-rounds`, and then
0 of 1,277 bids opened although every bid file was intact.

The first test found a second form. If nobody had read the damaged record yet, the recovery succeeded, and the other gateway never completed its history.

## Options

| Option | Verdict |
|---|---|
| Correct a single bit from the CRC | Restores the exact bytes, but not a lost sector |
| A log command with the surviving records | Up to 5 MB a segment, and it needs a new group format |
| A log command that names the gaps and the new running hash | Small, but entries that are applied after its preparation append to the same segment, and change that hash |
| Substitute records in place, and only CRCs for that segment | Simplest. Records of a diverged history have valid CRCs, and would be served |
| Substitute records in place, the last with a mask that turns the new running hash into the replicated one | Chosen. No log command, offsets stay, ordinary repair copies the result, and later changes are still detected |

A settlement is a function of its round's bid file, so a lost one is measured again. Rounds settle in order, which bounds the rounds that a gap can concern.
If each gap is known to be one record, its size tells whether that was a settlement. A round that may have lost its settlement and has no file gets an extent
that matches nothing. It is then missing, not empty, also after a crash, until an operator discards and so marks it.

Salvage runs in the background too, for the second form. A wiped gateway sees one gap from the damage to the end, so there it is left to a gateway whose inventory claims the gap's rounds.

## What remains

- The mask vouches for the surviving records by their CRCs at the time of the salvage.
- A cut bid file was taken as whole; see [that bug](bugs/salvage-loses-rounds.md).
- A gateway of the previous version cannot verify a salvaged segment.
