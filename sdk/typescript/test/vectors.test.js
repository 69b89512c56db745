import assert from "node:assert/strict";
import { test } from "node:test";
import { createSealFunction, openBid, padPayload } from "../dist/bid.js";
import { Chain } from "../dist/chain.js";
import { Encapsulator } from "../dist/curve.js";
import { GetInclusionResponseSchema, ReceiptSchema } from "../dist/generated/tuvalo/v1/gateway_pb.js";
import { ReleaseSchema, RosterChangeSchema } from "../dist/generated/tuvalo/v1/network_pb.js";
import { GetAssignmentResponseSchema } from "../dist/generated/tuvalo/v1/node_pb.js";
import { Genesis } from "../dist/genesis.js";
import { Client, parseBid, TraderKey, VerificationError } from "../dist/index.js";
import { decodeReceipt, prepareVerifier, verifyInclusion, verifyReceipt } from "../dist/statements.js";
import { convertMessage, decodeHex, encodeHex, listMutations, readVectors, readVectorText } from "./support/vectors.js";

const [bids, network, networkFile] = [readVectors("bid"), readVectors("network"), readVectorText("genesis")];
const rosterChange = convertMessage(RosterChangeSchema, network.roster_change);
const chain = new Chain(new Genesis(networkFile));
await chain.extend(0, rosterChange);

const convertEntry = ({ assignment, epoch }) => convertMessage(GetAssignmentResponseSchema, { assignment, epoch: { ...epoch.record, ...epoch } });

async function checkMutations(message, verify, expectedError = VerificationError) {
  await verify(message);
  for (const [path, mutated] of listMutations(message)) await assert.rejects(async () => verify(mutated), expectedError, path);
}

test("sealing gives the bytes of the Go code", async () => {
  const trader = await TraderKey.fromSeed(decodeHex(bids.trader_seed));
  const encapsulator = new Encapsulator(decodeHex(bids.public_key), bids.round);
  const entry = { epoch: bids.epoch, epochHash: decodeHex(bids.epoch_hash) };
  for (const vector of bids.valid) {
    const encapsulation = encapsulator.encapsulate(BigInt(`0x${vector.scalar}`));
    assert.equal(encodeHex(encapsulation.pairingValue), vector.pairing_value);
    const seal = await createSealFunction(chain, entry, bids.round, trader, encapsulation);
    const bid = await seal(padPayload(decodeHex(vector.payload)), vector.bid_id, decodeHex(vector.nonce));
    const expected = { round: bids.round, epoch: bids.epoch, trader: trader.identity, id: vector.bid_id, hash: vector.bid_hash, bytes: decodeHex(vector.sealed) };
    assert.deepEqual(bid, expected);
    assert.deepEqual(await parseBid(Buffer.from(vector.sealed, "hex")), expected);
  }
});

test("a bid opens as in the Go code", async () => {
  const entry = { epoch: bids.epoch, epochHash: decodeHex(bids.epoch_hash) };
  const open = async (sealed) => openBid(chain, entry, await parseBid(decodeHex(sealed)), bids.round_key);
  for (const { sealed, payload } of bids.valid) assert.deepEqual(await open(sealed), { status: "ok", payload });
  for (const [name, sealed] of Object.entries(bids.invalid)) assert.deepEqual(await open(sealed), { status: "invalid", payload: "" }, name);
});

test("a bid with a wrong length or version does not parse", async () => {
  const bytes = decodeHex(bids.valid[0].sealed);
  for (const malformed of [new Uint8Array(), bytes.slice(0, -1), bytes.with(0, 3), new Uint8Array(32768 + 207).with(0, 1)]) {
    await assert.rejects(parseBid(malformed), { reason: "malformed" });
  }
});

test("a roster change verifies, and no changed or underapproved copy does", async () => {
  const extend = (change) => new Chain(chain.genesis).extend(0, change);
  await checkMutations(rosterChange, extend);
  const [first, second] = rosterChange.approvals;
  await assert.rejects(extend({ ...rosterChange, approvals: [first, second] }), /2 signatures, expected at least 3/);
  await assert.rejects(extend({ ...rosterChange, approvals: [first, second, first] }), /repeated/);
  const gateways = rosterChange.roster.gateways.slice(1);
  await assert.rejects(extend({ roster: { ...chain.genesis.roster, version: 1n, previous: rosterChange.roster.previous, gateways }, approvals: [], exchangeApproval: new Uint8Array(64) }), /approval of the exchange/);
});

