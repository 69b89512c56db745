# A Go program with two cores opened rounds on one

A benchmark found it, after a client on a starved virtual machine had opened rounds 4 s late.

Without `ReserveCores`, the SDK took three quarters of the cores, rounded down. At 20,000 bids/s one thread fell further behind with every round, by 3.5 s after 12 s, while the other core was idle.

It now leaves a quarter of the cores, rounded down, and the slowest round took 97 ms. [The measurements](../closing-round.md#a-client-that-lacks-cpu-time) also have the starved client.

The cost: with two or three cores, an opening can hold every P. The program's other goroutines, and the network, may then wait for 10 ms. `ReserveCores` avoids that.

Test: `keypool.TestAClientWithFewCoresUsesThemAll`.
