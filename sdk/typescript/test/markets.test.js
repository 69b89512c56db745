import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { Chain } from "../dist/chain.js";
import { RosterChangeSchema } from "../dist/generated/tuvalo/v1/network_pb.js";
import { GetRosterChangesRequestSchema, GetRosterChangesResponseSchema } from "../dist/generated/tuvalo/v1/node_pb.js";
import { Genesis } from "../dist/genesis.js";
import { Client, TraderKey, VerificationError } from "../dist/index.js";
import { BINARY, runCommand, startDevnet, waitUntil } from "./support/devnet.js";
import { convertMessage, decodeHex, encodeHex, listMutations, readVectors } from "./support/vectors.js";

const OPTIONS = { timeoutMs: 120_000 };
const vectors = readVectors("markets");
const { genesis, receipt, inclusion } = vectors;
// They create "bonds" and "EUR-USD", retire "bonds", remove it and create it again.
const changes = inclusion.schedule.roster_changes.map((change) => convertMessage(RosterChangeSchema, change));

async function createChain(changeCount, market) {
  const chain = new Chain(new Genesis(genesis), market);
  for (const [version, change] of changes.slice(0, changeCount).entries()) await chain.extend(version, change);
  return chain;
}

/** Returns a client whose nodes serve only the first `changeCount` roster changes. */
function createClient(market, changeCount = changes.length) {
  const fetch = async (url, { body }) => {
    if (url.endsWith("/LookupBid")) return new Response(new Uint8Array(), { headers: { "content-type": "application/proto" } });
    const served = inclusion.schedule.roster_changes.slice(Number(fromBinary(GetRosterChangesRequestSchema, body).afterVersion), changeCount);
    const answer = toBinary(GetRosterChangesResponseSchema, convertMessage(GetRosterChangesResponseSchema, { changes: served }));
    return new Response(answer, { headers: { "content-type": "application/proto" } });
  };
  return new Client(genesis, { fetch, market });
}

test("roster hashes and market IDs are those of the Go code", async () => {
  assert.equal(encodeHex((await createChain(changes.length, "bonds")).getMarketId()), vectors.market_id);
  for (const [path, mutated] of listMutations(changes[0])) await assert.rejects((await createChain(0)).extend(0, mutated), VerificationError, path);
  await assert.rejects((await createChain(0)).extend(0, { ...changes[0], approvals: [] }), /0 signatures/);
  await assert.rejects((await createChain(0)).extend(0, { ...changes[0], exchangeApproval: new Uint8Array() }), /approval of the exchange/);
});

test("a roster change cannot drop a market, backdate one or move its gateway", async () => {
  const [bonds, other] = changes[1].roster.markets;
  for (const [expected, markets] of [
    [/which is not retiring/, [other]],
    [/wrong created_version/, [bonds, { ...other, createdVersion: 0n }]],
    [/has served another market/, [{ ...bonds, gateways: other.gateways }, { ...other, gateways: bonds.gateways }]],
    [/reserved or repeated/, [bonds, { ...other, name: "BONDS" }]],
  ]) {
    await assert.rejects((await createChain(1)).extend(1, { ...changes[1], roster: { ...changes[1].roster, markets } }), expected);
  }
});

test("evidence verifies only for the market that the caller names", async () => {
  const saved = { receipt, inclusion, included: true, anchored: true };
  for (const market of vectors.accepted_selectors) await createClient(market).verifyReceipt(saved);
  for (const market of vectors.refused_selectors) await assert.rejects(createClient(market).verifyReceipt(saved), /not a gateway|unknown market/, market);
  await assert.rejects(createClient("bonds").verifyReceipt(vectors.receipt_of_another_markets_gateway), /not a gateway/);
});

test("a client never moves to a later market of the same name", async () => {
  const chain = await createChain(1, "bonds");
  chain.pinMarket();
  for (const [version, change] of changes.entries()) await chain.extend(version, change);
  assert.deepEqual(chain.getGateways(), []);
  await assert.rejects(createClient("bonds", changes.length - 1).findRoundAfter(1), /has been retired/);
  await assert.rejects(createClient("Bonds").findRoundAfter(1), /unknown market "Bonds".*default, EUR-USD, bonds/);
});

test("lookupBid can be the first call in a created market", async () => {
  const marketDigest = (await createChain(changes.length, "bonds")).startMarketDigest("tuvalo/bid-lookup/v1");
  const [trader, bidId, signed] = [await TraderKey.fromSeed(new Uint8Array(32)), "00".repeat(16), []];
  const recordingTrader = { identity: trader.identity, sign: (digest) => signed.push(digest) && trader.sign(digest) };
  assert.equal((await createClient("bonds").lookupBid(recordingTrader, bidId)).receipt, undefined);
  assert.deepEqual(signed, [marketDigest.addFixed(decodeHex(trader.identity)).addFixed(decodeHex(bidId), 16).sum()]);
});

test("a trader bids in a named market of a devnet, and proves its payload to the CLI", async (context) => {
  const devnet = await startDevnet({ gatewayCount: 1, markets: "bonds" });
  context.after(() => devnet.stop());
  const [client, defaultClient] = [new Client(devnet.networkFile, { market: "bonds" }), new Client(devnet.networkFile)];
  const trader = await TraderKey.fromPem(devnet.traderPem);
  const { bid, evidence } = await waitUntil("a bid is in an anchored round", async () => {
    const sealed = await client.seal(trader, await client.findRoundAfter(3, OPTIONS), "1250", OPTIONS);
    const stored = await client.submit(sealed, OPTIONS).catch((error) => assert.equal(error.reason, "too_late", error));
    const checked = await client.checkBid(sealed, OPTIONS);
    return stored && checked.anchored && { bid: sealed, evidence: { ...checked, receipt: stored } };
  });
  assert.deepEqual([evidence.included, evidence.status, evidence.payload], [true, "ok", "31323530"]);
  assert.match((await devnet.runAsExchange("round", "open", String(bid.round), "--market=bonds")).stdout, /"payload":"31323530"/);
  await assert.rejects(defaultClient.submit(bid, OPTIONS), { reason: "bad_signature" });
  assert.equal((await client.lookupBid(trader, bid.id, OPTIONS)).receipt.bidHash, bid.hash);

  await client.submitAnchor(evidence.anchor, OPTIONS);
  await assert.rejects(client.submitAnchor({ ...evidence.anchor, bidCount: 9 }, OPTIONS), /invalid signature/);

  await client.verifyReceipt(JSON.stringify(evidence));
  await assert.rejects(client.verifyReceipt({ ...evidence, payload: "39393939" }), /field "payload"/);
  await assert.rejects(defaultClient.verifyReceipt(evidence), /not a gateway of this market/);

  const path = join(devnet.directory, "evidence.json");
  await writeFile(path, JSON.stringify(evidence));
  const runTuvalo = (...command) => runCommand(BINARY, [...command, path, "--network", join(devnet.directory, "network.json")]);
  assert.match((await runTuvalo("verify", "--market=bonds", "--require-anchor")).stdout, /anchored; it opens to "1250"/);
  await assert.rejects(runTuvalo("verify"), /not a gateway/);
  await client.verifyReceipt((await runTuvalo("bid", "check", "--market=bonds", "--json")).stdout);
});
