# One lost release of an erased epoch froze the key

Known from the design, and listed as a limit of promise 3.

## How it showed

In a test in which every node lost its round log after an erasure, no further epoch was erased. After 64 epochs no DKG would have started.

## Cause

A keyper voted for an erasure only if it held every release since the first round. A release of an erased epoch cannot be made again.

## Fix

A vote needs only the releases since the last erasure, which are the ones that the shares could still produce. The whole history matters only when a committee
ends, so it is now part of that check, and shares its limit of 48 hours. That check also no longer takes the word of a removed gateway.

## Cost

After such a loss, each change of the committee retires the old one 48 hours late.

## Test

`TestErasureGoesOnAfterAnErasedReleaseIsLostEverywhere`
