// Bids that may have been stored before, submitted to a devnet after their round is due.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { GetBidHashesResponseSchema, Limit, RefusalReason, SubmitBidsResponseSchema } from "../dist/generated/tuvalo/v1/gateway_pb.js";
import { Client, checkSecrecy, parseBid, TraderKey, UnknownOutcomeError } from "../dist/index.js";
import { startDevnet, waitUntil } from "./support/devnet.js";

const devnet = await startDevnet({ gatewayCount: 1 });
after(() => devnet.stop());
const [trader, options] = [await TraderKey.fromPem(devnet.traderPem), { timeoutMs: 60_000 }];
const NOT_SENT = { name: "RefusalError", reason: "too_late", message: /it was not sent/ };

/** Returns a client whose SubmitBids requests go through `sendBids`. */
function createClient(sendBids) {
  return new Client(devnet.networkFile, { fetch: (url, init) => (url.endsWith("/SubmitBids") ? sendBids(url, init) : fetch(url, init)) });
}

const waitForAbort = (signal) => new Promise((_, reject) => (signal.aborted ? reject(signal.reason) : signal.addEventListener("abort", () => reject(signal.reason))));

test("after its key, a parsed bid is sent only if its round holds it", async () => {
  const first = new Client(devnet.networkFile);
  const round = await first.findRoundAfter(5, options);
  const [stored, unsent] = [await first.seal(trader, round, "1", options), await first.seal(trader, round, "2", options)];
  await first.submit(await parseBid(stored.bytes), options);
  await first.getRelease(round, options);

  let requestCount = 0;
  const restarted = createClient((url, init) => ++requestCount && fetch(url, init));
  await assert.rejects(restarted.submit(await parseBid(unsent.bytes), options), NOT_SENT);
  await assert.rejects(restarted.submit(await parseBid(unsent.bytes.with(200, unsent.bytes[200] ^ 1)), options), { reason: "bad_signature" });
  assert.equal(requestCount, 0);
  assert.equal((await restarted.submit(await parseBid(stored.bytes), options)).bidHash, stored.hash);

  const failure = Response.json({ code: "failed_precondition" }, { status: 400, headers: { "Tuvalo-Node": "true" } });
  const expired = new Client(devnet.networkFile, { fetch: async (url, init) => (url.endsWith("/GetInclusion") ? failure.clone() : fetch(url, init)) });
  await assert.rejects(expired.submit(await parseBid(unsent.bytes), options), (error) => error instanceof UnknownOutcomeError && error.cause.reason === "expired");
});

test("a caller's fetch that is unanswered at the trigger is settled by the closed round", async () => {
  const round = await new Client(devnet.networkFile).findRoundAfter(5, options);
  const submitThrough = async (sendBeforeTrigger) => {
    const client = createClient((url, init) => (Date.now() < client.getTriggerTime(round) ? sendBeforeTrigger(url, init) : fetch(url, init)));
    return client.submit(await client.seal(trader, round, "1", options), options);
  };
  const [receipt] = await Promise.all([
    submitThrough((url, init) => fetch(url, init).then(() => waitForAbort(init.signal))),
    assert.rejects(submitThrough((_, init) => waitForAbort(init.signal)), NOT_SENT),
  ]);
  assert.equal(receipt.round, round);
});

test("a caller's fetch that is still connecting is aborted before the trigger time", async (context) => {
  const requestSignals = [];
  const client = createClient((_, { signal }) => requestSignals.push(signal) && waitForAbort(signal));
  const round = await client.findRoundAfter(5, options);
  const bid = await client.seal(trader, round, "1", options);
  context.mock.timers.enable({ apis: ["setInterval"] });
  const refusal = assert.rejects(client.submit(bid, options), NOT_SENT);
  await waitUntil("the request has started", () => requestSignals.length > 0);
  const clock = context.mock.method(Date, "now", () => client.getTriggerTime(round) - 90);
  context.mock.timers.tick(10);
  const isAborted = requestSignals.every(({ aborted }) => aborted);
  clock.mock.restore();
  context.mock.timers.reset();
  assert.ok(isAborted);
  await refusal;
});

