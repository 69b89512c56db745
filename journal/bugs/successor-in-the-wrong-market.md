# The runbook's replacement put a named market's new gateway into the default market

**Found by** a model that followed the runbook in a named market. After two replacements that market had one gateway, and one lost disk lost 20 of 20 bids.

**Cause.** `committee propose` removed a name from any market, and added a descriptor without a market to the default one.

**Fix.** Such a gateway joins the market of the removed ones. A proposal that shrinks one market and grows another is refused, because a gateway's key
serves one market for good. Refusing alone would have left the runbook's command useless in named markets.
The first fix also overrode an explicit `--market default`, as a model that tested it found.

**Test.** `markettest.TestSuccessorJoinsTheMarketOfTheGatewayThatItReplaces`.
