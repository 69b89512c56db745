import assert from "node:assert/strict";
import { test } from "node:test";
import { create, toBinary, toJson } from "@bufbuild/protobuf";
import { verifyAnchor } from "../dist/anchor.js";
import { Chain } from "../dist/chain.js";
import { GetCountersignatureResponseSchema } from "../dist/generated/tuvalo/v1/anchor_pb.js";
import { GetBidHashesResponseSchema, GetInclusionResponseSchema, ReceiptSchema } from "../dist/generated/tuvalo/v1/gateway_pb.js";
import { AnchorSchema } from "../dist/generated/tuvalo/v1/network_pb.js";
import { GetAssignmentResponseSchema, GetRosterChangesResponseSchema } from "../dist/generated/tuvalo/v1/node_pb.js";
import { Genesis } from "../dist/genesis.js";
import { Client, parseReceipt, VerificationError } from "../dist/index.js";
import { convertMessage, listMutations, readVectors } from "./support/vectors.js";

const { genesis, receipt, denials, inclusion, inclusion_without_the_bid: forgedInclusion, incomplete_inclusion: incompleteInclusion } = readVectors("anchor");
const anchorJson = { bid_set: inclusion.anchor, signatures: inclusion.anchor.signatures };
const { epoch, assignment } = inclusion.schedule;
const scheduleAnswer = convertMessage(GetAssignmentResponseSchema, { assignment, epoch: { ...epoch.record, endorsements: epoch.endorsements } });

/** Returns a client whose gateways answer `inclusionJson`, or a list of them in turn, and whose registry nodes hold `signatures` and `heldDenials`. */
function createClient(inclusionJson, signatures, heldDenials = []) {
  const inclusions = [inclusionJson].flat();
  const fetch = async (url) => {
    const [vote, denial] = [signatures, heldDenials].map((votes) => votes.find(({ index }) => url.startsWith(`${genesis.roster.registries[index].url}/`)));
    const countersignature = vote ? { offer: anchorJson, signature: vote.signature } : { denial: denial?.signature };
    const [schema, message] = {
      GetAssignment: [GetAssignmentResponseSchema, scheduleAnswer],
      GetRosterChanges: [GetRosterChangesResponseSchema, create(GetRosterChangesResponseSchema)],
      GetInclusion: [GetInclusionResponseSchema, convertMessage(GetInclusionResponseSchema, inclusions[0])],
      GetBidHashes: [GetBidHashesResponseSchema, create(GetBidHashesResponseSchema, { bidHashes: [1, 2].map((first) => new Uint8Array(32).fill(first, 0, 1)) })],
      GetCountersignature: [GetCountersignatureResponseSchema, convertMessage(GetCountersignatureResponseSchema, countersignature)],
    }[new URL(url).pathname.split("/").at(-1)];
    if (schema === GetInclusionResponseSchema && inclusions.length > 1) inclusions.shift();
    return new Response(toBinary(schema, message), { headers: { "content-type": "application/proto" } });
  };
  return new Client(genesis, { fetch });
}

test("an anchor verifies, and no changed or shortened copy does", async () => {
  const [chain, anchor] = [new Chain(new Genesis(genesis)), convertMessage(AnchorSchema, anchorJson)];
  const entry = await chain.verifyEntry(receipt.round, scheduleAnswer.assignment, scheduleAnswer.epoch);
  const verify = (message) => verifyAnchor(chain, entry, { ...inclusion.root, bidCount: inclusion.root.bid_count }, message);
  assert.equal((await verify(anchor)).orderHash, inclusion.anchor.order_hash);
  for (const [path, mutated] of listMutations(anchor)) await assert.rejects(verify(mutated), VerificationError, path);
  await assert.rejects(verify({ ...anchor, signatures: anchor.signatures.slice(1) }), /3 signatures, expected at least 4/);
});

test("gateways can neither hide an anchor nor drop a bid from an anchored round", async () => {
  const check = (json, signatures) => createClient(json, signatures).checkInclusion(parseReceipt(receipt));
  const withoutAnchor = { ...inclusion, anchor: undefined };
  assert.equal((await check({ ...inclusion, anchor: anchorJson }, [])).anchored, true);
  assert.equal((await check(withoutAnchor, anchorJson.signatures)).anchored, true);
  assert.equal((await check(withoutAnchor, anchorJson.signatures.slice(1))).anchored, false);
  assert.equal((await check(forgedInclusion, [])).included, false);
  const forged = createClient(forgedInclusion, anchorJson.signatures).checkInclusion(parseReceipt(receipt), { timeoutMs: 2000 });
  await assert.rejects(forged, /its anchor states other bids/);
});

