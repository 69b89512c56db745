# An expired auction stopped the archiver for good

A model-run tester found it. The gateways had deleted an auction's bids ahead of the archive's consumer. Every `archive run` then exited at that round, so nothing later was archived, and the consumer stopped all expiry.

The writer took every failure to open an auction for a reason to stop. It now archives an expired auction as an entry of the kind `loss`, with its verified history, warns, and continues.
Every reader reports that as a gap. Skipping the auction would have hidden the loss, and broken the sequence of the lock numbers.

Cost: earlier versions refuse to audit or export a file with such an entry, and their queries do not show the loss.

Test: `cli.TestArchiveRecordsAnExpiredAuctionAsLostAndItsReadersShowEachGap`, which failed before.
