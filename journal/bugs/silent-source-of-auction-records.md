# One silent peer delayed each auction record by 10 s

**Found by** a model that read the code, with real nodes in one process.

**How it showed.** One keyper of four announced a false head and answered no fetch. A creation took 10.3 s, an auction opened 8.3 s late, and a bid sent 4 s before its close was too late.

**Cause.** A fetch called only the sources that were known when it began, and the liar was always the first. The schedule's fetcher had been fixed for this, and the auction log's copy of that mechanism had not.

**Fix.** The schedule's fix cancelled the attempt when a registry node announced a head. Copied over, it would have left the 10 s for a node that reaches the registry only through other peers.
Cancelling for any new source would let liars abort every long transfer. So nothing is cancelled: `transport.CallListed` asks for the sources again every 200 ms, and adds the next one to the attempt.
Both fetchers use it, registry nodes first, and the schedule's watcher is deleted.

**Cost.** Beside such a liar, a record arrives up to 200 ms later.

**Test.** `auctionlog.TestSilentSourceDelaysNoRecord`.