test("a stored bid has an unknown outcome if no gateway looks for it again", async () => {
  const first = new Client(devnet.networkFile);
  const round = await first.findRoundAfter(60, options);
  const [stored, unsent] = [await first.seal(trader, round, "1", options), await first.seal(trader, round, "2", options)];
  await first.submit(stored, options);
  const verdicts = [{ outcome: { case: "refusal", value: { reason: RefusalReason.RATE_LIMITED, limit: Limit.GATEWAY_LOAD } } }];
  const body = toBinary(SubmitBidsResponseSchema, create(SubmitBidsResponseSchema, { verdicts }));
  const overloaded = createClient(async () => new Response(body, { headers: { "content-type": "application/proto" } }));
  const unreachable = createClient(() => Promise.reject(Object.assign(new Error("connect"), { code: "ECONNREFUSED" })));
  for (const [client, callOptions, name] of [[overloaded, options, "RefusalError"], [unreachable, { timeoutMs: 300 }, "TimeoutError"]]) {
    for (const bid of [stored, await parseBid(stored.bytes)]) await assert.rejects(client.submit(bid, callOptions), UnknownOutcomeError);
    await assert.rejects(client.submit(unsent, callOptions), { name });
  }
});

test("a refusal by a limit does not deny an earlier copy", async () => {
  const first = new Client(devnet.networkFile);
  const { bytes } = await first.seal(trader, await first.findRoundAfter(60, options), "1", options);
  const submitParsedBid = async (value) => {
    const body = toBinary(SubmitBidsResponseSchema, create(SubmitBidsResponseSchema, { verdicts: [{ outcome: { case: "refusal", value } }] }));
    return createClient(async () => new Response(body, { headers: { "content-type": "application/proto" } })).submit(await parseBid(bytes), options);
  };
  await assert.rejects(submitParsedBid({ reason: RefusalReason.RATE_LIMITED, limit: Limit.TRADER }), UnknownOutcomeError);
  for (const reason of [RefusalReason.ROUND_SHARE_USED, RefusalReason.MARKET_RETIRING, RefusalReason.NOT_ENROLLED, RefusalReason.UNSCHEDULED, RefusalReason.INCOMPLETE_ROUND_CLOSED]) {
    await assert.rejects(submitParsedBid({ reason }), UnknownOutcomeError);
  }
  await assert.rejects(submitParsedBid({ reason: RefusalReason.ID_CONFLICT }), { name: "RefusalError" });
});

test("a parsed bid for a round before the schedule is refused", async () => {
  const first = new Client(devnet.networkFile);
  const { bytes } = await first.seal(trader, (await first.getRelease("latest", options)).round, "1", options);
  const send = async (url, init) => (url.endsWith("/GetAssignment") ? Response.json({ code: "not_found" }, { status: 404, headers: { "Tuvalo-Node": "true" } }) : fetch(url, init));
  await assert.rejects(new Client(devnet.networkFile, { fetch: send }).submit(await parseBid(bytes), options), { name: "RefusalError", reason: "unscheduled" });
});

test("a refusal does not deny the copy of a pending call", async () => {
  let deliverCopies;
  const [delay, requests] = [new Promise((resolve) => (deliverCopies = resolve)), []];
  const first = createClient((url, init) => requests.push(url) && delay.then(() => fetch(url, init)));
  const bid = await first.seal(trader, await first.findRoundAfter(60, options), "1", options);
  const pendingReceipt = first.submit(bid, options);
  await waitUntil("the request has started", () => requests.length > 0);
  const verdicts = [{ outcome: { case: "refusal", value: { reason: RefusalReason.NOT_ENROLLED } } }];
  const body = toBinary(SubmitBidsResponseSchema, create(SubmitBidsResponseSchema, { verdicts }));
  const repeating = createClient(async () => new Response(body, { headers: { "content-type": "application/proto" } }));
  const outcome = await repeating.submit(bid, options).catch((error) => error);
  deliverCopies();
  assert.equal((await pendingReceipt).bidHash, bid.hash);
  assert.deepEqual([outcome.name, outcome.cause?.reason], ["UnknownOutcomeError", "not_enrolled"]);
});

