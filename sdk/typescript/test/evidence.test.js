// Saved evidence, with each of its fields altered in turn.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, VerificationError } from "../dist/index.js";
import { readVectors } from "./support/vectors.js";

const { genesis, receipt, inclusion, incomplete_inclusion: incompleteInclusion } = readVectors("anchor");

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
  "check with a lost anchor": { included: false, anchored: false, receipt, inclusion: { ...incompleteInclusion, schedule: inclusion.schedule, lost_anchor: inclusion.anchor } },
})) {
  test(`every field of a saved ${kind} is checked`, async () => {
    // Only an altered roster version makes the client ask a node.
    const client = new Client(genesis, { fetch: async () => Response.json({ code: "not_found" }, { status: 404 }) });
    await client.verifyReceipt(JSON.stringify(saved));
    for (const [description, altered] of listAlterations(JSON.stringify(saved))) await assert.rejects(client.verifyReceipt(altered), Error, description);
  });
}

test("a conclusion without its proof is refused", async () => {
  await assert.rejects(new Client(genesis).verifyReceipt({ receipt, included: true }), VerificationError);
});
