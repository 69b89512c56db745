import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { Client, parseBid, TraderKey, VerificationError } from "../dist/index.js";
import { startDevnet } from "./support/devnet.js";

const OPTIONS = { timeoutMs: 120_000 };

test("a trader bids through a postponement, and a cancelled auction takes no bid and never opens", async (t) => {
  const devnet = await startDevnet();
  t.after(() => devnet.stop());
  const [client, trader] = [new Client(devnet.networkFile), await TraderKey.fromPem(devnet.traderPem)];
  const runAuction = (line) => devnet.runAsExchange("auction", ...line.split(" "));
  await assert.rejects(client.getAuction("tender", OPTIONS), { reason: "unknown_auction" });
  await runAuction("create dropped --close +3000 --cancellable");
  await runAuction("create tender --close +16 --open +20 --latest +100");
  const states = (async () => {
    const seen = [];
    for await (const state of client.watchAuction("tender")) seen.push(state);
    return seen;
  })();

  const created = await client.getAuction("tender", OPTIONS);
  assert.deepEqual([created.status, created.terms.beforeClose.cancel, created.terms.earliestRound], ["scheduled", false, created.openingRound]);
  await runAuction("postpone tender --close +20 --open +21");
  const postponed = await client.getAuction("tender", OPTIONS);
  const bids = await Promise.all([created, postponed].map((state) => client.sealAuctionBid(trader, state, `version ${state.version}`, OPTIONS)));
  assert.deepEqual(bids.map(({ round }) => round), postponed.closingRounds);
  // Another process knows only the bid's bytes.
  const receipts = [await client.submit(bids[0], OPTIONS), await new Client(devnet.networkFile).submit(await parseBid(bids[1].bytes), OPTIONS)];
  await assert.rejects(client.sealAuctionBid(trader, { ...postponed, terms: { ...postponed.terms, earliestRound: 9999 } }, "x"), VerificationError);
  assert.equal((await client.lookupBid(trader, bids[1].id, { ...OPTIONS, auction: "tender" })).receipt.bidHash, bids[1].hash);
  assert.equal((await client.lookupBid(trader, bids[1].id, OPTIONS)).receipt, undefined);
  await new Client(devnet.networkFile).verifyReceipt(JSON.stringify(receipts[0]), OPTIONS);

  const dropped = await client.getAuction("dropped", OPTIONS);
  await assert.rejects(client.verifyReceipt({ ...receipts[0], auctionIdentity: dropped.identity }, OPTIONS), VerificationError);
  await assert.rejects(client.verifyReceipt({ ...receipts[0], auctionIdentity: undefined }, OPTIONS), VerificationError);
  const [stored, halted, cancelled] = await Promise.all(["a", "b", "c"].map((payload) => client.sealAuctionBid(trader, dropped, payload, OPTIONS)));
  await client.submit(stored, OPTIONS);
  const listed = [];
  for await (const entry of new Client(devnet.networkFile).listBids(trader, 1, OPTIONS)) listed.push(entry);
  assert.deepEqual(listed.map(({ receipt }) => [receipt.bidHash, receipt.auctionIdentity]), [[bids[0].hash, created.identity], [bids[1].hash, created.identity], [stored.hash, dropped.identity]]);
  // A gateway of an earlier version answers only with is_last_page, which is field 4.
  const lastPage = () => new Response(Uint8Array.of(4 << 3, 1), { headers: { "content-type": "application/proto" } });
  const [besideOld, gaps] = [new Client(devnet.networkFile, { fetch: async (url, init) => (url.endsWith("/ListBids") ? lastPage() : fetch(url, init)) }), []];
  for await (const { gap } of besideOld.listBids(trader, postponed.closingRounds[1], OPTIONS)) gaps.push([gap.reason, gap.auctionNumber, gap.firstRound]);
  assert.deepEqual(gaps, [["auction_not_listed", dropped.number, stored.round], ["auction_not_listed", created.number, bids[1].round]]);
  await runAuction("halt dropped");
  await assert.rejects(client.submit(halted, OPTIONS), { reason: "auction_halted" });
  await runAuction("cancel dropped");
  await assert.rejects(client.submit(cancelled, OPTIONS), { reason: "auction_cancelled" });
  await assert.rejects(client.checkAuctionBid(stored, OPTIONS), { reason: "auction_cancelled" });
  const names = [];
  for await (const name of client.listAuctions(OPTIONS)) names.push(name);
  assert.deepEqual(names, ["dropped", "tender"]);

  for (const [index, bid] of bids.entries()) {
    const { status, payload, inclusion } = await client.checkAuctionBid(bid, OPTIONS);
    assert.deepEqual([status, Buffer.from(payload, "hex").toString(), inclusion.included], ["ok", `version ${index + 1}`, true]);
    assert.equal((await client.checkInclusion(receipts[index], OPTIONS)).root.root, inclusion.root.root);
    const saved = JSON.stringify({ receipt: receipts[index], ...inclusion });
    await client.verifyReceipt(saved, OPTIONS);
    await writeFile(join(devnet.directory, "saved.json"), saved);
    await devnet.runTuvalo("verify saved.json");
  }
  assert.deepEqual((await states).slice(-2).map(({ version, status }) => [version, status]), [[2, "scheduled"], [2, "locked"]]);
  const opened = (await runAuction("open tender")).stdout.trim().split("\n").map((line) => JSON.parse(line).bid_id);
  assert.deepEqual(opened, bids.map(({ id }) => id));
});

