# In Node 26, the TypeScript SDK kept dropped connections, and froze its process

Found by a model that tested the clients over TLS. After a silent drop of its connections, every `submit` timed out. Under load, the process also entered an endless loop in Node's `Http2Session::SendPendingData`.

From undici 8 on, Node's own `fetch` negotiates HTTP/2. The SDK leaves a dropped connection by a concurrent request, and resets that of an unanswered bid, and both need HTTP/1.1. The loop is Node's own bug.

In such a Node, the default `fetch` now passes each request to the global dispatcher with `allowH2: false`. So a program's own dispatcher still applies.
The cost is one connection for each concurrent request, as in Node 20. A caller's own `fetch` can still meet both problems.

The first fix imported the SDK's undici 7 instead. A model that tested it found that an ES module bundle from esbuild then reached no node over TLS, because such a bundle cannot `require` Node's modules.
With `HTTPS_PROXY` the SDK has always imported undici, so there such a bundle still needed `--external:undici`.

A model that tested the second fix found that every TLS call timed out in Node 26 after a program had imported `node:http` and called undici 7's `install()`.
That `fetch` has the older kind of handler, which Node's dispatcher refuses. The SDK now selects the global dispatcher's version by the handler.
We checked Node 20, 22, 24 and 26 with undici 6, 7.11, 7.30 and 8, each imported, installed, or set as the dispatcher: 9 of 128 combinations had failed, and none does now.

undici 8's `install()` in Node 22 or 24 still selected HTTP/2.

Each fix had reached further into undici, so the SDK now [uses `node:http`](../node-transport.md), which replaces them all and also works in a bundle.

Test: `node-transport.test.js`.
