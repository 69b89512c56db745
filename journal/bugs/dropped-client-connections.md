# The Go SDK kept waiting on silently dropped connections

Found by a model that tested faults from the field, and behind a proxy by one that tested the clients.

## How it showed

When a NAT forgot a client's flows, rounds opened up to 10 s late and bids were too late. Failover went to other nodes over connections that were dead too, and only a ping after 5 + 5 s discarded them.

Behind nginx, `round stream` stalled for 150 s over HTTP/1.1, which has no ping. If the proxy's own connections to the gateways were dropped, it stalled for as long as it was observed, because the proxy answers pings itself.

## Fix

- The ping follows 1 s of silence, and may take 1.5 s, or three times the connection's handshake if that is longer.
  The time in which the client's own recent bytes would cross a link of 128 kbit/s is added, up to 10 s in total.
- Over HTTP/1.1, a hedge first closes the idle connections, so it goes out on a new one.
- From 1 s after its trigger time, the oldest round duplicates each unanswered watch and fetch. Cancelling the original instead would never let a slow request finish.

The first attempt had a fixed 1.5 s. A model that tested it on a shaped link found that the ping queued behind the client's own bids. The connection was closed and
the request started again, so 1 of 6 large bids was stored in 20 s at 256 kbit/s. With a round trip of 2.6 s none was.

## Cost

An idle connection sends a ping every second. A node that is paused for 2.5 s loses its connections, which makes the bids in them unanswered copies. During an outage, the oldest round asks each gateway again every 2 s.
On a slow downlink, the oldest round's sealed bids may be fetched twice.

## Not covered

The TypeScript SDK cannot choose or ping the connections of `fetch`. If all of them die together, it waits for the 10 s of an attempt. A submission that a proxy has lost at every gateway waits as long in Go.
A Go client that sends more than 16 kB/s cannot tell a dead connection from a queue, and closes it only after 11 s.

## Tests

`client.TestCallLeavesSilentlyDroppedConnections`, `client.TestPingTimeoutAllowsForASlowLink` and `client.TestOpeningRepeatsRequestsThatAProxyHasLost`.
