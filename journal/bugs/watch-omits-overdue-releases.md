# `round watch` omitted the releases that were overdue at its first start

Found by a model that read the fix for [first streams](first-start-in-an-outage-of-the-gateways.md). A `round watch` that started while all nodes were down began with the first round that was due after its start, and not with the first unreleased one.

**Cause.** A release carries no time. The market's log and the proofs know when a round opened, but both need gateways, and `round watch` must work without any.

**A wrong guess.** The first analysis said that keypers would need a new stored form. They already store, with each release, the time that they attest.

**Fix.** `GetFirstUnreleasedRound` searches those times at a keyper, in at most about 50 reads. If its first answer took a second or more, `round watch --from latest` asks every node, and takes the median.
A gateway answers with its first unopened round, so a client that reaches only gateways works too.

| Option | Verdict |
|---|---|
| One keyper's answer | One that was down for a day would repeat that day, and a liar could hide the rounds |
| The highest of three | A liar could still hide them |
| The median of all that answer within 2 s of the first | Chosen |

**Cost.** A new public call, and one request to each node at such a start. While a node is down, that start takes 2 s longer.

**Test.** `markettest.TestWatchThatStartsInAnOutagePrintsTheOverdueReleases`, which failed before.

## A regression beside released nodes

The first form of the fix failed if no node had either call. A model-run tester paused nodes of a511500d for 1.5 s while `round watch` started, and it exited with 1, although it worked with a prompt answer.
With one of those nodes down, it would have waited for that node for good, because only a round started the limit of 2 s.

Now `unimplemented` starts that limit too. If no node names a round, the result is the first round that was due after the start, as before the fix. Released nodes cannot say more, so beside them the overdue releases are still omitted.

`client.TestFindRoundReleasedAfterReturnsTheDueRoundOfNodesWithoutItsCalls` failed before.
