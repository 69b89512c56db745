# An idle gateway shed most of one request of large bids

Found by a model that examined why `TestGroupWithFullDisksRestartsAndRecoversByExpiry` fails now and then. That test needs one request of 51 bids of 16 KiB to be stored whole.

## Cause

A request enters the log in parts of half the admission window, one after the other. A part was rounded down to whole bids, so it held one such bid until the window had doubled.
One bid proves that size only if it commits within about 70 ms. At a steady 100 ms, far below the target of 250 ms, an idle gateway stored 20 of the 51 bids in its 2 s and refused the rest as `GATEWAY_LOAD`.

## Fix and cost

A part ends with the bid that reaches half of the window. A close can therefore wait behind one more bid.

## What it does not fix

The full disks were a wrong guess: the commits took 0 to 160 ms with them, in 12 runs that passed. The test's two networks need 1.6 cores, half of that for the keypers' ten releases a second.
With five copies on four shared cores, most commits took 0.3 to 3.7 s. The test then failed 14 of 20 times before the fix and 13 of 20 after it, always at the demand for a receipt.
The refusals were true: `GATEWAY_LOAD`, `TOO_LATE`, or `DISK_SPACE` if the log had used the reserve before the request arrived. A gateway is meant to shed at such latencies, so the test still needs its share of the CPU.

## Test

`TestWindowGrowsForOneRequestOfLargeBids`.
