# An auction with `--final-at-close` got a new close after its close

A model-run tester halted such an auction before its close, and resumed it afterwards with a new close. A later bid counted, and the audit said `valid`,
although traders were shown "after the close the exchange may: nothing".

A resumption needed no permission. It now needs one after the close: to halt or to postpone, and the latter for a new close. Such an auction therefore opens at its latest round if it is halted at its close.

The difficulty is who enforces this. Stored records with such a resumption must stay valid. And once the registry has signed a record, it signs no other for that index,
so keypers that refuse the record of an old leader would stop every auction for good.

| Option | Result |
|---|---|
| Refuse it wherever a record is checked | Stored logs and evidence fail |
| A new bit in the terms | Old nodes and verifiers refuse the creation, and pending auctions are not protected |
| Only the leader's draft refuses it | The keypers would not enforce the terms |
| Keypers refuse it from an upgraded leader | That leader may have to finish its predecessor's record |
| Keypers refuse it in records dated after they have seen every registry node upgraded | Chosen, together with the draft's refusal |

A keyper keeps that round in memory. After its start it needs one moment with a connection to every registry node, and ten seconds more. Until then only the leader enforces the rule,
and a registry node that lies about its level from the start can prolong that. A signed activation in the roster would close this gap, but needs the approval of a roster change.
Offline verifiers accept such a history, which shows the round of each change.

Tests: `auction.TestChanges`, `TestLateResumptionGetsNoVoteButAnEarlierReleasesRecordStaysValid`, `auctionlog.TestKeyperEnforcesResumptionsOnceEveryRegistryNodeIsUpgraded`.