test("a registry minority cannot help gateways to drop a bid by withholding its signatures", async () => {
  const check = (signatureCount) =>
    createClient([forgedInclusion, { ...inclusion, anchor: undefined }], anchorJson.signatures.slice(0, signatureCount)).checkInclusion(parseReceipt(receipt));
  assert.equal((await check(3)).included, true);
  assert.equal((await check(2)).included, false, "a minority alone contradicts nobody");
});

test("an incomplete mark neither outweighs a gateway with the anchored bids nor removes the anchor", async () => {
  for (const [anchor, signatures] of [[undefined, anchorJson.signatures], [anchorJson, []]]) {
    const check = (answers) => createClient(answers, signatures).checkInclusion(parseReceipt(receipt), { acceptIncomplete: true });
    const refuted = await check([{ ...incompleteInclusion, anchor }, { ...inclusion, anchor }]);
    assert.deepEqual([refuted.included, refuted.anchored], [true, true]);
    const lost = await check({ ...incompleteInclusion, anchor });
    assert.deepEqual([lost.included, lost.anchored, lost.lostAnchor?.root], [false, false, inclusion.anchor.root]);
  }
});

test("a receipt of the CLI or the HTTP API verifies", async () => {
  const httpReceipt = toJson(ReceiptSchema, convertMessage(ReceiptSchema, receipt));
  const cliText = `\uFEFF${JSON.stringify({ ...receipt, trigger_time: "2026-01-01T00:00:06Z" })}\r\n`;
  for (const saved of [cliText, { receipt, inclusion, included: true }, httpReceipt, { verdicts: [{ refusal: {} }, { receipt: httpReceipt }] }]) {
    assert.deepEqual(parseReceipt(saved), parseReceipt(receipt));
    await new Client(genesis).verifyReceipt(saved);
  }
  await assert.rejects(new Client(genesis).verifyReceipt({ ...httpReceipt, round: "8" }), VerificationError);
  assert.throws(() => parseReceipt("null"), /not a receipt/);
});

test("verifyReceipt reports invalid rosters, like every other call", async () => {
  await assert.rejects(new Client(genesis, { rosters: { format_version: 2 } }).verifyReceipt(receipt), /rosters: format_version is 2/);
});

test("a round is unanchored only with two valid denials, and an anchor prevails", async () => {
  const check = (json, signatures, held) => createClient(json, signatures, held).checkInclusion(parseReceipt(receipt));
  const withoutAnchor = { ...inclusion, anchor: undefined };
  const forged = [denials[0], { ...denials[0], index: 1 }];
  for (const [expected, json, signatures, held] of [
    ["undecided", withoutAnchor, [], []],
    ["undecided", withoutAnchor, [], forged],
    ["undecided", [{ ...withoutAnchor, denials: forged }, { ...withoutAnchor, denials: denials.slice(1) }, withoutAnchor], [], []],
    ["unanchored", withoutAnchor, [], denials],
    ["unanchored", { ...withoutAnchor, denials }, [], []],
    ["anchored", { ...withoutAnchor, denials }, anchorJson.signatures, []],
  ]) {
    const result = await check(json, signatures, held);
    assert.equal(result.anchorStatus, expected);
    assert.doesNotMatch(JSON.stringify(result), /anchorStatus|denials/, "earlier verifiers refuse these fields");
  }
});

test("a saved status must agree with the saved denials", async () => {
  const client = createClient({ ...inclusion, anchor: undefined, denials }, []);
  const saved = { receipt, ...(await client.checkInclusion(parseReceipt(receipt), { includeDenials: true })) };
  assert.deepEqual([saved.anchorStatus, saved.denials], ["unanchored", denials]);
  await client.verifyReceipt(JSON.stringify(saved));
  await assert.rejects(client.verifyReceipt({ ...saved, denials: undefined }), /"anchorStatus" is unanchored, but the signed data shows undecided/);
  await assert.rejects(client.verifyReceipt({ ...saved, denials: denials.slice(1) }), /1 signatures, expected at least 2/);
});
