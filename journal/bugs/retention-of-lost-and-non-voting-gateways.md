# A gateway's longer retention was dropped

Found by models that tested bids, recoveries and open leads on real processes.

## How it showed

One gateway had a `bid_retention` of 7 days and the others 5 s. Bids were deleted within seconds of `admin declare-lost` for that gateway, or of a recovery without it. A non-voting gateway's value never applied.

## Cause

The leader took the longest value of the Raft voters. Both commands remove members, with their recorded settings, although the roster still lists them.

## Fix

A removal moves the member's last settings to a list of former members in the membership. The longest `bid_retention` and the lowest `epochs_ahead` now
cover every node that the roster lists. Replicas of the previous version carry the new field along without reading it, so there is no new format.

Stopping expiry while a listed gateway is no member was rejected, because the disks would fill.

## Cost

A non-voting gateway that was left at the default of 7 days now lengthens the retention of its whole market. `tuvalo_settings_differ` shows that.

## Test

`TestLongestRetentionOfTheRosterApplies`.
