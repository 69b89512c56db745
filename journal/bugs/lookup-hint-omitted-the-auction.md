# The suggested lookup denied the bid of an auction

Found by a model-run tester.

- **How it showed.** A repeated `bid send` timed out while the gateways were down. Its suggested `bid lookup` later said that the bid was not stored and that this was final, although it had opened.
- **Cause.** A sealed bid has only its auction's number. The hint needed the name, which takes a query, and omitted the auction when that failed.
- **Fix.** `bid lookup` takes `--auction-number`, which the hint uses without a name. A lookup without an auction says that it covers only rounds.
- **Options.** `--auction` cannot take a number, because a name may consist of digits. Suggesting `bid send` again would not tell an absent bid from a late one.
- **Cost.** One flag.
- **Test.** `internal/cli/testdata/auction_outage.txtar`.
