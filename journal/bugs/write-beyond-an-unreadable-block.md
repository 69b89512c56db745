# A node exited when the last block of its round log was unreadable

**Found by** a rerun of a model's script that makes random blocks of a real ext4 image unreadable. It had found nothing at a8101f2, whose code has the same gap.

**How it showed.** A gateway and a keyper each exited once just after a start, with `write rounds/….open: input/output error`. Both times the bad block was the file's last. The next start worked there, but exited too in four runs of a model that tested the fix.

**Cause.** After its downtime a node stores the live round first, beyond the end of the file. ext4 then clears the tail of the old last block, and reads it for that.
`WriteOverDamage` replaced only the blocks at the write's own edges. On Linux 7.3, plain writes beyond such a block failed, also of a whole block, and worked once it was overwritten.

**A wrong guess.** I first took the file for preallocated, so that its last block would be far from any write, and suspected the read of a large folio.

**Fix.** A write beyond the end that fails also replaces an unreadable partial last block. Its rounds are then fetched again, as for any damage.

**Test.** `roundlog.TestRoundIsStoredBeyondAnUnreadableLastBlock` failed once the page cache's model had this behaviour, and passes with the fix.
On ext4, that model saw 4 of 6 starts exit before the fix, and 0 of 8 after it.
