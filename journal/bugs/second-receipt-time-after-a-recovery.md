# A bid that a recovery has lost gets a second `received_at`

**Open. Found by** a model-run tester, with processes.

**How it shows.** A bid is acknowledged, lost in a restore of the gateways, and sent again. Its two receipts have times 8 s apart. Its round is marked.

**Cause.** Only the lost log and the trader's receipt have the first time. The restored gateways have the same disks as if the bid had never arrived, and the sealed bid holds no time.

**Options.** None was built.

| Option | Why it does not keep the promise |
|---|---|
| The resent bid carries its receipt | The trader then chooses between two times, by sending the receipt or not. A trader whose first answer was lost has none |
| A marked round stores no times | Every new bid of that round, or of a whole auction, loses its time, and the two answers still differ |
| The witnesses store each bid's time | Every bid would add a record at the registry and at 22 keypers, which now store one log position for any number of bids |

**Why the gateways cannot fix it.** Take two runs that differ only in when the first copy arrived. After the restore, every node has the same disk in both, and gets the same resent bytes.
So it gives both runs one answer, which differs from the first receipt in at least one. Nor can it refuse only such bids, because a third run without a first copy looks the same.
That leaves the table's options: the time comes from the trader, is withheld from every bid of a marked round, or is stored at the witnesses for every bid.
At 10,000 bids/s and 24 bytes a bid, the last sends 10 MB/s to 43 keypers, and needs a log there that a register of 256 KiB cannot replace.

The second time is true: it is when the stored copy arrived, and it agrees with the bid's position in the round. The first receipt stays valid.

**Test.** `recoverytest.TestResentBidKeepsItsReceiptTimeAfterARecoveryHasLostIt` is an expected failure.
