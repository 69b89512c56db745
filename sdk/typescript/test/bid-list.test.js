// `listBids` against real nodes.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, parseReceipt, TraderKey } from "../dist/index.js";
import { startDevnet } from "./support/devnet.js";
import { readVectors } from "./support/vectors.js";

const options = { timeoutMs: 60_000 };

test("listBids has the bids of a stream in their order, and with follow once their round has closed", { timeout: 180_000 }, async (context) => {
  const devnet = await startDevnet({ gatewayCount: 1 });
  context.after(() => devnet.stop());
  const [client, trader] = [new Client(devnet.networkFile), await TraderKey.fromPem(devnet.traderPem)];
  const round = (await client.findNextRound(options)) + 5;
  const lines = [round, round, round + 1000].map((target, index) => JSON.stringify({ client_id: String(index), round: target, payload: "31" }));
  const answers = await devnet.runTuvalo("bid stream --key trader.key --timeout 60s", lines.join("\n"));
  const expected = answers.trim().split("\n").map((answer) => parseReceipt(answer).bidHash);
  const listHashes = async (follow) => {
    const hashes = [];
    for await (const { receipt } of client.listBids(trader, 1, { ...options, follow })) if (hashes.push(receipt.bidHash) === 2 && follow) break;
    return hashes;
  };
  assert.deepEqual(await listHashes(false), expected);
  assert.deepEqual(await listHashes(true), expected.slice(0, 2));
  assert.ok((await client.lookupBid(trader, "00".repeat(16), options)).closedRound >= round);
});

test("a follower warns while no gateway returns its page", async (context) => {
  const controller = new AbortController();
  context.mock.method(console, "warn", (message) => controller.abort(new Error(message)));
  const client = new Client(readVectors("genesis"), { fetch: async () => new Response("404 page not found", { status: 404 }) });
  const trader = await TraderKey.fromKeyPair(await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"]));
  await assert.rejects(client.listBids(trader, 1, { ...options, follow: true, signal: controller.signal }).next(), /still waiting.*probably from a proxy/);
});
