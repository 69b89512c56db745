# Gateways relay the key

## Problem

Across four regions 80 ms apart, a release needs three trips, 120 ms. The target is a p99 of 140. A trace on separate virtual machines
(64 keypers with one core, five gateways with eight, `peak`'s load) gave this typical round, in ms after the trigger time:

| Two thirds of the keypers have the trigger | Gateways have the key | Two thirds of the keypers have it | Gateways have the release | The client has verified it |
|---|---|---|---|---|
| 43 | 87.5 | 97 | 143 | 147 |

Every keyper received all shares and combined them, which took 13 ms. We had assumed that the arithmetic dominated, but it was 4.7 ms. The
rest is 48 packets that arrive at once on the same core. A gateway in the same region had the same key 9 ms sooner.

## Options

| Option | Verdict |
|---|---|
| A combiner in each region | It has the same 48 packets, and then 15 more to send |
| Shares sent ahead, encrypted so that the ticks open them | Saves a whole trip, but a registry majority could then read bids early without leaving a signed tick |
| Gateways relay, and keypers never send to all | Costs a trip wherever a region has no gateway |
| **Gateways relay, and a keyper without a near one subscribes to all shares** | Chosen |

Only the receiver knows whether it has a near gateway, so the choice moved from the sender to it. A subscription is the existing request, sent
a round early, which a keyper of the first version answers too. When a region's gateway fails, its keypers are one trip late for one round,
which the other 48 cover.

## Result

| Version | Rounds | Release p50 | Maximum |
|---|---|---|---|
| Before | 25 | 148 ms | 182 ms |
| With relays (7476b82) | 15 | 141 ms | 146 ms |

These are single runs on different machines, so the 6 ms agree with the trace but are not proven by them. The target is missed. With only four
keypers, 1,050 rounds had a p50 of 131 and a p99 of 138. What 64 keypers add is the ticks' fan-out (3 ms) and two combinations at a gateway (3.6 ms each), which could
run on several cores. That was not built.
