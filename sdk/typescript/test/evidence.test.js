// Saved evidence, with each of its fields altered in turn.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { Chain } from "../dist/chain.js";
import { Genesis } from "../dist/genesis.js";
import { Client, TraderKey, VerificationError } from "../dist/index.js";
import { checkLeaves, verifyInclusion } from "../dist/statements.js";
import { decodeHex, readVectors } from "./support/vectors.js";

const { genesis, receipt, inclusion, incomplete_inclusion: incompleteInclusion } = readVectors("anchor");
const absence = { ...incompleteInclusion, schedule: inclusion.schedule };
const bidHashes = ["01", "02"].map((first) => first.padEnd(64, "0"));

function alterValue(value) {
  if (value === "true" || value === "false") return String(value === "false");
  return value[0] === '"' ? `"${value[1] === "1" ? "2" : "1"}${value.slice(2)}` : `1${value}`;
}

/** Yields `text` with each value changed, each field preceded by a contradicting one, and each object extended. */
function* listAlterations(text) {
  const splice = (index, deletedCount, inserted) => [inserted, text.slice(0, index) + inserted + text.slice(index + deletedCount)];
  for (const { 1: name = "", 2: value, index } of text.matchAll(/("\w+":)?("[^"]*"|\d+|true|false)[,}\]]/g)) {
    yield splice(index, name.length + value.length, name + alterValue(value));
    if (name) yield splice(index, 0, `${name}${alterValue(value)},`);
  }
  for (const { index } of text.matchAll(/\{/g)) yield splice(index + 1, 0, '"note":1,');
}

for (const [kind, saved] of Object.entries({
  receipt: { ...receipt, trigger_time: "2026-01-01T00:00:06Z" },
  submission: { verdicts: [{ receipt }] },
  check: { round: receipt.round, bid_id: receipt.bid_id, included: true, anchored: true, receipt, inclusion },
  "check with a lost anchor": { included: false, anchored: false, receipt, inclusion: { ...absence, bid_hashes: bidHashes, lost_anchor: inclusion.anchor } },
})) {
  test(`every field of a saved ${kind} is checked`, async () => {
    // Only an altered roster version makes the client ask a node.
    const client = new Client(genesis, { fetch: async () => Response.json({ code: "not_found" }, { status: 404, headers: { "Tuvalo-Node": "true" } }) });
    await client.verifyReceipt(JSON.stringify(saved));
    for (const [description, altered] of listAlterations(JSON.stringify(saved))) await assert.rejects(client.verifyReceipt(altered), Error, description);
  });
}

test("a saved absence needs its round's bid hashes", async () => {
  const client = new Client(genesis);
  await assert.rejects(client.verifyReceipt({ receipt, inclusion: absence }), /absence is unproven/);
  await client.verifyReceipt({ receipt, inclusion: absence }, { assumeSortedLeaves: true });
  await client.verifyReceipt({ receipt, ...absence, bidHashes });
});

test("a conclusion without its proof is refused", async () => {
  await assert.rejects(new Client(genesis).verifyReceipt({ receipt, included: true }), VerificationError);
});

test("the response to a bid in a marked round verifies", async () => {
  await new Client(genesis).verifyReceipt({ verdicts: [{ receipt }], incompleteRounds: ["7"] });
});

test("a receipt with a changed number or ID is a VerificationError", async () => {
  const fetch = async () => new Response(new Uint8Array(), { headers: { "content-type": "application/proto" } });
  for (const change of [{ roster_version: 1 }, { round: 0 }, { bid_id: receipt.bid_id.slice(2) }]) {
    await assert.rejects(new Client(genesis, { fetch }).verifyReceipt({ ...receipt, ...change }), VerificationError);
  }
});

test("a round without bids has only the empty root", async () => {
  const gateway = await TraderKey.fromSeed(new Uint8Array(32).fill(1));
  const gateways = genesis.roster.gateways.with(0, { ...genesis.roster.gateways[0], identity: gateway.identity });
  const chain = new Chain(new Genesis({ ...genesis, roster: { ...genesis.roster, gateways } }));
  const proveAbsence = async (root) => {
    const digest = chain.startMarketDigest("tuvalo/bid-root/v1").addUint64(7).addUint64(0).addFixed(root).addFixed(decodeHex(gateway.identity)).addUint64(0);
    const signed = { round: 7n, bidCount: 0n, root, gateway: decodeHex(gateway.identity), rosterVersion: 0n, signature: await gateway.sign(digest.sum()) };
    return verifyInclusion(chain, 7, receipt.bid_hash, { root: signed, leaves: [] });
  };
  await proveAbsence(createHash("sha256").digest());
  await assert.rejects(proveAbsence(decodeHex(inclusion.root.root)), /empty tree/);
});

test("saved bid hashes must be all sorted leaves of the root", () => {
  const { bid_hashes: texts, inclusions } = readVectors("network");
  const [hashes, root] = [texts.map((text) => decodeHex(text)), { bidCount: texts.length, root: inclusions[0].inclusion.root.root }];
  checkLeaves(root, hashes);
  for (const altered of [hashes.toReversed(), hashes.slice(1), hashes.with(0, new Uint8Array(32))]) assert.throws(() => checkLeaves(root, altered), VerificationError);
});
