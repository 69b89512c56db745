# A repeated `market retire` removed the market

Found by a model-run tester.

- **How it showed.** The keypers paused during `market retire`, which exited with 3 and took effect. The advised repetition removed the market, and its anchors could no longer be exported.
- **Cause.** One command line meant two changes, and the roster's state selected between them. `auction postpone`, `resume` and `create` with `+N` had a similar fault: their repetition named later rounds.
- **Fix.** The removal needs `--remove`. A repetition without it fails with "already retiring". After an unknown outcome, the auction commands print the rounds to repeat them with.
- **Options.** A repetition could exit with 0. A script that takes the second call's success for the removal would then stop gateways that still hold bids.
- **Cost.** A script that removes a market must add `--remove`.
- **Test.** `markettest`'s lifecycle test, and `internal/cli/testdata/auction_outage.txtar`.
