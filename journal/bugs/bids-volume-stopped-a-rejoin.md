# A gateway whose bids had a volume of their own exited at every start after a recovery

**Found by** a model that tested storage. Both gateways other than the survivor exited with `invalid cross-device link`, 44 times in 40 s, and the market had no majority.

**Cause.** A round that is set aside was renamed from `history/bids` to `history/superseded-*`. Linux reports `EXDEV` before it looks for the source, so that failed even for a packed round, which is copied.
Two more renames crossed the same boundary: the return of those rounds, and the move of an unreadable file to `history/unreadable`, also from `history/archive`. No other rename leaves a directory for which a gateway reserves space.

**Fix.** After `EXDEV` a segment's own file goes to `set-aside/` on its volume, and listings include that. A round that returns from another volume is copied. If that read fails, the source stays until the round expires.

| Option | Verdict |
|---|---|
| Always copy and delete | Loses the blocks that cannot be read, which are the reason for `history/unreadable` |
| Always use directories below `history/bids` | The fifth version would not find them after a downgrade |
| Compare device numbers at the start | A bind mount has the same number, and refuses the rename too |

**Cost.** Two more listings of directories that are normally absent.

**Tests.** `segment.TestDivergedRoundOfAVolumeIsQuarantinedRestoredAndExpired`, `TestRestorationToAVolumeKeepsAnUnreadableFile` and `TestAppendToAVolumeDuringAReadErrorErasesNoBid` failed with `EXDEV` before.
