# A client kept a gateway's lowest round trip for life

A run on separate machines found it: after [a route had become longer](../fifth-version-on-separate-machines.md#a-route-that-gets-longer), large rounds opened about 25 ms later until the client was restarted.

The estimate was the minimum of all probes, and a gateway that had once been near was never probed again. So the client planned as if it were near, and opened no further connections to it.

The estimate is now the minimum of the latest nine probes. A longer route replaces it after three measurements, or about a minute, and one fast probe restores it.
A client that opens live rounds with workers also probes its near gateways, once in 20 s.

A trader does not. It asks for measurements just when its uplink is congested, so its own region would look distant. A mean would measure queues too.
The cost is one status call per gateway in 20 s. The 25 ms were not measured again.

Tests: `client.TestRoundTripFollowsALongerRoute` and `client.TestANearGatewayBecomesDistantAfterThreeMeasurements`.
