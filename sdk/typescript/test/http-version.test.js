// From undici 8 on, Node's own `fetch` negotiates HTTP/2. A repeated request would then share the dropped connection of the first.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createSecureServer } from "node:http2";
import { test } from "node:test";
import { buildSync } from "esbuild";
import { Agent, fetch as undiciFetch } from "undici";
import { defaultFetch } from "../dist/fetch-node.js";
import { runCommand } from "./support/devnet.js";

const [LEGACY_DISPATCHER, GLOBAL_DISPATCHER] = [1, 2].map((version) => Symbol.for(`undici.globalDispatcher.${version}`));

/** Starts a server that answers with the HTTP version, and imitates Node 26 in older versions. Returns a function that asks it. */
async function startVersionServer(context) {
  const options = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=gateway -addext subjectAltName=IP:127.0.0.1 -keyout -".split(" ");
  const { stdout: pem } = await runCommand("openssl", options);
  const handleRequest = (request, response) => response.end(request.httpVersion);
  const server = createSecureServer({ key: pem, cert: pem, allowHTTP1: true, ALPNCallback: ({ protocols }) => protocols.at(-1) }, handleRequest);
  await once(server.listen(0, "127.0.0.1"), "listening");
  const [http2Agent, http1Agent] = [true, false].map((allowH2) => new Agent({ allowH2, connect: { ca: pem } }));
  context.after(() => Promise.all([http2Agent.destroy(), http1Agent.destroy(), server.close()]));
  // The Agent of undici 8 selects its pool in this way.
  const dispatcher = { dispatch: (request, handler) => (request.allowH2 === false ? http1Agent : http2Agent).dispatch(request, handler) };
  globalThis[LEGACY_DISPATCHER] = globalThis[GLOBAL_DISPATCHER] = dispatcher;
  context.mock.method(globalThis, "fetch", (input, init) => undiciFetch(input, { dispatcher, ...init }));
  Object.defineProperty(process.versions, "undici", { value: "8.0.0" });
  return async (send) => (await send(`https://127.0.0.1:${server.address().port}`)).text();
}

async function importBundledFetch() {
  const { outputFiles } = buildSync({ entryPoints: [`${import.meta.dirname}/../dist/fetch-node.js`], bundle: true, platform: "node", format: "esm", write: false });
  return (await import(`data:text/javascript;base64,${Buffer.from(outputFiles[0].contents).toString("base64")}`)).defaultFetch;
}

test("the default fetch uses HTTP/1.1 and the global dispatcher, although Node's own would use HTTP/2", async (context) => {
  const fetchVersion = await startVersionServer(context);
  assert.deepEqual([await fetchVersion(fetch), await fetchVersion(defaultFetch)], ["2.0", "1.1"]);
});

test("the default fetch works after an older undici has replaced the global fetch", async (context) => {
  const fetchVersion = await startVersionServer(context);
  // Node's own dispatcher refuses that version's handler, and is absent until Node has loaded its undici.
  for (const dispatcher of [{ dispatch: () => assert.fail("invalid onRequestStart method") }, undefined]) {
    globalThis[GLOBAL_DISPATCHER] = dispatcher;
    assert.equal(await fetchVersion((url) => defaultFetch(url, { method: "POST", body: "1" })), "1.1");
  }
});

test("a handler of undici 8 goes to the dispatcher of that version", async (context) => {
  const fetchVersion = await startVersionServer(context);
  globalThis[GLOBAL_DISPATCHER] = { dispatch: ({ allowH2 }) => new Response(allowH2 === false ? "1.1" : "2.0") };
  fetch.mock.mockImplementation(async (_, { dispatcher }) => dispatcher.dispatch({}, { onRequestStart() {} }));
  assert.equal(await fetchVersion(defaultFetch), "1.1");
});

test("the default fetch works in an ES module bundle, which cannot load undici", async (context) => {
  const fetchVersion = await startVersionServer(context);
  assert.equal(await fetchVersion(await importBundledFetch()), "1.1");
});

test("known bug: the default fetch uses HTTP/2 after the install() of undici 8 in Node 22 or 24", async (context) => {
  const fetchVersion = await startVersionServer(context);
  Object.defineProperty(process.versions, "undici", { value: "7.0.0" });
  const version = await fetchVersion(defaultFetch);
  assert.throws(() => assert.equal(version, "1.1"), assert.AssertionError, "the bug is fixed; remove this expectation");
  assert.equal(version, "2.0");
});

test("known bug: an ES module bundle cannot use HTTPS_PROXY", async (context) => {
  const [bundledFetch, originalEnvironment] = [await importBundledFetch(), process.env];
  process.env = { HTTPS_PROXY: "http://127.0.0.1:1" };
  context.after(() => (process.env = originalEnvironment));
  const { name, message } = await bundledFetch("https://127.0.0.1:1", { signal: AbortSignal.abort() }).catch((error) => error);
  assert.throws(() => assert.equal(name, "AbortError"), assert.AssertionError, "the bug is fixed; remove this expectation");
  assert.match(message, /Dynamic require/);
});
