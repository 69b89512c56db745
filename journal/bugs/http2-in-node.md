# In Node 26, the TypeScript SDK kept dropped connections, and froze its process

Found by a model that tested the clients over TLS. After a silent drop of its connections, every `submit` timed out. Under load, the process also entered an endless loop in Node's `Http2Session::SendPendingData`.

From undici 8 on, Node's own `fetch` negotiates HTTP/2. The SDK leaves a dropped connection by a concurrent request, and resets that of an unanswered bid, and both need HTTP/1.1. The loop is Node's own bug.

In such a Node, the default `fetch` is now that of the SDK's undici 7. It uses the global dispatcher through Node's adapter for older versions, which turns HTTP/2 off. So a program's own dispatcher still applies.
The cost is one connection for each concurrent request, as in Node 20. A caller's own `fetch` can still meet both problems.

Test: `http-version.test.js`. It imitates Node 26, so that it also runs in Node 20.
