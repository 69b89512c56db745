# A lost handover stopped auctions and hourly keys for good

Known from the design. If 22 keypers of a replaced committee lost their keys before the handover, only they could have continued the auction log. The hourly erasure waited for that, so DKGs stopped after 64 epochs.

The erasure now waits for at most 48 hours or 56 epochs, and nodes keep the old committee as peers while the auctions need it. A threshold of the new committee's operators can take the log over,
which gives up only the keys that were not handed over. [The design](lost-auction-keys.md) has the safety argument and the alternatives.

The record that was waiting for the lost committee gets a certificate of format 2. A client of the fifth version cannot read an auction that has a command or its lock in that one record.

Tests: `operationstest.TestHourlyKeysGoOnDuringAStalledHandoverOfTheAuctionKeys`, `operationstest.TestNewCommitteeGivesUpTheAuctionKeysOfALostOneOnlyWithItsOperatorsApproval`, and `internal/protocol/auction/takeover_test.go`.

With real processes, four keypers were replaced and then killed before the handover. Two of three approvals changed nothing, also after a restart of the registry's leader. After the third, a new auction opened,
both old ones failed with `auction key lost`, and the archiver recorded the one that fell due as lost. A first attempt stalled the handover with immutable files, which only made those keypers exit.
