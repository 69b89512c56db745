# A stale gateway hid the mark of an auction

Found by a model-run tester.

- **How it showed.** A recovery lost an acknowledged bid of an open auction. While a cut-off or replaced gateway still ran, up to 11 of 40 calls of `auction get` or `list` gave no warning.
- **Cause.** `GetAuction` and `ListAuctions` confirmed only the auction log, and read the marks from the local bid log.
- **Fix.** Both need a recent confirmation of the generation, as a read of a round does. For a pending auction they also need one of the bid log, because a discard sets a mark within a generation.
- **Options.** The bid log's confirmation for every auction would keep a released one from opening without a leader. For the same reason a page ends before its first pending auction instead of failing, since clients find an auction's name by its number there.
- **Cost.** A pending auction cannot be read while the market's gateways have no leader. It takes no bid or command then either.
- **Test.** `gateway.TestGatewayThatIsCutOffFromItsGroupShowsOnlyAuctionsThatHaveEnded`.
