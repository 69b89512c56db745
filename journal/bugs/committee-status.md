# `committee status` announced a takeover too early, and failed before the first release

Found by a model that tested the operator's tools on real processes.

## How it showed

After a change of the keypers from A to B and back, it said `in_effect` while an epoch of B was still ahead. Before the genesis time it timed out, although approvers need it to review proposals.

## Cause

It compared only the committee of the latest release with the roster's, and always waited for a release.

## Fix

A takeover is the first epoch from whose roster on all rosters have the same committee. Before the first round is due, the search starts at the schedule's first entry.

## Cost

After such a reversal it waits for the next epoch, even if B never had one.

## Test

`TestCommitteeStatusLooksBeyondTheLatestRelease` and `TestCommitteeStatusWorksBeforeTheGenesisTime`
