# `auction audit` refused a receipt with a later roster

Found by a model-run tester.

- **How it showed.** A gateway that had joined after the export signed a receipt. `auction audit --receipt` failed with "unknown roster version 1", although the evidence held that roster.
- **Cause.** The command had its own check of receipts, which verified each a second time with the export's rosters alone.
- **Fix.** It shares the check of `round audit`. Both now also use the rosters of `--rosters` for receipts.
- **Options.** None other was tried.
- **Cost.** None.
- **Test.** `cli.TestAuctionAuditAcceptsAReceiptWithALaterRoster`.
