# Scenarios with several markets

One history with a market in every record would have changed every check. Each market instead has its own clients and history, and the
checks run unchanged on each. They share only the first time that any client saw a round's key, so a bid sent after another market's
client had the key is a violation. All markets enrol the same traders, because the checker ignores the bids of strangers and would
otherwise miss a bid in the wrong market. The checker derives the market ID itself.

A generator process that sent to every market would split its batches by the number of markets, and so charge the gateways for more
requests. Each market takes a contiguous range of the processes in proportion to its load. With one market the plan is the same as before.

The first version assigned whole residues of the bid count: of four equal shares one got 7,518 bids instead of 10,000. A share now has 60 slots.

`scale-markets.toml` ran for 20 s with its 149 nodes on one busy 32-core machine. It had no violation, and all 384 auctions were anchored.
The generator itself lagged by 1.1 s at p99, so that run says nothing about latency.
