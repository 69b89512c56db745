// Submissions from Chromium to a mock gateway whose connections are late or dropped.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { createSecureServer } from "node:http2";
import { connect, createServer as createTcpServer } from "node:net";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";
import { create, toBinary } from "@bufbuild/protobuf";
import { RefusalReason, SubmitBidsResponseSchema } from "../../dist/generated/tuvalo/v1/gateway_pb.js";
import { launchBrowser, openSdkPage } from "../support/browser.js";
import { runCommand } from "../support/devnet.js";

const ID_CONFLICT = toBinary(SubmitBidsResponseSchema, create(SubmitBidsResponseSchema, { verdicts: [{ outcome: { case: "refusal", value: { reason: RefusalReason.ID_CONFLICT } } }] }));
const browser = await launchBrowser();
after(() => browser.close());
const browserContext = await browser.newContext({ ignoreHTTPSErrors: true });
const { page } = await openSdkPage(browserContext, fileURLToPath(new URL("../support/internals.js", import.meta.url)));

function answerRequest(request, response) {
  response.writeHead(200, { "Access-Control-Allow-Origin": "*", "Access-Control-Allow-Headers": "*", "Content-Type": "application/proto" });
  response.end(request.method === "POST" && request.url.endsWith("/SubmitBids") ? ID_CONFLICT : undefined);
}

async function startServer(context, server) {
  const sockets = [];
  server.on("connection", (socket) => sockets.push(socket.on("error", () => {})));
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => {
    server.close();
    for (const socket of sockets) socket.destroy();
  });
  return { port: server.address().port, sockets };
}

async function checkLateRequest(context) {
  await page.evaluate(() => (globalThis.isDue = false));
  const [preflights, methods] = [[], []];
  const server = createServer((request, response) => {
    if (request.url.endsWith("/SubmitBids")) methods.push(request.method);
    if (request.method === "OPTIONS") preflights.push(() => answerRequest(request, response));
    else answerRequest(request, response);
  });
  const url = `http://127.0.0.1:${(await startServer(context, server)).port}`;
  const outcome = page.evaluate((target) => globalThis.sdk.submitBid(globalThis.sdk.createPool(target), () => globalThis.isDue === true, 20_000), url);
  await once(server, "request");
  await page.evaluate(() => (globalThis.isDue = true));
  assert.equal(await outcome, "too_late");
  for (const answerPreflight of preflights) answerPreflight();
  await page.evaluate((target) => fetch(target).then(() => {}), url);
  assert.ok(!methods.includes("POST"));
}

test("a bid is not sent if its round becomes due before its request can leave", checkLateRequest);

test("a late request is aborted although a hidden tab's timers do not run", async (context) => {
  // Playwright turns Chromium's throttling off, so the timers get the delay that it would add.
  const timers = await page.evaluateHandle(() => ({ setTimeout, setInterval }));
  await page.evaluate((originals) => {
    for (const [name, startTimer] of Object.entries(originals)) globalThis[name] = (callback) => startTimer(callback, 20_000);
  }, timers);
  context.after(() => page.evaluate((originals) => void Object.assign(globalThis, originals), timers));
  await checkLateRequest(context);
});

async function startNat(context, server) {
  const { port } = await startServer(context, server);
  return startServer(context, createTcpServer((socket) => socket.pipe(connect(port, "127.0.0.1").on("error", () => {})).pipe(socket)));
}

/** Returns the outcome of a bid that is submitted after a NAT has forgotten the connections of an earlier one. */
async function submitAfterDrop(context, scheme, server, timeoutMs) {
  const nat = await startNat(context, server);
  const submit = (callTimeoutMs) => page.evaluate(([url, limitMs]) => globalThis.sdk.submitBid(globalThis.sdk.createPool(url), () => false, limitMs), [`${scheme}://127.0.0.1:${nat.port}`, callTimeoutMs]);
  assert.equal(await submit(60_000), "id_conflict");
  for (const socket of nat.sockets) socket.unpipe();
  return submit(timeoutMs);
}

test("a submission leaves a dropped HTTP/1.1 connection before its attempt times out", async (context) => {
  assert.equal(await submitAfterDrop(context, "http", createServer({ keepAliveTimeout: 120_000 }, answerRequest), 9000), "id_conflict");
});

async function createHttp2Server(handleRequest) {
  const options = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost -keyout -".split(" ");
  const { stdout: pem } = await runCommand("openssl", options);
  return createSecureServer({ key: pem, cert: pem }, handleRequest);
}

test("the live page leaves a dropped HTTP/2 connection after one timeout", async (context) => {
  const script = await readFile(new URL("../../../../internal/gateway/livepage/assets/request.js", import.meta.url));
  const server = await createHttp2Server(({ url }, response) =>
    (url === "/request.js" ? response.writeHead(200, { "Content-Type": "text/javascript" }).end(script) : response.end("7")));
  const nat = await startNat(context, server);
  const livePage = await browserContext.newPage();
  context.after(() => livePage.close());
  await livePage.goto(`https://127.0.0.1:${nat.port}/`);
  const fetchState = (timeoutMs) => livePage.evaluate(async (limitMs) => (await (await import("/request.js")).fetchJson("state.json", limitMs)).body, timeoutMs);
  assert.equal(await fetchState(60_000), 7);
  for (const socket of nat.sockets) socket.unpipe();
  await assert.rejects(fetchState(200));
  assert.equal(await fetchState(9000), 7);
});

test("known bug: a browser keeps to a dropped HTTP/2 connection", async (context) => {
  const outcome = await submitAfterDrop(context, "https", await createHttp2Server(answerRequest), 3000);
  assert.throws(() => assert.equal(outcome, "id_conflict"), assert.AssertionError, "the bug is fixed; remove this expectation");
});
