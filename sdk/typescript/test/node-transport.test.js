// The default `fetch` of Node: its HTTP version, its proxy settings, and the addresses that it tries. Every lookup is a mock's.
import assert from "node:assert/strict";
import dns from "node:dns/promises";
import { once } from "node:events";
import { createServer } from "node:http";
import { createSecureServer } from "node:http2";
import { globalAgent } from "node:https";
import { createServer as createTcpServer } from "node:net";
import { test } from "node:test";
import { buildSync } from "esbuild";
import { defaultFetch } from "../dist/fetch-node.js";
import { runCommand } from "./support/devnet.js";

const certificateOptions = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=gateway -addext subjectAltName=IP:127.0.0.1,DNS:*.tuvalo.test -keyout -";
const { stdout: pem } = await runCommand("openssl", certificateOptions.split(" "));
globalAgent.options.ca = pem;

async function startServer(context, server, port = 0, address = "127.0.0.1") {
  const sockets = [];
  server.on("connection", (socket) => sockets.push(socket.on("error", () => {})));
  await once(server.listen(port, address), "listening");
  context.after(() => {
    server.close();
    for (const socket of sockets) socket.destroy();
  });
  return server.address().port;
}

/** The gateway answers with the HTTP version, and makes each request dial. */
function createGateway() {
  return createSecureServer({ key: pem, cert: pem, allowHTTP1: true }, (request, response) => response.setHeader("Connection", "close").end(request.httpVersion));
}

function setEnvironment(context, variables) {
  const original = process.env;
  process.env = variables;
  context.after(() => (process.env = original));
}

function mockLookup(context, listAddresses) {
  setEnvironment(context, {});
  return context.mock.method(dns, "lookup", async (host) => (await listAddresses(host)).map((address) => ({ address, family: 4 }))).mock;
}

async function fetchText(url, send = defaultFetch) {
  return (await send(url, { signal: AbortSignal.timeout(30_000) })).text();
}

test("the default fetch uses HTTP/1.1, whatever the global fetch does", async (context) => {
  setEnvironment(context, {});
  context.mock.method(globalThis, "fetch", async () => new Response("2.0"));
  assert.equal(await fetchText(`https://127.0.0.1:${await startServer(context, createGateway())}`), "1.1");
});

test("an ES module bundle follows HTTPS_PROXY with its password, and NO_PROXY", async (context) => {
  const { outputFiles } = buildSync({ entryPoints: [`${import.meta.dirname}/../dist/fetch-node.js`], bundle: true, platform: "node", format: "esm", write: false });
  const bundle = await import(`data:text/javascript;base64,${Buffer.from(outputFiles[0].contents).toString("base64")}`);
  const [gateway, tunnels] = [createGateway(), []];
  const proxy = createServer().on("connect", ({ url, headers }, socket) => {
    tunnels.push([url, headers["proxy-authorization"]]);
    socket.write("HTTP/1.1 200 OK\r\n\r\n", () => gateway.emit("connection", socket));
  });
  const [port, proxyPort] = [await startServer(context, gateway), await startServer(context, proxy)];
  const host = `proxied.tuvalo.test:${port}`;
  mockLookup(context, () => ["127.0.0.1"]);
  for (const [isProxied, values] of [[true, ["", "valo.test", "tuvalo.test:1"]], [false, ["*", "other, Tuvalo.test", ".tuvalo.test", "*.tuvalo.test", host]]]) {
    for (const NO_PROXY of values) {
      Object.assign(process.env, { HTTPS_PROXY: `http://trader:p%40ss@127.0.0.1:${proxyPort}`, NO_PROXY });
      assert.equal(await fetchText(`https://${host}`, bundle.defaultFetch), "1.1");
      assert.deepEqual(tunnels.splice(0), isProxied ? [[host, `Basic ${btoa("trader:p@ss")}`]] : [], NO_PROXY);
    }
  }
});

test("a slow address still connects after later ones have been tried", async (context) => {
  const [gateway, silent] = [createGateway(), createTcpServer()];
  const lastAttempt = once(silent, "connection");
  const port = await startServer(context, createTcpServer({ pauseOnConnect: true }, (socket) => lastAttempt.then(() => gateway.emit("connection", socket))));
  await startServer(context, silent, port, "127.0.0.3");
  mockLookup(context, () => ["127.0.0.1", "127.0.0.2", "127.0.0.3"]);
  assert.equal(await fetchText(`https://slow.tuvalo.test:${port}`), "1.1");
});

