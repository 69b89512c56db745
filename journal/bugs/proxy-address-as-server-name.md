# Node 26 could not use a TLS proxy at an IP address

Found by a model that tested the clients. With `HTTPS_PROXY=https://IP:PORT`, every call of the TypeScript SDK timed out with "fetch failed".

undici 7 passes the proxy's host as the TLS server name, and Node 26 refuses an IP address there. The SDK now [dials by itself](../node-transport.md), and omits an address.
The certificate is still checked against that address. The fix has no cost.

Test: `proxy.test.js`.
