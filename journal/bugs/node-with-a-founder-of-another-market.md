# An empty node could not join if the only live founder was a named market's gateway

**Found by** a model that tested the operator's tools.

**How it showed.** Every other founder was replaced and stopped. A default gateway with a new disk then stayed at "the node's identity is in no known roster".

**Cause.** The mesh does not connect the gateways of two markets. A node without triggers asks public listeners for the roster changes, but of the gateways it asked only the default market's.

**Fix.** It asks the gateways of every market. [Clients had the same gap](clients-without-founders.md).

**Cost.** The node asks one listener a second, so each further gateway can delay its turn at a registry node or keyper.

**Test.** `markettest.TestFounderOfAnotherMarketIsEnoughForANodeToFindTheRoster`. It was written after the fix, and fails if the fix is taken out.
