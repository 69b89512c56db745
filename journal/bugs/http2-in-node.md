# In Node 26, the TypeScript SDK kept dropped connections, and froze its process

Found by a model that tested the clients over TLS. After a silent drop of its connections, every `submit` timed out. Under load, the process also entered an endless loop in Node's `Http2Session::SendPendingData`.

From undici 8 on, Node's own `fetch` negotiates HTTP/2. The SDK leaves a dropped connection by a concurrent request, and resets that of an unanswered bid, and both need HTTP/1.1. The loop is Node's own bug.

In such a Node, the default `fetch` now passes each request to the global dispatcher with `allowH2: false`. So a program's own dispatcher still applies.
The cost is one connection for each concurrent request, as in Node 20. A caller's own `fetch` can still meet both problems.

The first fix imported the SDK's undici 7 instead. A model that tested it found that an ES module bundle from esbuild then reached no node over TLS, because such a bundle cannot `require` Node's modules.
With `HTTPS_PROXY` the SDK has always imported undici, so there such a bundle still needs `--external:undici`. That is an expected failure.

Test: `http-version.test.js`. It imitates Node 26, so that it also runs in Node 20.
