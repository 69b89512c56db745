# Gateways acknowledged bids for a set that they reported as lost

**Found by** a model-run tester, with processes.

**How it showed.** 100 bytes of an open tender's set were damaged at every gateway, and `status` said that none had a whole copy. The gateways acknowledged three more bids,
which `--discard-lost-rounds` then dropped with the others. That command also printed "rounds  may lack acknowledged bids", with an empty list.

**Cause.** An append reads no file, and an auction's IDs are in the state database, so admission never met the damage. An open round did the same while its ID index was complete.

**Fix.** Admission asks the repairer for the sets that `status` reports. It refuses their new bids, one by one, so that the other bids of a request are stored.
A resent bid was stored and cannot be refused truthfully, so its call fails with an unknown outcome. The command prints the list of rounds only if it has one.

**Options.** Keeping the intact records through a discard would need a command with a new extent, and the set would still be marked. A new refusal reason would be unknown to released clients,
so the refusal is `RATE_LIMITED` with a new limit, `SET_LOST`. Released clients ignore an unknown limit, and treat the refusal as temporary. The first version reused `DISK_SPACE`, which gave programs a false cause.

**Cost.** A lost open set takes no bid until it is restored or discarded. A gateway that has not yet found the damage still acknowledges bids, which the discard's mark covers.

**Tests.** `admission.TestLostSetGivesNoReceipt`, `cli.TestRecoveryThatMarksOnlyAnAuctionListsNoRounds`