test("epochs, assignments and releases verify, and no changed copy does", async () => {
  for (const vector of network.rounds) {
    const { round, epoch, key, signature, trigger_time: triggerTime } = vector.opening;
    const answer = convertEntry(vector);
    const verifyEntry = (message, target = round) => chain.verifyEntry(target, message.assignment, message.epoch);
    await checkMutations(answer, verifyEntry);
    await assert.rejects(verifyEntry(answer, vector.assignment.last_round + 1), VerificationError);
    await assert.rejects(verifyEntry({ ...answer, epoch: { ...answer.epoch, endorsements: answer.epoch.endorsements.slice(1) } }), /expected at least 3/);
    await assert.rejects(verifyEntry({ ...answer, assignment: { ...answer.assignment, signatures: answer.assignment.signatures.slice(1) } }), /expected at least 2/);

    const [entry, release] = [await verifyEntry(answer), convertMessage(ReleaseSchema, vector.proof.release)];
    assert.equal(encodeHex(entry.epochHash), vector.epoch_hash);
    const verifyRelease = prepareVerifier(chain, entry, round);
    assert.deepEqual(verifyRelease(release), { round, epoch, key, signature, triggerTime: new Date(triggerTime) });
    await checkMutations(release, verifyRelease);
    const identity = new Uint8Array(96).with(0, 0xc0);
    for (const fields of [{ key: release.signature }, { signature: release.key }, { key: identity }, { signature: identity }]) {
      assert.throws(() => verifyRelease({ ...release, ...fields }), VerificationError);
    }
  }
  assert.throws(() => new Encapsulator(new Uint8Array(48).with(0, 0xc0), 1), /identity/);
});

test("a receipt and proofs of presence and absence verify, and no changed copy does", async () => {
  await checkMutations(convertMessage(ReceiptSchema, network.receipt), (message) => verifyReceipt(chain, decodeReceipt(message)), Error);
  for (const { bid_hash: bidHash, included, inclusion } of network.inclusions) {
    const answer = convertMessage(GetInclusionResponseSchema, inclusion);
    const verify = (message, hash = bidHash) => verifyInclusion(chain, inclusion.root.round, hash, message);
    assert.equal((await verify(answer)).included, included);
    // The SDK derives the status from signatures, and never reads the gateway's claim.
    delete answer.anchorStatus;
    await checkMutations(answer, verify, Error);
    await assert.rejects(verify({ ...answer, leaves: answer.leaves.slice(1) }), /neither/);
    for (const present of network.bid_hashes) {
      assert.notEqual(await verify(answer, present).then((result) => result.included, () => "refused"), false);
    }
  }
});

test("the network file is read as people save it, or refused with the cause", () => {
  const json = JSON.parse(networkFile);
  for (const file of [json, `\uFEFF${networkFile.replaceAll("\n", "\r\n")}`, { ...json, exchange: json.exchange.toUpperCase(), genesis_time: "2026-01-01T02:00:00+02:00" }]) {
    assert.equal(new Client(file).networkId, network.network_id);
  }
  for (const [file, cause] of [
    ["network.json", /contents of the network file/],
    [{ ...json, format_version: 2 }, /format_version is 2/],
    [{ ...json, period: 1 }, /unknown field "period"/],
    [{ ...json, period_ms: "1000" }, /period_ms is of type string/],
    [{ ...json, genesis_time: "2026-01-01 00:00" }, /genesis_time/],
    [{ ...json, roster: { ...json.roster, threshold: 2 } }, /threshold is 2/],
    [networkFile.replace("http://127.0.0.1", "http://node.invalid"), /only on loopback/],
    [networkFile.replace('"keyper-1"', '"keyper-0"'), /also used/],
  ]) {
    assert.throws(() => new Client(file), cause);
  }
});

test("a time selects the first round that is not due before it, and extreme values are errors", async () => {
  const client = new Client(networkFile, { fetch: () => assert.fail("no request is expected") });
  const timeMs = client.getTriggerTime(7).getTime();
  assert.deepEqual([-1, 0, 1].map((offset) => client.findRoundAt(new Date(timeMs + offset))), [7, 7, 8]);
  for (const target of [0, -1, 1.5, 2 ** 63, 2 ** 64 - 1, NaN, "7", new Date(0), new Date(8.64e15), new Date(NaN)]) {
    await assert.rejects(client.getRelease(target), RangeError);
  }
});

test("a key that is not Ed25519 in PKCS #8 is refused", async () => {
  await assert.rejects(TraderKey.fromPem("trader.key"), /contents of the key file/);
  await assert.rejects(TraderKey.fromPem("-----BEGIN PRIVATE KEY-----\nAAAA\n-----END PRIVATE KEY-----"), /import the trader key/);
  await assert.rejects(TraderKey.fromSeed(new Uint8Array(64)), /64 bytes, expected 32/);
});

test("receipts that share a signature verify alone, and no changed copy does", async () => {
  const { genesis, receipts } = readVectors("receipt_paths");
  const verify = (message) => verifyReceipt(new Chain(new Genesis(genesis)), decodeReceipt(message));
  for (const receipt of receipts) await checkMutations(convertMessage(ReceiptSchema, receipt), verify, Error);
});
