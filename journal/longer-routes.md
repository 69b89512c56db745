# A route that gets longer

## Problem

Links went from 2 to 80 ms with 0.1% loss under running nodes. Only 42% of 5,000 bids/s were acknowledged until the nodes were restarted, and 99% afterwards.
A connection changes to BBR by the kernel's minimum round trip, which covers the last 300 s. So the connections between gateways kept CUBIC.

## Options

One TCP connection offered 3 MB/s through a pair of TUN devices, whose forwarder made the same change of route at second 8. MB/s in one run each:

| | Second 9 | 12 | 14 | 18 | 22 | 25 |
|---|---|---|---|---|---|---|
| Unchanged | 2.5 | 1.9 | 1.6 | 0.6 | 0.9 | 0.9 |
| Change to BBR at second 11 | 2.3 | 0.9 | 0.2 | 0.2 | 0.3 | 3.0 |
| **Dial again** | 2.4 | 1.9 | 3.0 | 3.0 | 3.0 | 3.0 |

The obvious fix, to select BBR by the smoothed round trip, makes it worse for 10 s. That fits BBR starting from the same stale minimum, and sizing its window for 2 ms.

So the connection for bids between two gateways fails its next write, and the mesh dials all lanes of that peer again. That came 3.3 s after the change.

## Telling a route from a queue

A long smoothed round trip has two other causes. Delayed acknowledgements leave the congestion window unused, and the queue of a saturated link varies, because the
admission window drains it for each close. The rule therefore needs 3 s of round trips within a quarter of each other, and a full window in a quarter of the samples.
A queue that passes anyway costs one new connection in 30 s.

A client's connection is not replaced: its uplink can hold a steady queue for seconds, and an interrupted upload starts from its first byte.

## Whole nodes

The unit test replays the unchanged run's samples. On [separate machines](fifth-version-on-separate-machines.md#a-route-that-gets-longer), the nodes recovered within 15 s.
