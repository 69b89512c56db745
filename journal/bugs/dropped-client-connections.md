# The SDKs kept waiting on silently dropped connections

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

A later model found that a trader at 100 bids/s still stalled for 10 s, because its bytes exceeded the assumed 128 kbit/s. The assumed rate is now four times that of the
requests that were answered within the last sample of a second. It returns to the minimum when a connection is closed for its silence.

The node simulation then showed 11 s again, after a slow response. Two estimates took a slow node for a slow link, and a test in virtual time gave 11 s for each:

- A second without a quick answer set the assumed rate back to the minimum. Now only a connection that is closed for its silence lowers it.
  An uplink that has become slower therefore costs one reconnection.
- One handshake of 4 s set the ping timeout for the connection's life. Now the connection's quickest request bounds it too.

The later model also found that the duplicates counted from the trigger time by the local clock. With a clock 60 s slow, rounds were up to 61 s late again.
The latest verified release and the latest reported trigger now bound that wait. A client's first round has neither if its clock is slow by under 30 s and it has made no other call.

The TypeScript SDK cannot choose or ping the connections of `fetch`. With four dropped idle connections to each gateway, a query, a long poll and a submission all got no answer in 9 s.
Once every node has been asked, it now repeats a request that has been silent for 0.5 s beside the first one, so that `fetch` takes another connection.
Each repetition replaces the last, and has 250 ms longer. The same calls take 1.2 to 1.6 s in Node. A submission first waits as long as its bytes would need at 128 kbit/s.
A dispatcher of the SDK's own could close its connections, but would bypass the one that a program has set globally, and would not help a browser.

The live page calls its own origin, for which Chromium has a separate connection without credentials. After a timeout, the page changes between the two.

## Cost

An idle connection sends a ping every second. A node that is paused for 2.5 s loses its connections, which makes the bids in them unanswered copies. During an outage, the oldest round asks each gateway again every 2 s.
On a slow downlink, the oldest round's sealed bids may be fetched twice.
While all nodes are silent, a TypeScript call holds a second connection to each. Long polls share one such connection per node.

## Not covered

Over HTTP/2, Chromium sends the repetitions on the dropped connection too, and a page has no means to close it. `browser/connections.test.js` expects that failure.
Chromium 156 recovered after 20 s. From another origin, the options `cache`, `keepalive` and `priority` of `fetch` all timed out. `credentials: "include"` got an answer
only for a request without a preflight, which the SDK's content type needs. It would also require the nodes to accept credentials from every origin.
In Go, a submission that a proxy has lost at every gateway waits for the 10 s of an attempt.
After a burst far above its highest rate, a Go client cannot tell a dead connection from a queue for up to 11 s. `client/known_bugs_test.go` expects both failures.

## Tests

`client.TestCallLeavesSilentlyDroppedConnections`, `client.TestBusyClientLeavesASilentlyDroppedConnection`, `client.TestPingTimeoutAllowsForASlowLink`, `client.TestEarlierDelayDoesNotExtendThePingTimeout`, `client.TestOpeningRepeatsRequestsThatAProxyHasLost`, `client.TestOpeningRepeatsLostRequestsDespiteASlowClock`,
and the TypeScript SDK's `dropped-connections.test.js` and `browser/connections.test.js`.