test("a state whose close has passed its cutoff seals for the postponed close", async (t) => {
  const devnet = await startDevnet({ gatewayCount: 1 });
  t.after(() => devnet.stop());
  // With this margin, no bid is sent for the first close.
  const [client, trader] = [new Client(devnet.networkFile, { sendMarginMs: 60_000 }), await TraderKey.fromPem(devnet.traderPem)];
  await devnet.runAsExchange("auction", "create", "tender", "--close", "+55", "--latest", "+3000");
  const created = await client.getAuction("tender", OPTIONS);
  await devnet.runAsExchange("auction", "postpone", "tender", "--close", "+2000");
  const receipt = await client.submit(await client.sealAuctionBid(trader, created, "1250", OPTIONS), OPTIONS);
  assert.ok(receipt.round > created.closingRounds[0]);
});

test("a new client with a slow clock seals for the postponed close", async (t) => {
  const devnet = await startDevnet({ gatewayCount: 1 });
  t.after(() => devnet.stop());
  await devnet.runAsExchange("auction", "create", "tender", "--close", "+55", "--latest", "+3000");
  const created = await new Client(devnet.networkFile).getAuction("tender", OPTIONS);
  await devnet.runAsExchange("auction", "postpone", "tender", "--close", "+2000");
  const getTime = Date.now;
  t.mock.method(Date, "now", () => getTime() - 240_000);
  const [client, trader] = [new Client(devnet.networkFile, { sendMarginMs: 60_000 }), await TraderKey.fromPem(devnet.traderPem)];
  const receipt = await client.submit(await client.sealAuctionBid(trader, created, "1250", OPTIONS), OPTIONS);
  assert.ok(receipt.round > created.closingRounds[0]);
});

test("an auction's bid is checked while the default market is down", async (t) => {
  const devnet = await startDevnet({ gatewayCount: 1, markets: "bonds" });
  t.after(() => devnet.stop());
  const [client, trader] = [new Client(devnet.networkFile, { market: "bonds" }), await TraderKey.fromPem(devnet.traderPem)];
  await devnet.runAsExchange("auction", "create", "tender", "--close", "+16", "--market=bonds");
  const bid = await client.sealAuctionBid(trader, await client.getAuction("tender", OPTIONS), "1250", OPTIONS);
  await client.submit(bid, OPTIONS);
  const [{ url: defaultUrl }] = JSON.parse(devnet.networkFile).roster.gateways;
  process.kill(devnet.gateways.find(({ url }) => url === defaultUrl).pid, "SIGKILL");
  const { payload, inclusion } = await client.checkAuctionBid(bid, OPTIONS);
  assert.deepEqual([payload, inclusion.included], ["31323530", true]);
});
