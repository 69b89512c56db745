// A NAT forgets every flow of a client at once. New connections work, but the pooled ones never answer again.
import assert from "node:assert/strict";
import { subscribe, unsubscribe } from "node:diagnostics_channel";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { create, toBinary } from "@bufbuild/protobuf";
import { Scope } from "../dist/deadline.js";
import { defaultFetch } from "../dist/fetch-node.js";
import { RefusalReason, SubmitBidsResponseSchema } from "../dist/generated/tuvalo/v1/gateway_pb.js";
import { ATTEMPT_TIMEOUT_MS, NodePool } from "../dist/nodes.js";
import { Submitter } from "../dist/submit.js";

const POOLED_CONNECTION_COUNT = 4;
const TOO_LATE = toBinary(SubmitBidsResponseSchema, create(SubmitBidsResponseSchema, { verdicts: [{ outcome: { case: "refusal", value: { reason: RefusalReason.TOO_LATE } } }] }));

/** Returns a pool of `gatewayCount` gateways, to each of which `fetch` holds idle connections that have been dropped. */
async function createPoolWithDroppedConnections(context, gatewayCount) {
  const [gateways, dropped] = [[], new Set()];
  for (let index = 0; index < gatewayCount; index++) {
    const warmUps = [];
    const server = createServer({ keepAliveTimeout: 120_000 }, (request, response) => {
      if (request.url === "/warm-up") {
        dropped.add(request.socket);
        if (warmUps.push(response) === POOLED_CONNECTION_COUNT) for (const held of warmUps) held.end();
      } else if (!dropped.has(request.socket)) {
        response.setHeader("Content-Type", "application/proto").end(request.url.endsWith("/SubmitBids") ? TOO_LATE : undefined);
      }
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    context.after(() => server.close().closeAllConnections());
    const url = `http://127.0.0.1:${server.address().port}`;
    await Promise.all(Array.from({ length: POOLED_CONNECTION_COUNT }, async () => (await defaultFetch(`${url}/warm-up`)).text()));
    gateways.push({ name: `gateway-${index}`, url });
  }
  await new Promise(setImmediate); // The connections return to the pool.
  const roster = { version: 0n, gateways, registries: [], keypers: [], markets: [] };
  return new NodePool({ genesis: { periodMs: 1000 }, getGateways: () => gateways, getLatestRoster: () => roster, getRoster: () => roster });
}

const calls = {
  "a query": (nodes, scope) => nodes.call(scope, { roles: ["gateways"] }, (gateway, signal) => gateway.node.getStatus({}, { signal })),
  "a long poll": (nodes, scope) => nodes.call(scope, { roles: ["gateways"], dueAtMs: Date.now() }, (gateway, signal) => gateway.rounds.getRound({}, { signal })),
  "a submission": (nodes, scope) => assert.rejects(new Submitter(nodes).submit(scope, { bytes: new Uint8Array(500) }), { reason: "too_late" }),
};

for (const [name, makeCall] of Object.entries(calls)) {
  for (const gatewayCount of [1, 5]) {
    test(`${name} leaves the dropped connections to ${gatewayCount} gateways before an attempt times out`, async (context) => {
      const nodes = await createPoolWithDroppedConnections(context, gatewayCount);
      await new Scope().setTimeout(0.9 * ATTEMPT_TIMEOUT_MS).run((scope) => makeCall(nodes, scope));
    });
  }
}

test("an abort closes the connection of an unfinished response after a garbage collection", async (context) => {
  const server = createServer((_, response) => response.writeHead(200, { "Content-Type": "application/proto" }).flushHeaders());
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const nodes = new NodePool({}, (url, init) => fetch(url, init).finally(() => setImmediate(() => server.emit("answered"))));
  const scope = new Scope();
  nodes.getEndpoint({ url: `http://127.0.0.1:${server.address().port}` }).node.getStatus({}, { signal: scope.signal }).catch(() => {});
  const [[, response]] = await Promise.all([once(server, "request"), once(server, "answered")]);
  setFlagsFromString("--expose-gc");
  runInNewContext("gc")();
  scope.end();
  await once(response, "close", { signal: AbortSignal.timeout(5000) });
});

test("an abort closes the connection of an unfinished response to a submission after a garbage collection", async (context) => {
  const server = createServer((request, response) => request.resume().on("end", () => response.writeHead(200, { "Content-Type": "application/proto" }).flushHeaders()));
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const [scope, reportAnswer] = [new Scope(), () => setImmediate(() => server.emit("answered"))];
  subscribe("http.client.response.finish", reportAnswer);
  context.after(() => unsubscribe("http.client.response.finish", reportAnswer));
  new NodePool({}).createUploadClient({ url: `http://127.0.0.1:${server.address().port}` }, () => {}).submitBids({ bids: [new Uint8Array(1)] }, { signal: scope.signal }).catch(() => {});
  const [[, response]] = await Promise.all([once(server, "request"), once(server, "answered")]);
  setFlagsFromString("--expose-gc");
  runInNewContext("gc")();
  scope.end();
  await once(response, "close", { signal: AbortSignal.timeout(5000) });
});
