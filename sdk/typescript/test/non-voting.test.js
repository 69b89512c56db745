// Refusals in a market with a non-voting gateway. No request leaves the process.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Code, ConnectError } from "@connectrpc/connect";
import { Scope } from "../dist/deadline.js";
import { TimeoutError } from "../dist/index.js";
import { NodePool } from "../dist/nodes.js";

const gateways = ["a", "b", "c", "non-voting"].map((name) => ({ name, url: `http://${name}.invalid`, nonVoting: name === "non-voting" }));
const roster = { version: 0n, gateways, registries: [], keypers: [], markets: [] };

/** Makes a call that the gateways in `refusingNames` refuse, while the others are down. */
function callGateways(refusingNames, timeoutMs) {
  const chain = { getGateways: () => gateways, getLatestRoster: () => roster, getRoster: () => roster };
  const nodes = new NodePool(chain, () => Promise.reject(new Error("down")));
  const attempt = ({ name }) => Promise.reject(new ConnectError(name, refusingNames.includes(name) ? Code.FailedPrecondition : Code.Unavailable));
  return new Scope().setTimeout(timeoutMs).run((scope) => nodes.call(scope, { roles: ["gateways"] }, attempt));
}

test("a majority of the voters refuses a call", async () => {
  await assert.rejects(callGateways(["a", "b"], 10_000), { code: Code.FailedPrecondition });
});

test("one voter and a non-voting gateway refuse no call", async () => {
  await assert.rejects(callGateways(["a", "non-voting"], 300), TimeoutError);
});
