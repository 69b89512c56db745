# One test cluster

## Problem

The first version had about ten test clusters. Each wrote its own genesis and keys, and started, stopped and polled nodes in its own way.
A change of a node's start-up had to be repeated in all of them, and a test could pass on a set-up that no operator has.

## Decision

Every test that runs a network of whole nodes gets it from `devnet.Cluster`, the code behind `tuvalo devnet`. `devnettest.Start` runs its nodes as
processes. `devnettest.OpenInProcess` runs the same nodes in the test's process, where a test can replace a disk, a clock or a setup
function, and cut links. Package `wait` has the one polling loop.

| Was its own cluster | Now |
|---|---|
| `keyper`, `gateway`, `node`, `registry` | An in-process devnet. A `fixture` in the package holds its stubs and assertions |
| `upgradetest` | A devnet of processes, whose command is either version's binary |
| The partitioning dialers of `registry` and `transporttest` | `faultnet` |

The registry's cluster went last. The wrong guess was that it needed its own addresses, because its tests add nodes and cut links. The
devnet could already add a node, and cutting links takes one wrapped dialer.

## Harnesses that run no node

These test one layer below the servers. A devnet would remove what each exists for.

| Harness | Runs | Why not a devnet |
|---|---|---|
| `replication`'s `cluster` | Raft groups under `testing/synctest`, with single messages held or dropped | Virtual time does not advance while a goroutine waits on a real socket. The tests also read unexported state, and `devnettest` imports their package |
| `releasetest.Cluster` | Release machines in an event queue, as the core of the simulation | A seed must repeat a run exactly |
| `transporttest.Cluster` | Bare meshes, with the keys and roles that the test chooses | It needs no genesis, and tests change peers and handlers, which a node's runtime owns |
| `bidlogtest.Cluster` | A slice of commands in place of Raft | The test decides when a lagging replica applies them |
