# An auction that could not be locked stopped the archive of all later rounds

**Found by** a model that tested the clients with real processes.

**How it showed.** A replaced committee was lost before its handover, so no auction could be locked until the takeover. Rounds went on opening, but `archive run` stayed at the first auction's opening round, 71 rounds behind, and printed no warning. Its consumer kept every later round at the gateways.

**Cause.** The archiver waited without a limit for the lock of an auction that was due. By the code, that wait also failed with `ErrAuctionKeyLost`, and ended the run, if a gateway knew of the takeover but not yet of the auction's opening round. No run showed that.

**Fix.** The archiver polls the auction for 15 s, which cannot fail in that way. Then it warns, leaves the auction pending, and goes on without waiting for later ones. The manifests' existing `undecided_round` gives readers the gap `undecided_auction`, and the auction is archived as a late one. No format changes.

Two rules keep that safe:

- The gateways retain a late auction from the round of its release on, which is all that the consumer protects. So while one is overdue, each round needs a list from after the next round's release, instead of one every 5 s.
  The first form took a list from after the round's own trigger time. An archiver that then stopped in the very round of the late release, for all of `bid_retention`, lost that auction.
- `archive verify` accepts no gap between locks. So after it has taken an auction, the archiver lists the overdue ones again, until it finds no further lock.

| Option | Verdict |
|---|---|
| Only warn | The gateways' disks still fill, for good if the takeover stalls |
| Never wait | Each ordinary outage of the keypers could make late auctions, whose files every query visits |
| Wait 15 s once, then state a gap | Chosen |

**Cost.** While a lock is overdue, each round waits for the next one's release and for a list.

**Not covered.** An auction that is locked, but whose key is neither released nor declared lost, still holds up later rounds. The client's warning of an overdue round names it. `client.TestArchiveContinuesPastALockedAuctionWithoutAKey` expects that failure.

**Tests.** `archive.TestAuctionsThatCannotBeLockedStopNoLaterRound` fails with the unlimited wait, and without the first rule. `archive.TestOverdueAuctionIsArchivedWithOneThatIsLockedAfterIt` fails without the second.
On processes, the archiver stayed within a file of the network, `verify` stated the gap, and after the takeover the next file had all 13 auctions.
