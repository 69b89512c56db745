# A gateway was ready while far behind or without the registry

| How it showed | Found by | Cause |
|---|---|---|
| For about a second after a pause or a partition, `/readyz` answered 200 at a gateway that was 10 s behind | A model that followed a lead | The lag was measured against the leader's last report, which was as old as the fault |
| Gateways that reached two of five registry nodes stayed ready, but acknowledged no bid and opened no round | A model that tested the operator's tools | Triggers still arrived, and nothing else checked the registry |
| `status` counted a gateway with a hung or full disk, and a registry node with a hung disk, as spare | The same | It counted Raft states and connections |

**Fix.** A gateway already confirms four times a second, with its leader and a registry majority, that it is up to date. It is now ready only if both have succeeded in the last 3 s.
`status` counts a gateway or registry node that is not ready as failed unless none is ready, as it does a keyper.

**Cost.** A market whose gateways all lack a registry majority drops out of a load balancer, also for the reads that still work. The `SPARE` columns can be too low, such as for a voter that is only nearly out of space.
The metric `tuvalo_gateway_spare_anchor_signers` and the live page counted connections [until later](gauges-and-store-verify-said-too-much.md).

**Tests.** `gateway.TestReturningGatewayIsNotReadyWhileFarBehind`, `TestGatewayWithoutARegistryMajorityIsNotReady` and `cli.TestSpareGatewaysAndSignersAreThoseThatAreReady` failed before the fix.
On separate processes under load, with pauses, a partition and slow links, 48 answers were ready while more than 2.5 s behind before the fix, and none after it.

**A regression,** found by a model that tested the operator's tools. A removed registry node countersigns until it is retired, but is never ready, so `status` showed one spare signer too few for each replacement.
It now counts while it answers, also if its disk is hung. `cli.TestRemovedRegistryNodeIsASpareSignerWhileItAnswers` failed before that.
