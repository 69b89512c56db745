# Unreliable tests of the clients and the tools

CI refused a whole round of work for one test that fails rarely. So a model read the newest tests of the clients, the command line and the operator's procedures for races,
and repeated them while it suspended their processes for 0.5 to 2 s at random.

## Ports

A devnet holds its block of 64 ports until it stops. Three tests went on after that, when any other test could take the block.

| Test | Change |
|---|---|
| `TestVerifierDoesNotResolveAMarketsNameByTheNetworkFile` | It stops the nodes, and keeps the devnet. Its failure was also [a bug](node-of-another-network.md) |
| `TestScripts/devnet`, which kills a devnet and resumes it | A new devnet skips a block with a busy port, and the script holds one |
| `TestResumeNamesABusyPort` | Its busy port now has that effect |

## Time

| Test | Race | Change |
|---|---|---|
| `TestScripts/demo` | [A bug of the demo](demo-on-a-slow-machine.md) | It forces the pause |
| `TestPendingAuctionsDoNotBlockALockedOneWithoutALeader` | A timeout of 2 s, from its time as an expected failure | The usual timeout |
| `TestClientSuppliesAnAuctionKeyToAGatewayThatIsCutOff` | Its auctions close 2 s after their creation begins | It repeats a refused creation |
| `TestAuctionKeyIsReleasedAfterTheReleaseOfAnEarlierOneIsLost` | A wipe before the erasure's record would reach a known bug | It waits for the record |
| `TestSlightlyFastClockDoesNotMoveARelativeRoundInAPause` | Failed in 1 of 28 runs. Its mock ended the outage after 30 answers, which can fall between two answers that the client merges | One call in the outage, and one after it. It still fails without its fix |
| `TestAnOverdueRoundReportsItsCause` and its sibling | The first failed in 1 of 3 runs. A warning names only an error of the last 1.2 s | A run with a pause of 400 ms is repeated, whatever its result |

## Repetitions with pauses

The pauses came every 2 to 10 s, on four cores.

| Tests | Result |
|---|---|
| The 13 newest of the Go SDK, 25 times; the 4 newest of the operator's procedures and of the command line, 10 times | All passed |
| The whole Go SDK, 3 times | The two failures above, and the first one below |
| The command line, 3 times; its scripts, 5 more times; the sessions, 3 times | All passed |
| The TypeScript SDK, twice; its browser tests, the damage tests and the operator's procedures, once; the tests behind `-known-bugs`, 3 times | All passed |
| `TestGeneratorsShareOneScenarioAndOneReport`, 8 times | All passed |
| The upgrades, once | Only the second one below failed |

Two tests are unchanged, because what a pause breaks is what they check.

- `TestCallsSurvivePausedAndKilledGateways` failed in 1 of 3 runs, when a gateway refused a bid as overloaded. A gateway sheds bids once its queue has not been empty for a second.
- `TestRollingUpgrade` holds its network to the deadlines. It failed in both runs with pauses, and passed in the one without.
