# An opener forgot a round whose requests were waiting

A run of `venue-close` on separate machines found it. The closing round took 2.0 s instead of 1.2, and all three openers were idle.

An opener remembered a caller's latest 128 rounds. The client had begun to send a large round's requests 190 rounds ahead, so the key reached a new entry, and the requests waited for ever.
The client took the openers for stalled and moved their parts. Before, it needed several clients with one key to reach that limit.

An opener now forgets only rounds that have no request. The limit on streams bounds the others. A larger limit on rounds would only have moved the fault.
The mock openers of the benchmarks forget nothing, which is why they did not show it.

Test: `opener.TestARequestWaitsForItsKeyThroughManyOtherRounds`.
