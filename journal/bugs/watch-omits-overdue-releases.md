# `round watch` omits the releases that were overdue at its first start

Open. Found by reading the fix for [first streams](first-start-in-an-outage-of-the-gateways.md). A `round watch` that starts while all nodes are down begins with the first round that is due after its start, and not with the first unreleased one.

A release carries no time. The market's log and the proofs know when a round opened, but both need gateways, and `round watch` must work without any.
A fix needs the keypers to keep when they released each late range, which is a new stored form and a new call. I did not build it.

No bid is lost: `--from N` prints every release from round N.

Expected failure: `markettest.TestWatchThatStartsInAnOutagePrintsTheOverdueReleases`.
