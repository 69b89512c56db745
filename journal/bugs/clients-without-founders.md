# A client could not connect once the founders' URLs were gone

A model noted it while it wrote the operator's paths. Another, which tested the operator's tools, found that one live founder was not enough either if it was a named market's gateway.

A client knew only the URLs of the network file, and of the gateways there it asked only those of its own market. It now asks the other markets' gateways last.

If every URL is gone, only the caller can name a node. Both SDKs and every command now take the file of `committee export`, as a node does: `Options.RosterChanges`, `rosters` and `--rosters`.
They verify it against the genesis, so it may come from anyone. That costs nothing without the file.

Tests: `markettest.TestFounderOfAnotherMarketIsEnoughToFindTheRoster`, `client.TestRosterFileReplacesTheFoundersURLs`, and `sdk/typescript/test/stale-nodes.test.js`.
