# Metrics and the status waited for a repair or a disk

**Found by** a model that read the code: the gauge `tuvalo_gateway_proof_overdue` read the archive during the scrape, and such a read waits up to 10 s for a repair.

**The whole kind.** A test blocks every file operation of a keyper, a registry node and a gateway, and scrapes them. It found two more waits. Every node's disk gauges, and a gateway's status,
called `statfs`, which hangs on a network file system. The same gauge also read the round log.

**Options.** Passing the scrape's context to the archive read would bound only the wait for a repair, because no context ends a system call. A timeout around each gauge leaves a blocked goroutine per scrape.

**Fix.** `node.StartSampler` measures twice a second in the background, and a scrape gets the last result.

**Cost.** Those values are up to 0.5 s old, and stay as they were while the disk hangs. The disk gauges [now turn to NaN](gauges-and-store-verify-said-too-much.md) then.

**Test.** `gateway.TestMetricsAndStatusDoNotWaitForAHungDisk`. It failed in `statfs` and, with only that fixed, in the gauge.
