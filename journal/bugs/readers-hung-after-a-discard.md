# A reader that waited for a lost round hung after its discard

**Found by** a model-run tester, who followed the recovery guide on real processes. `round stream` and `archive run` waited for a round whose pack every gateway had lost.
After `admin recover --discard-lost-rounds` a new reader opened it at once, but they logged `no such bid` until they were restarted.

**Cause.** A watch ends with the round's summary, so the opening kept the bid set from before the discard. The fetcher took each denial of an index for one gateway's wrong answer, and asked again.

**Fix.** The opening starts again once a gateway that signed its set denies an index, or a majority does. That covers a recovery that shortens a round between the watch and the fetch too.
Restarting every overdue opening that has an error would have let one lying gateway keep a large round from ever finishing.

**Test.** `client.TestOpeningWatchesAgainOnceTheGatewaysDenyTheBidsOfTheirSet`, which hung before. **Cost.** None without such a denial.
