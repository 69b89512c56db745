# The TypeScript SDK's own connections in Node

Node's `fetch` needed a workaround for each thing that a bid requires: a streamed body to learn when it had connected, a diagnostics channel and a private handle to reset
the connection, undici's global symbols [to avoid HTTP/2](bugs/http2-in-node.md), and a second undici for `HTTPS_PROXY`, which no ES module bundle could contain.

A model that tested it then found that no bid reached nodes with A and AAAA records from an IPv4-only host 280 ms away. Node's `autoSelectFamily` cancels each attempt after 250 ms.

| Option | Why not |
|---|---|
| A longer attempt timeout | Each dead address then costs that time, and a longer link still fails |
| `https-proxy-agent` | It depends on `debug`, which is CommonJS like undici, and hides the TCP socket |
| `proxy-from-env` | Unlike undici and Go, its `NO_PROXY=example.com` does not match subdomains |
| **`node:http` with an agent that dials** | |

The dialer starts the next address after 250 ms or a failure, keeps the earlier attempts, and includes the TLS handshake in the race. It keeps each host's last addresses and
tries them while it looks the name up again, because a lookup takes 5 s if the first nameserver is dead. At most two lookups run, and one that nobody waits for is not started.
Over that link, a bid from a new process now has its receipt after 3.5 to 3.8 s; the CLI takes 2.1 s.

The first version reset a bid's connection from listeners on its abort, error response and half-close. A test with a malformed response showed that Node also
destroys a socket by itself. So the socket's public `destroy` is a reset until the verdicts arrive.

Cost: undici's global dispatcher and a patched global `fetch` no longer apply, and TLS sessions are not resumed.

## Two other faults of that test

- `watchReleases` verified a backlog of 60 rounds without returning to the event loop, for 3.8 s. It now yields after each release, in a browser by a message, because a hidden tab delays timers.
- Each hedged attempt added a listener to its call's signal, and Node reports a leak from the eleventh. All scopes of a signal now share one.

## Browsers

A page can neither close a connection nor select the HTTP version. A gateway could refuse HTTP/2 to handshakes that look like a browser's, but all tabs would then share six connections,
and it would not help behind a proxy. Alternating the credentials mode, as the live page does, needs credentialed CORS and gives only one more connection. Neither was built.
Instead nginx can offer a second port, which the option `mapUrl` selects. With the default URLs, `browser/connections.test.js` still expects the failure.

Tests: `node-transport.test.js`, `proxy.test.js`, `kernel-buffer.test.js`, `scopes.test.js` and `devnet.test.js`.
