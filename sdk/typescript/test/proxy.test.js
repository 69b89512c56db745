import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { createServer } from "node:tls";

// Node 26 refuses to connect with an IP address as the server name.
for (const [host, expectedNames] of [["127.0.0.1", []], ["localhost", ["localhost"]]]) {
  test(`a TLS proxy at ${host} gets only its own DNS name as the server name`, async (context) => {
    const serverNames = [];
    const SNICallback = (name, callback) => callback(serverNames.push(name) && null);
    // Without a certificate, the handshake fails after the server name.
    const proxy = createServer({ SNICallback }).listen(0, "127.0.0.1");
    await once(proxy, "listening");
    const originalEnvironment = process.env;
    context.after(() => proxy.close() && (process.env = originalEnvironment));
    process.env = { HTTPS_PROXY: `https://${host}:${proxy.address().port}` };
    // Each instance of the module reads the environment once.
    const { defaultFetch } = await import(`../dist/fetch-node.js?${host}`);
    const { cause } = await defaultFetch("https://gateway.invalid").catch((error) => error);
    assert.match(cause.code, /HANDSHAKE_FAILURE/);
    assert.deepEqual(serverNames, expectedNames);
  });
}
