# Upgrading a running network from the first version

A model that wrote none of the product made this check. Until then, each migration had its own test, but nobody had run
mixed versions under load, or a node that lags across the upgrade.

## Method

`internal/testing/upgradetest` follows the changelog: registry nodes, gateways, keypers, cutoff. At full size it has 64 keypers
(threshold 43), five registry nodes, five voting gateways and a non-voting one, and a key change every 20 s. The load of 5,000 bids/s, for
rounds up to 12 s ahead, comes from a70d850's `tuvalo-bench`, so the old Go SDK sends and opens every bid and the old checker judges
the record. The old CLI adds bids at every step, for rounds up to 18 s ahead.

After 50 s of history, eight keypers and the non-voting gateway stop. The gateway returns upgraded, about 30 s behind. The keypers return
with the old version after the first version 2 board, and are then upgraded. In the end only 43 keypers run, so all eight are needed.
One power loss strikes while three of five gateways are upgraded, and one during the migration. Both undo unsynced writes.

    make test-upgrade-rolling UPGRADE_FLAGS="-v -run Rolling -full-size -total-power-loss=false"

## Results

One run of each variant, with all 75 nodes and the load on one 32-core AMD EPYC machine, and every write journalled for the power loss.

| Power loss of | Acknowledged, all opened | Too late | Refused or unknown | Violations | Slowest release |
|---|---|---|---|---|---|
| Two registry nodes, two gateways, six keypers | 850,099 | 5 | 0 | 0 | 129 ms, before the upgrade |
| Every node | 846,288 | 3,816 | 0 | 0 | 1,230 and 1,080 ms, the two rounds of the outages; otherwise 243 ms |

The second run's host was contended: its cores waited 1,211 s in all, against 165 s. Latencies of the first, in ms:

| Phase | Release, median / max | Opening, median / max | Acknowledgement, median / p99 |
|---|---|---|---|
| Old version, 40 s | 41 / 129 | 187 / 479 | 10 / 173 |
| Mixed gateways with a power loss, 15 s | 38 / 52 | 177 / 331 | 12 / 109 |
| Migration, worst two windows of 5 s | 45 / 75; 46 / 76 | 219 / 284; 208 / 244 | 20 / 151; 23 / 148 |
| Upgraded, 20 s | 31 / 47 | 137 / 202 | 9 / 64 |

The migration moved about 400,000 bids within 25 s. It doubled the median acknowledgement and added about 30 ms to an opening. Those two
windows include the second power loss, so they may overstate the migration's cost. A history of hours was not measured.

a70d850's own tests also pass when its nodes are replaced by new ones that found the network, with the margin of 200 ms: the Go SDK's,
the auction example's, the CLI's scripts, and the TypeScript SDK's six Node tests against a devnet. Its browser tests were not run.

## Findings

- **An old keyper started on upgraded data.** A keyper's files did not change, so nothing marked its directory. But an old keyper cannot
  make a coverage proof, and boards never return to version 1, so a downgraded committee would look healthy until one keyper was away
  at a key change. A keyper now marks its directory when it first sees a version 2 board. Marking at the first start would have
  forbidden a downgrade while it is still harmless.
- **A restarted registry node could be ready before it served its newest entries**, because a separate task imported them. A test that polls
  without sleeping failed 4 of 10 runs. The import now runs before the entries count as applied: 0 of 30. A further readiness
  condition would also have worked, but would have made the node unready for a moment at every key change.
- **The cutoff is a visible change for old clients.** The old checker reported 16 of 504 bids as refused before their round was due. That is
  the purpose of the cutoff, so the changelog says it, and the test gives that checker the margin as its clock tolerance.
- **A stopped non-voting gateway delays the activation.** The changelog now says to upgrade those too.
- **`TestUpgradeRepairsLatentDamageOnEveryGateway` failed 1 of 6 runs.** It means to damage a different block on each gateway. A flush just
  before the stop had left a table of one block, so it destroyed all three copies of the applied index, which had no parity. The
  gateways kept their files and waited; they do not rebuild such a table from their Raft logs. The test now damages a small table on one gateway only,
  and passed 3 of 3 runs with such a table forced.
