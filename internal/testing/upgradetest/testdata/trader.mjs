// Usage: node trader.mjs SDK_MODULE NETWORK_FILE TRADER_KEY_FILE
// Submits bids until standard input closes, and prints each acknowledged one as a line of JSON.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { setTimeout } from "node:timers/promises";

const BID_INTERVAL_MS = 100;
const options = { timeoutMs: 60_000 };

const [sdkPath, networkPath, keyPath] = process.argv.slice(2);
const { Client, TraderKey } = await import(sdkPath);
const client = new Client(await readFile(networkPath, "utf8"));
const trader = await TraderKey.fromPem(await readFile(keyPath, "utf8"));
const receipts = [];

/** Returns false if the round closed first, as it does during an outage. */
async function submitBid() {
  const payload = `TypeScript bid ${receipts.length}`;
  try {
    const bid = await client.seal(trader, await client.findRoundAfter(6, options), payload, options);
    receipts.push(await client.submit(bid, options));
  } catch (error) {
    if (error.reason === "too_late") return false;
    throw error;
  }
  const { round, bidId } = receipts.at(-1);
  console.log(JSON.stringify({ round, bid_id: bidId, payload }));
  return true;
}

process.stdin.resume();
while (!process.stdin.readableEnded) await Promise.all([submitBid(), setTimeout(BID_INTERVAL_MS)]);
while (!(await submitBid()));

for (const receipt of [receipts[0], receipts.at(-1)]) {
  assert.equal((await client.getRelease(receipt.round, options)).round, receipt.round);
  assert.equal((await client.checkInclusion(receipt, options)).included, true);
  assert.equal((await client.lookupBid(trader, receipt.bidId, options)).receipt.bidHash, receipt.bidHash);
  assert.equal((await client.checkInclusion({ round: receipt.round, bidHash: "ab".repeat(32) }, options)).included, false);
}