test("a burst of parsed bids shares the queries about its round", async () => {
  const first = new Client(devnet.networkFile);
  await first.prepare(trader, await first.findRoundAfter(1, options), options);
  const round = await first.findRoundAfter(5, options);
  const bids = await Promise.all(Array.from({ length: 101 }, () => first.seal(trader, round, "1", options)));
  const unsent = bids.pop();
  await Promise.all(bids.map((bid) => first.submit(bid, options)));
  await first.getRelease(round, options);

  const resubmitBids = async (editHashes) => {
    const queriedHashes = new Set();
    const send = async (url, init) => {
      if (url.endsWith("/GetInclusion")) queriedHashes.add(String(init.body));
      return url.endsWith("/GetBidHashes") ? editHashes(await fetch(url, init)) : fetch(url, init);
    };
    const [restarted, parsed] = [new Client(devnet.networkFile, { fetch: send }), await Promise.all([...bids, unsent].map((bid) => parseBid(bid.bytes)))];
    const submissions = parsed.map((bid) => restarted.submit(bid, options));
    const [, ...receipts] = await Promise.all([assert.rejects(submissions.pop(), NOT_SENT), ...submissions]);
    assert.deepEqual(receipts.map(({ bidHash }) => bidHash), bids.map(({ hash }) => hash));
    return queriedHashes.size;
  };
  assert.ok((await resubmitBids((response) => response)) < bids.length / 2);
  // A list that does not match the root is ignored.
  await resubmitBids(async (response) => {
    const message = fromBinary(GetBidHashesResponseSchema, new Uint8Array(await response.arrayBuffer()));
    message.bidHashes[0] = Buffer.from(unsent.hash, "hex");
    return new Response(toBinary(GetBidHashesResponseSchema, message), { headers: { "content-type": "application/proto" } });
  });
});

test("a burst of inclusion checks has a bounded number of calls under way", async () => {
  const [activeHashes, maxima] = [new Map(), []];
  const send = async (url, init) => {
    if (!url.endsWith("/GetInclusion")) return fetch(url, init);
    const [hash, request] = [String(init.body), {}];
    maxima.push(activeHashes.set(hash, request).size);
    return fetch(url, init).finally(() => activeHashes.get(hash) === request && activeHashes.delete(hash));
  };
  const client = new Client(devnet.networkFile, { fetch: send });
  const { round } = await client.getRelease("latest", options);
  const subjects = Array.from({ length: 200 }, (_, index) => ({ round, bidHash: String(index).padStart(64, "0") }));
  const inclusions = await Promise.all(subjects.map((subject) => client.checkInclusion(subject, options)));
  assert.deepEqual(inclusions.map(({ bidHash }) => bidHash), subjects.map(({ bidHash }) => bidHash));
  assert.ok(Math.max(...maxima) <= 40, `${Math.max(...maxima)} calls were under way`);
});

test("no bid leaves within the send margin", async () => {
  assert.throws(() => new Client(devnet.networkFile, { sendMarginMs: -1 }), /sendMarginMs/);
  const [plain, cautious] = [new Client(devnet.networkFile), new Client(devnet.networkFile, { sendMarginMs: 600_000 })];
  const nearRound = await plain.findRoundAfter(300, options);
  const withheld = await cautious.seal(trader, nearRound, "1", options);
  assert.throws(() => checkSecrecy(withheld), { reason: "too_late" });
  await assert.rejects(cautious.submit(withheld, options), { reason: "too_late" });
  assert.equal((await plain.lookupBid(trader, withheld.id, options)).receipt, undefined);
  const { round } = await cautious.submit(await cautious.seal(trader, await cautious.findRoundAfter(60, options), "1", options), options);
  assert.ok(round > nearRound + 300);
});
