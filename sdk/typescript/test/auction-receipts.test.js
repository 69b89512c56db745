// A receipt that was saved from the HTTP API of an earlier gateway does not name its auction's identity.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, parseReceipt, TraderKey, VerificationError } from "../dist/index.js";
import { startDevnet } from "./support/devnet.js";

const OPTIONS = { timeoutMs: 120_000 };

test("a receipt without its auction's identity is never taken for that of a round", async (t) => {
  const devnet = await startDevnet({ gatewayCount: 1 });
  t.after(() => devnet.stop());
  const [client, trader] = [new Client(devnet.networkFile), await TraderKey.fromPem(devnet.traderPem)];
  await devnet.runAsExchange("auction", "create", "other", "--close", "+3000");
  await devnet.runAsExchange("auction", "create", "tender", "--close", "+16");
  const auction = await client.getAuction("tender", OPTIONS);
  const bid = await client.sealAuctionBid(trader, auction, "1250", OPTIONS);
  const request = { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify({ bids: [Buffer.from(bid.bytes).toString("base64")] }) };
  const response = await (await fetch(`${devnet.gateways[0].url}/tuvalo.v1.BidService/SubmitBids`, request)).json();
  const { auctionIdentity: _identity, ...unnamed } = response.verdicts[0].receipt;
  const receipt = parseReceipt({ verdicts: [{ receipt: unnamed }] });

  const inclusion = await new Client(devnet.networkFile).checkInclusion(receipt, OPTIONS);
  assert.deepEqual([inclusion.included, inclusion.auctionIdentity], [true, auction.identity]);
  await assert.rejects(client.checkInclusion({ ...receipt, epoch: 1 }, OPTIONS), VerificationError);
  await assert.rejects(client.checkInclusion({ ...receipt, epoch: 99 }, OPTIONS), VerificationError);
  await assert.rejects(client.checkInclusion(receipt, { ...OPTIONS, auction: "other" }), VerificationError);

  const auctionIdentity = Buffer.from(auction.identity, "hex").toString("base64");
  await assert.rejects(client.verifyReceipt(receipt, OPTIONS), /invalid signature.*auctionIdentity/);
  await client.verifyReceipt({ verdicts: [{ receipt: { ...unnamed, auctionIdentity } }], incompleteAuctionVerdicts: [0] }, OPTIONS);
  await client.verifyReceipt({ receipt: unnamed, auctionIdentity }, OPTIONS);
  await client.verifyReceipt({ receipt, ...inclusion }, OPTIONS);
  const roundAbsence = await client.checkInclusion({ round: bid.round, bidHash: bid.hash }, OPTIONS);
  await assert.rejects(client.verifyReceipt({ receipt, ...roundAbsence, auctionIdentity }, OPTIONS), VerificationError);
});
