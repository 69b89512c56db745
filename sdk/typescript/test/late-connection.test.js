// A bid whose round becomes due while its request waits for a connection.
import assert from "node:assert/strict";
import { subscribe, unsubscribe } from "node:diagnostics_channel";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Scope } from "../dist/deadline.js";
import { deliveries } from "../dist/due-rounds.js";
import { NodePool } from "../dist/nodes.js";
import { Submitter } from "../dist/submit.js";

function createChain(server) {
  const gateways = [{ name: "gateway", url: `http://127.0.0.1:${server.address().port}` }];
  return { genesis: { periodMs: 1000 }, getGateways: () => gateways, getLatestRoster: () => ({ version: 0n, gateways, registries: [], keypers: [], markets: [] }), getRoster: () => ({ keypers: [] }) };
}

/** Submits a bid whose round becomes due during the dial. Returns the error, and the size of the bodies that the gateway has received. */
async function submitDuringDial(context, send) {
  const result = { receivedSize: 0 };
  const scope = new Scope().setTimeout(60_000);
  const server = createServer((request) => {
    if (request.url.endsWith("/SubmitBids")) request.on("data", (chunk) => scope.end(new Error(`${(result.receivedSize += chunk.length)} bytes arrived`)));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  let isDue = false;
  const markDue = () => (isDue = true);
  subscribe("net.client.socket", markDue);
  context.after(() => {
    unsubscribe("net.client.socket", markDue);
    server.close().closeAllConnections();
  });
  const bid = { round: 7, bytes: new Uint8Array(200) };
  deliveries.set(bid, { isDue: () => isDue, sentCopyCount: 0, unconfirmedCopyCount: 0 });
  result.error = await scope.run(() => new Submitter(new NodePool(createChain(server), send && ((input, init) => send(input, init, markDue)))).submit(scope, bid)).catch((error) => error);
  return result;
}

test("a bid is not sent over a connection that opens after its round is due", async (context) => {
  const { error, receivedSize } = await submitDuringDial(context);
  assert.equal(receivedSize, 0);
  assert.equal(error.reason, "too_late");
});

test("a caller's fetch is aborted if the round becomes due while it connects", async (context) => {
  // The connection opens a second after the round is due, or as soon as the request has been aborted.
  const { error, receivedSize } = await submitDuringDial(context, async (input, init, markDue) => {
    markDue();
    await sleep(1000, undefined, { signal: init.signal }).catch(() => {});
    return fetch(input, init);
  });
  assert.equal(receivedSize, 0);
  assert.equal(error.reason, "too_late");
});

test("a bid that was written to a silent connection is not repeated after its round is due", async (context) => {
  const scope = new Scope().setTimeout(60_000);
  let requestCount = 0;
  const server = createServer((request) => {
    if (!request.url.endsWith("/SubmitBids")) return;
    request.once("data", () => ++requestCount > 1 && scope.end(new Error("the bid was repeated")));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => server.close().closeAllConnections());
  const bid = { round: 7, bytes: new Uint8Array(200) };
  const delivery = { isDue: () => requestCount > 0, sentCopyCount: 0, unconfirmedCopyCount: 0 };
  deliveries.set(bid, delivery);
  await assert.rejects(scope.run(() => new Submitter(new NodePool(createChain(server))).submit(scope, bid)), { reason: "too_late" });
  assert.equal(delivery.unconfirmedCopyCount, 1, "Client.submit must ask the closed round");
});

test("limit: a caller's fetch sends a due bid if its thread is blocked from before the abort until the trigger time", async (context) => {
  // No timer runs between the last check, at which the round is far from due, and the dial, at which it is due.
  context.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  const { receivedSize } = await submitDuringDial(context, (input, init) => fetch(input, init));
  assert.throws(() => assert.equal(receivedSize, 0), assert.AssertionError, "the limit is gone; remove this expectation");
});
