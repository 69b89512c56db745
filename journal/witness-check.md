# Checking the witness rule on real processes

A tester who wrote none of [the gateways' side](keyper-witness.md) or [the registry's](registry-witness.md) read both, and then ran networks of 4 to 10 keypers, with three or five nodes in each group.
Faults were signals, firewall rules, and copies of data directories that were taken while the processes were paused. The load average was 100 to 290 on 32 cores, so no timing here is a benchmark.

## What is promised

| Promise | Check |
|---|---|
| An acknowledged bid opens, or its round is marked, after any restore | Every receipt against a final read of its round |
| A refused bid never opens | Every refusal against that read |
| A key, a signature and an unmarked bid set never change | The live stream against that read |
| A served assignment or roster is never lost or replaced | All nodes were polled for the schedule's last round and the rosters |
| An acknowledged revocation or approval survives | `trader list`; the threshold's last approval commits |
| Bids are accepted with exactly n − t + 1 keypers | A receipt during the outage |
| Promises 3 and 8 do not narrow | Opening delays and commands, beside c8ecc101 |
| Three of five nodes resume, in any order of starting | Readiness and a receipt |
| A c8ecc101 network upgrades node by node | The same record across the upgrade |
| Errors and `status` name the cause, and their advice works | The harness ran only the recovery that a node advised |

## Findings

Each came from a script that was written for one suspicion, mostly after reading the code. The random runs only showed unhelpful error texts and gaps in the docs.

| Finding | Cause | State |
|---|---|---|
| A bid was lost without a mark, with all keypers running | The backup was from the time of a lift, and brought the lift back | Fixed in 719aa04f |
| A bid was lost without a mark, when a cut-off gateway reached the keypers after a restored registry had read them | The registry's answer preceded the keypers' by 4 s, and the read left no fence | Fixed in 719aa04f |
| A bid was lost without a mark, when a superseded majority returned to a restored registry with n − t + 1 keypers | Nobody read the higher generation that those keypers held | Fixed in e771d2d3 |
| No gateway started, although all serving keypers ran. c8ecc101 started | The read needed the previous committee, whose retirement needed the gateways | Fixed in 719aa04f |
| A registry node with a replaced roster restarted every 2.5 s | It discarded only assignments, which its log published again | Fixed in 2e354282 |
| One lifted registry node had unwitnessed assignments served everywhere | It confirmed without a majority | Fixed in af4a7156 |
| An approval took effect but was never acknowledged, while a later committee was down | The quick refusal checked only the serving committee | Refused, with that committee's version, since 2e354282 |
| A bid for an unconfirmed round failed with a keyper's `connection refused` | The client reported the last error of any node | Fixed in af4a7156 |
| `committee status` called an honest answer invalid | The answer named an unconfirmed roster | Fixed in af4a7156 |
| 928 of 928 bids in an outage of the keypers failed only as too late | Both SDKs dropped the gateways' error once the round was due | Fixed; `client.TestRetryIsNotSentAfterItsRoundHasBecomeDue` |

These costs remain. c8ecc101 accepted bids in the first two cases:

- If a registry majority restarts between signing and confirming an assignment, with fewer than t keypers up, its rounds take no bids until t return.
- If the keypers are cut off from the registry alone, rounds are released and open, but bids stop at the last confirmed round.
- No gateway can be replaced while a committee that takes over later is down.

## Random runs

Each of 57 seeds took backups, made one change (none, a keyper, the whole committee, a gateway, a registry node, a new market, a partial or a full upgrade), and killed, paused or cut off t − 1 or all keypers, or none.
It then restored one group, both, their majorities or nothing, killed, wiped or restored keypers, and started the nodes in random order. They ran on several builds from dcf4af8e onwards, as the fixes landed. Four further seeds passed after the last fix.

With two repeated seeds, the records have 37,972 bids, 22,947 receipts and 4,506 rounds. Restores lost 5,778 acknowledged bids. All were in marked rounds, except the 54 of one seed. Four seeds failed:

| Seeds | Result | Judgement |
|---|---|---|
| 1 | Those 54 bids and a revocation were lost. All keypers were cut off, and three of five gateways ran c8ecc101 | That version takes a timeout for success. The record does not show which gateway gave the receipts |
| 2 | `admin recover` in a mixed group said to upgrade a gateway first | Both passed once the harness followed that advice |
| 1 | Backups from before the whole committee's replacement knew no running keyper | c8ecc101 stops too. A `roster_file` at one registry node repairs both, but `status` advises a lift |

## Directed runs without a finding

- One bid straight after the backups, in 15 variants: each mix of upgraded roles, an upgrade during the restore, every keyper wiped in turn, a wiped registry, both groups wiped, and a replaced committee. Its round was always marked.
- Three of five nodes of both groups and three of four keypers, started in all six orders after an upgrade. Two approvals then survived a restore, one of them with only n − t + 1 holders.
- An outage with 80 unconfirmed assignments, and then a restore of the registry. Each gateway discarded them once.
- With n − t + 1 keypers: restarts in turn, a wiped node of each role, and replacements of a gateway and a registry node. Neither version founds a market then.
- With no keyper, twelve reading commands worked, also after restarts and a lift.
- Unconfirmed replacements of a gateway that a restored registry overrode, and random bytes in every keyper's registers.
- Overlapping faults of every role for 120 s, with two markets: 64,601 bids, 9,100 acknowledged, none lost. 56 openings were late, on a saturated machine.
  That recorder also refused 804 proofs of absence, because it does not fetch the bid hashes that they now need. Its run with lost majorities gave no result: its operator gave up while the faults went on.

| Ten keypers, one run each | Worst opening | At c8ecc101 | Longest gap between receipts | At c8ecc101 |
|---|---|---|---|---|
| Three paused | 0.13 s | 0.19 s | 0.26 s | 0.24 s |
| Six cut off from the gateways | 1.14 s | 1.37 s | 2.08 s | 2.05 s |
| All cut off from the gateways, for 14 s | 0.83 s | 13.46 s | 14 s | 2.06 s |
| All cut off from the registry, for 45 s | 0.68 s | 0.75 s | 16.5 s | 0.45 s |

## Wrong guesses

- A restart would forget which assignments are confirmed. That mark is stored.
- Three recoveries that took 50 s were stalls. They ran side by side at the peak of the load, and the one that was repeated took 4.8 s.
- A recovery at one gateway of three would leave a superseded majority. It needs a majority of running voters, so that finding needed five gateways.

## Not covered

Power loss, hung disks, lying nodes, wrong clocks, 64 keypers, a change of the threshold, of addresses or of the root key, revoked credentials, full rounds, and the TypeScript SDK against a running network.
