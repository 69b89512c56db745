# Shed bids of a closed round got `GATEWAY_LOAD` instead of `TOO_LATE`

**Found by** a model that [profiled `quorum-outage-extensions`](refusals-beside-a-backlog.md#profiled).

**How it showed.** In an overload, only 32 bids of a request were refused as too late. The others of the same closed round got `GATEWAY_LOAD`, which asks for a retry that cannot succeed.

**Cause.** A shed bid whose ID is in use needs a signature check, because only its trader may learn of the conflict. The bound on those checks counted every bid of a closed round,
so that the verdicts would not show which IDs are in use.

**Fix.** The bound is per trader, and counts only conflicts with a valid signature. A trader's first invalid signature ends the checks of its bids in that request, which are then all `TOO_LATE`.
So a forged bid changes no verdict that its sender could compare, and a bid with an unused ID costs no check, as before.

| Option | Verdict |
|---|---|
| Check every conflict | One known ID, forged 1,024 times, costs 1,024 checks outside the fair queue |
| Count every check of the request | The verdict on a later bid shows whether a forged one has used up a check |
| **Count each trader's valid conflicts** | Built |

**Cost.** A shed request costs at most 32 checks for each trader whose used IDs it has, instead of 32 in all. A valid conflict behind a forged one of the same trader and request is `TOO_LATE`, which is also true.

**Not changed.** A bid that is shed between its cutoff and the close of its round still gets `GATEWAY_LOAD`: the round is open, so another copy may yet be stored. The scenario was not run again.

**Tests.** `admission.TestBidsThatBusyCoresDelayPastTheirCloseAreTooLate` and `TestShedRequestDoesNotShowWhetherAForgedIDIsInUse` failed before.
