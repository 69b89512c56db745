# Finding an epoch from a drand chain hash

`/{hash}/info` and `/{hash}/public/latest` name an epoch only by a hash that drand's format fixes. The schedule is searchable by
round, and a year has 8,760 hourly epochs. `/{hash}/public/{round}` has no such problem: it looks up the round and compares.

| Option | Cost with a year of epochs | Verdict |
|---|---|---|
| Walk the schedule with `GetEntry` | It verifies each entry: 3.1 to 4.2 ms for 43 endorsements, so about 30 s of a core, which any wrong hash could start | No |
| Build the index at start-up | Start-up grows with history, also where nobody uses the API | No |
| Store the index | One more file format, with its damage and repair, for something that is recomputed in under a second | No |
| Grind `groupHash` until the chain hash encodes the epoch number | No index, but 65,536 hashes per epoch for 16 bits, and `groupHash` is no longer the epoch hash | Not built |
| Read the stored entries without verifying, on demand, newest first (chosen) | 541, 582 and 557 ms for all of them, once (files in memory, busy machine); 837 kB | |

A gateway with `serve_drand` now also [completes that index in the background](bugs/unknown-drand-chain.md).

The index is only a hint from hash to round. The answer is built from that round's verified entry, so reading unverified
entries cannot produce a wrong key.

A search gives up its lock after every 16 entries, so one for a wrong hash does not delay one for the current epoch. Its first
steps read 1, 2, 4 and 8 entries, because a new gateway holds only the newest entries while it fetches the rest, and a full step
would fail on the missing ones.

The index grows by about 100 bytes per epoch. A year of key changes every 10 s would take 300 MB if a request made the gateway read
all of it, and several minutes of requests that time out with 503.

## "Too early"

drand answers 425 from its own clock. Here a gateway with a slow clock would then deny a round that another client has already
seen. So the clock only chooses between holding the request and probing the registry, and 425 needs the probe's answer. A request
up to 250 ms early is held, because these clients ask at the trigger time by their own clock and barely retry.

## Off by default

A stock tlock client takes one chain and any round. Under our chains a round outside the epoch never opens, and `tle` defaults
to 120 days ahead, so the default use lost the data. The gateway cannot prevent it: encryption needs only the chain's info.
One chain for all epochs would need one key for good, which the hourly DKG exists to avoid. The routes are therefore served only
with `serve_drand`, and otherwise answer 404 with that key's name.
