// The Go SDK's tests read the same table.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Scope } from "../dist/deadline.js";
import { createPool, submitBid } from "./support/internals.js";
import { readVectors } from "./support/vectors.js";

const successPages = ["text/html", "application/json"].map((type) => ({ name: `an empty ${type} page with the status 200`, status: 200, headers: { "Content-Type": type }, body: "" }));

for (const { name, from_node: isFromNode, status, headers, body } of [...readVectors("proxy_errors"), ...successPages]) {
  test(`${name} ${isFromNode ? "ends a call" : "is retried"}`, async () => {
    let requestCount = 0;
    const nodes = createPool("http://127.0.0.1", async (url) =>
      url.endsWith("/GetRound") && ++requestCount === 1
        ? new Response(body, { status, headers: { "Content-Type": "application/json", ...headers } })
        : new Response("", { headers: { "Content-Type": "application/proto" } }));
    const call = new Scope().setTimeout(60_000).run((scope) => nodes.call(scope, { roles: ["gateways"] }, (gateway, signal) => gateway.rounds.getRound({}, { signal })));
    const [{ status: outcome }] = await Promise.allSettled([call]);
    assert.deepEqual([outcome, requestCount], isFromNode ? ["rejected", 1] : ["fulfilled", 2]);
  });
}

test("an empty success does not show that a gateway has the bid", async () => {
  let requestCount = 0;
  const nodes = createPool("http://127.0.0.1", async (url) => {
    if (url.endsWith("/SubmitBids")) requestCount++;
    return new Response("", { headers: { "Content-Type": "application/proto" } });
  });
  assert.deepEqual([await submitBid(nodes, () => requestCount > 0, 10_000), requestCount], ["too_late", 1]);
});

for (const status of [200, 404]) {
  test(`a response with the status ${status} from a node of another network is retried`, async () => {
    let requestCount = 0;
    const nodes = createPool("http://127.0.0.1", async (url) => {
      const isForeign = url.endsWith("/GetRound") && ++requestCount === 1;
      const headers = { "Content-Type": "application/proto", "Tuvalo-Node": "true", "Tuvalo-Network": (isForeign ? "01" : "00").repeat(32) };
      return isForeign && status !== 200 ? Response.json({ code: "not_found" }, { status, headers }) : new Response("", { headers });
    });
    await new Scope().setTimeout(60_000).run((scope) => nodes.call(scope, { roles: ["gateways"] }, (gateway, signal) => gateway.rounds.getRound({}, { signal })));
    assert.equal(requestCount, 2);
  });
}
