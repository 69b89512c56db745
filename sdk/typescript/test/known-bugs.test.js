import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { defaultFetch } from "../dist/fetch-node.js";

test("known bug: an HTTPS_PROXY without a scheme is refused, although Go and curl accept it", async (context) => {
  const proxy = createServer().on("connect", (_, socket) => socket.end("HTTP/1.1 403 Forbidden\r\n\r\n"));
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  const originalEnvironment = process.env;
  context.after(() => proxy.close() && (process.env = originalEnvironment));
  const fetchThroughProxy = (scheme) => {
    process.env = { HTTPS_PROXY: `${scheme}127.0.0.1:${proxy.address().port}` };
    return assert.rejects(defaultFetch("https://gateway.invalid"), /with HTTP 403/);
  };
  await fetchThroughProxy("http://");
  await assert.rejects(fetchThroughProxy(""), assert.AssertionError, "the bug is fixed; remove this expectation");
});