test("a dial passes silent and refusing addresses, and the next starts with the working one", async (context) => {
  const port = await startServer(context, createGateway());
  let silentCount = 0;
  await startServer(context, createTcpServer(() => silentCount++), port, "127.0.0.3");
  mockLookup(context, () => ["127.0.0.3", "127.0.0.2", "127.0.0.1"]);
  assert.equal(await fetchText(`https://partial.tuvalo.test:${port}`), "1.1");
  context.mock.timers.enable({ apis: ["setTimeout"] });
  assert.equal(await fetchText(`https://partial.tuvalo.test:${port}`), "1.1");
  assert.equal(silentCount, 1);
});

test("a known address outlasts a failing or stalled resolver, until the host has moved", async (context) => {
  const first = createGateway();
  const port = await startServer(context, first);
  await startServer(context, createGateway(), port, "127.0.0.2");
  const answers = [() => ["127.0.0.1"], () => Promise.reject(new Error("EAI_AGAIN")), () => once(first, "close").then(() => ["127.0.0.2"])];
  mockLookup(context, () => answers.shift()?.() ?? ["127.0.0.2"]);
  while (answers.length > 0) assert.equal(await fetchText(`https://moved.tuvalo.test:${port}`), "1.1");
  first.close();
  assert.equal(await fetchText(`https://moved.tuvalo.test:${port}`), "1.1");
});

test("a dial reports why each address has failed", async (context) => {
  const port = await startServer(context, createGateway());
  mockLookup(context, () => ["127.0.0.2", "127.0.0.1"]);
  await assert.rejects(fetchText(`https://other.test:${port}`), /ECONNREFUSED 127\.0\.0\.2.*altnames/);
});

test("TLS connections that end during uploads leave later requests intact", async (context) => {
  setEnvironment(context, {});
  const [requestCount, pending] = [8, []];
  const gateway = createSecureServer({ key: pem, cert: pem, allowHTTP1: true }, (request, response) => {
    if (request.method === "POST") request.socket.end();
    else if (pending.push(response) === requestCount) for (const [index, held] of pending.entries()) held.end(String(index));
  });
  const url = `https://127.0.0.1:${await startServer(context, gateway)}`;
  // Node pools its HTTP parsers. One that is freed twice serves two of the later connections, and fails an assertion.
  for (let index = 0; index < requestCount; index++) await assert.rejects(defaultFetch(url, { method: "POST", body: "bid" }, () => {}), /socket hang up/);
  const answers = await Promise.all(Array.from({ length: requestCount }, () => fetchText(url)));
  assert.equal(new Set(answers).size, requestCount);
});

test("HTTPS_PROXY without a scheme is an HTTP proxy, and NO_PROXY may have subnets", async (context) => {
  const [gateway, tunnels] = [createGateway(), []];
  const proxy = createServer().on("connect", ({ url }, socket) => {
    tunnels.push(url);
    socket.write("HTTP/1.1 200 OK\r\n\r\n", () => gateway.emit("connection", socket));
  });
  const [host, proxyPort] = [`127.0.0.1:${await startServer(context, gateway)}`, await startServer(context, proxy)];
  mockLookup(context, () => ["127.0.0.1"]);
  for (const HTTPS_PROXY of [`127.0.0.1:${proxyPort}`, `user:secret@proxy.tuvalo.test:${proxyPort}`]) {
    for (const [NO_PROXY, isProxied] of [["", true], ["10.0.0.0/8, fd00::/8, 127.0.0.0/99, a/8", true], ["127.0.0.0/8", false]]) {
      Object.assign(process.env, { HTTPS_PROXY, NO_PROXY });
      assert.equal(await fetchText(`https://${host}`), "1.1");
      assert.deepEqual(tunnels.splice(0), isProxied ? [host] : [], NO_PROXY);
    }
  }
  Object.assign(process.env, { HTTPS_PROXY: `socks5://127.0.0.1:${proxyPort}`, NO_PROXY: "" });
  await assert.rejects(fetchText(`https://${host}`), /not an http or https URL/);
});
