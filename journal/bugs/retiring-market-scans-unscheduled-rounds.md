# A retiring market scanned rounds that never existed

Found by a model that tested the operator's tools: with a genesis time long before the first start, `market retire` advised `--discard-bids` for a healthy market.

Its gateways looked for their last bid in every round down to 1, and reported nothing until the end. They now stop at the first scheduled round.
The scan has no test of its own; the script that showed the bug passes.
