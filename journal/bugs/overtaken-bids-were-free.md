# Overtaken bids did not count against their trader's rate

Found by a model-run tester.

- **How it showed.** A trader with a rate of 2 bids a second sent 39 bids at once with a session number that it had used. Each was refused as `OVERTAKEN`, after every gateway had written it to its log.
- **Cause.** Only the log compared the numbers, and admission refunded every bid that was not stored.
- **Fix.** A gateway reads the sessions' last numbers for each batch, and refuses an overtaken bid after a catch-up, without an entry. A bid that still loses in the log, to a concurrent one with its ID or its number, keeps its payment.
- **Options.** The charge alone would let anyone who holds an unstored bid drain its trader's budget, because positions are unsigned. The read alone would leave a trader's whole burst free in every commit: one bid of it takes the number, and the others are refunded.
- **Cost.** One read of the state for each session of a batch.
- **The same mistake elsewhere.** See [three more ways into the log](unpaid-log-entries.md).
- **Tests.** `admission.TestOvertakenBidsDoNotEnterTheLogBeyondTheTradersRate`, `admission.TestBidThatLosesToAConcurrentOneOfItsTraderPays`.
