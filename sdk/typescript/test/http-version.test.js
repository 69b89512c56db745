// From undici 8 on, Node's own `fetch` negotiates HTTP/2. A repeated request would then share the dropped connection of the first.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createSecureServer } from "node:http2";
import { test } from "node:test";
import { Agent, setGlobalDispatcher, fetch as undiciFetch } from "undici";
import { defaultFetch } from "../dist/fetch-node.js";
import { runCommand } from "./support/devnet.js";

test("the default fetch uses HTTP/1.1 and the global dispatcher, although Node's own would use HTTP/2", async (context) => {
  const options = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=gateway -addext subjectAltName=IP:127.0.0.1 -keyout -".split(" ");
  const { stdout: pem } = await runCommand("openssl", options);
  const handleRequest = (request, response) => response.end(request.httpVersion);
  const server = createSecureServer({ key: pem, cert: pem, allowHTTP1: true, ALPNCallback: ({ protocols }) => protocols.at(-1) }, handleRequest);
  await once(server.listen(0, "127.0.0.1"), "listening");
  const [dispatcher, globalDispatcher] = [true, false].map((allowH2) => new Agent({ allowH2, connect: { ca: pem } }));
  context.after(() => Promise.all([dispatcher.destroy(), globalDispatcher.destroy(), server.close()]));
  setGlobalDispatcher(globalDispatcher);
  context.mock.method(globalThis, "fetch", (input, init) => undiciFetch(input, { ...init, dispatcher }));
  Object.defineProperty(process.versions, "undici", { value: "8.0.0" });

  const fetchVersion = async (send) => (await send(`https://127.0.0.1:${server.address().port}`)).text();
  assert.deepEqual([await fetchVersion(fetch), await fetchVersion(defaultFetch)], ["2.0", "1.1"]);
});
