// The client against in-memory nodes that serve the vectors and fail in chosen ways. No request leaves the process.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { create, toBinary } from "@bufbuild/protobuf";
import { Code, ConnectError, createConnectRouter } from "@connectrpc/connect";
import { createFetchHandler } from "@connectrpc/connect/protocol";
import { Chain } from "../dist/chain.js";
import { deliveries } from "../dist/due-rounds.js";
import { BidService, Limit, RefusalReason } from "../dist/generated/tuvalo/v1/gateway_pb.js";
import { ReleaseSchema, RosterChangeSchema } from "../dist/generated/tuvalo/v1/network_pb.js";
import { GetAssignmentResponseSchema, GetStatusResponseSchema, NodeService, RoundService, ScheduleService } from "../dist/generated/tuvalo/v1/node_pb.js";
import { Genesis } from "../dist/genesis.js";
import { Client, checkSecrecy, parseBid, TimeoutError, TraderKey, UnknownOutcomeError } from "../dist/index.js";
import { computeRosterHash } from "../dist/roster.js";
import { convertMessage, decodeHex, readVectors } from "./support/vectors.js";

const [bids, network, genesis] = ["bid", "network", "genesis"].map(readVectors);

/** Makes `sealed` a bid that a gateway has received before, which is sent without a check of its round. */
function markSent(sealed) {
  deliveries.set(sealed, { isDue: () => false, sentCopyCount: 1, unconfirmedCopyCount: 0 });
  return sealed;
}

const bid = markSent(await parseBid(decodeHex(bids.valid[0].sealed)));
const releases = network.rounds.map(({ proof }) => convertMessage(ReleaseSchema, proof.release));
const refuseBids = (reason) => (request) => ({ verdicts: request.bids.map(() => ({ outcome: { case: "refusal", value: { reason } } })) });
const encodeResponse = (schema, fields) => new Response(toBinary(schema, create(schema, fields)), { headers: { "Content-Type": "application/proto" } });
const failCall = () => Promise.reject(new ConnectError("lost", Code.Unavailable));

function markResponse(response) {
  response.headers.set("Tuvalo-Node", "true");
  return response;
}

function getAssignment({ round }) {
  const { assignment, epoch } = network.rounds[round > 100n ? 1 : 0];
  return convertMessage(GetAssignmentResponseSchema, { assignment, epoch: { ...epoch.record, ...epoch } });
}

/** Each list holds a method's behaviours in the order of the calls; the last one repeats. `proxyResponses` answer the first requests. */
function createClient(behaviours, networkFile = genesis, proxyResponses = []) {
  const changes = [convertMessage(RosterChangeSchema, network.roster_change)];
  const methods = { getAssignment, getRosterChanges: ({ afterVersion }) => ({ changes: changes.slice(Number(afterVersion)) }) };
  for (const [name, list] of Object.entries(behaviours)) methods[name] = (request) => (list.length > 1 ? list.shift() : list[0])(request);
  const router = createConnectRouter();
  for (const service of [NodeService, ScheduleService, RoundService, BidService]) router.service(service, methods);
  const { handlers } = router;
  return new Client(networkFile, {
    fetch: (url, init) =>
      new Promise((resolve, reject) => {
        init.signal.addEventListener("abort", () => reject(init.signal.reason));
        if (proxyResponses.length > 0) resolve(proxyResponses.shift());
        else createFetchHandler(handlers.find((handler) => url.endsWith(handler.requestPath)))(new Request(url, init)).then(markResponse).then(resolve, reject);
      }),
  });
}

test("a client with only the genesis follows a committee change, past silent, failing and lying nodes", async () => {
  const substituteKey = (request) => ({ ...getAssignment(request), epoch: getAssignment({ round: 1n }).epoch });
  const client = createClient({
    getAssignment: [() => new Promise(() => {}), failCall, substituteKey, getAssignment],
    getRound: [() => ({ release: releases[0] }), () => ({ release: { ...releases[1], key: releases[0].key } }), () => ({ release: releases[1] })],
  });
  assert.equal((await client.getRelease(101, { timeoutMs: 60_000 })).key, network.rounds[1].opening.key);
});

test("findRoundAfter skips the rounds before a new network's first scheduled one", async () => {
  const { networkId } = new Genesis(genesis);
  const status = { networkId, triggeredRound: 2n, cutoffRound: 2n, firstScheduledRound: 5n, lastScheduledRound: 100n };
  assert.equal(await createClient({ getStatus: [() => ({ status })] }).findRoundAfter(1), 5);
});

test("nothing is sealed to an epoch that does not verify", async () => {
  const controller = new AbortController();
  const substituteKey = (request) => {
    const answer = getAssignment(request);
    answer.epoch.publicKey = answer.epoch.verificationKeys[0];
    return answer;
  };
  const client = createClient({ getAssignment: [...Array(12).fill(substituteKey), () => controller.abort(new Error("every node was asked"))] });
  await assert.rejects(client.seal(await TraderKey.fromSeed(new Uint8Array(32)), 7, "1", { signal: controller.signal, timeoutMs: 60_000 }), /every node was asked/);
});

test("a burst of calls for one round shares a slow fetch of its epoch", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const [trader, answers] = [await TraderKey.fromSeed(new Uint8Array(32)), []];
  const client = createClient({ getAssignment: [(request) => new Promise((resolve) => answers.push(() => resolve(getAssignment(request))))] });
  const callCount = 100;
  const calls = Array.from({ length: callCount }, () => client.prepare(trader, 7, { timeoutMs: 60_000 }));
  for (let elapsedMs = 0; elapsedMs < 1200 || answers.length === 0; elapsedMs += 100) {
    await new Promise(setImmediate);
    context.mock.timers.tick(100);
  }
  assert.ok(answers.length < callCount, `${answers.length} requests`);
  for (const answer of answers) answer();
  await Promise.all(calls);
});

test("one lagging node does not make a round unscheduled", async () => {
  const client = createClient({ getAssignment: [() => Promise.reject(new ConnectError("beyond", Code.OutOfRange)), getAssignment] });
  assert.equal((await client.prepare(await TraderKey.fromSeed(new Uint8Array(32)), 7)).round, 7);
});

for (const status of [401, 403]) {
  for (const [format, createResponse] of Object.entries({
    text: () => new Response("access denied", { status }),
    JSON: () => Response.json({ message: "access denied" }, { status }),
  })) {
    test(`a proxy's HTTP ${status} with a ${format} body causes a failover`, async () => {
      const submitter = createClient({ submitBids: [refuseBids(RefusalReason.TOO_LATE)] }, genesis, [createResponse()]);
      await assert.rejects(submitter.submit(bid, { timeoutMs: 60_000 }), { name: "RefusalError", reason: "too_late" });
      const reader = createClient({ getRound: [() => ({ release: releases[0] })] }, genesis, [createResponse(), createResponse(), createResponse()]);
      assert.equal((await reader.getRelease(7, { timeoutMs: 60_000 })).key, network.rounds[0].opening.key);
    });
  }
}

for (const code of ["invalid_argument", "not_found", "out_of_range", "failed_precondition"]) {
  test(`${code} from one node causes a failover, and from a majority ends the call`, async () => {
    const submitPast = (count) => {
      const responses = Array.from({ length: count }, () => Response.json({ code, message: "denied" }, { status: 400, headers: { "Tuvalo-Node": "true" } }));
      return createClient({ submitBids: [refuseBids(RefusalReason.TOO_LATE)] }, genesis, responses).submit(bid, { timeoutMs: 60_000 });
    };
    const minorityCount = Math.floor(genesis.roster.gateways.length / 2);
    await assert.rejects(submitPast(minorityCount), { name: "RefusalError", reason: "too_late" });
    await assert.rejects(submitPast(minorityCount + 1), /denied/);
  });
}

test("one node's refusal does not replace that of the others", async () => {
  const [beyond, lie] = [Code.OutOfRange, Code.InvalidArgument].map((code) => () => Promise.reject(new ConnectError(Code[code], code)));
  const client = createClient({ getAssignment: [beyond, beyond, lie, getAssignment] });
  assert.equal((await client.prepare(await TraderKey.fromSeed(new Uint8Array(32)), 7)).round, 7);
});

test("a stream that fails, skips or stalls is resumed at the same round", async () => {
  const client = createClient({
    watchRounds: [
      async function* () { yield await failCall(); },
      async function* () { yield { releases: [releases[1]] }; },
      async function* () { yield await new Promise(() => {}); },
      async function* ({ firstRound }) { yield { releases: releases.filter(({ round }) => round === firstRound) }; },
    ],
  });
  const stream = client.watchReleases(7);
  assert.equal((await stream.next()).value.key, network.rounds[0].opening.key);
  await stream.return();
});

/** Replaces the clock by one that advances only while the client waits. */
function useVirtualClock(context) {
  context.mock.timers.enable({ apis: ["setTimeout", "Date"], now: new Genesis(genesis).getTriggerTimeMs(7) });
  const clock = setInterval(() => context.mock.timers.tick(5), 1);
  context.after(() => clearInterval(clock));
}

const staySilent = () => new Promise(() => {});

test("a watch polls only while its stream is overdue, and then asks all nodes within a second", async (context) => {
  useVirtualClock(context);
  const nodeCount = genesis.roster.gateways.length + genesis.roster.keypers.length;
  for (const isPaused of [false, true]) {
    let pollCount = 0;
    const client = createClient({
      getRound: [() => (++pollCount < nodeCount ? staySilent() : { release: releases[0] })],
      watchRounds: [async function* () { yield isPaused ? await staySilent() : { releases: [releases[0]] }; }],
    });
    const [stream, startedAtMs] = [client.watchReleases(7), Date.now()];
    assert.equal((await stream.next()).value.key, network.rounds[0].opening.key);
    await stream.return();
    assert.ok(Date.now() - startedAtMs < 1000);
    assert.equal(pollCount > 0, isPaused);
  }
});

test("refusals at different times do not end a call", async (context) => {
  useVirtualClock(context);
  const refuseAfter = (delayMs) => () => new Promise((_, reject) => setTimeout(reject, delayMs, new ConnectError("denied", Code.Unauthenticated)));
  const client = createClient({ submitBids: [refuseAfter(0), refuseAfter(3000), staySilent, staySilent, refuseBids(RefusalReason.TOO_LATE)] });
  await assert.rejects(client.submit(bid), { reason: "too_late" });
});

test("a refusal is reported only if no other copy of the bid can be stored", async () => {
  await assert.rejects(createClient({ submitBids: [failCall, refuseBids(RefusalReason.TOO_LATE)] }).submit(bid), { name: "RefusalError", reason: "too_late" });
  for (const behaviours of [[failCall, refuseBids(RefusalReason.RATE_LIMITED)], [refuseBids(RefusalReason.EXPIRED)]]) {
    await assert.rejects(createClient({ submitBids: behaviours }).submit(bid), UnknownOutcomeError);
  }
});

test("a receipt for another bid, or a missing verdict, is not an acknowledgement", async () => {
  const foreignReceipt = () => ({ verdicts: [{ outcome: { case: "receipt", value: { round: 7n, bidHash: decodeHex(bid.hash) } } }] });
  const client = createClient({ submitBids: [foreignReceipt, () => ({ verdicts: [] }), () => ({ verdicts: [{}] }), refuseBids(RefusalReason.ID_CONFLICT)] });
  await assert.rejects(client.submit(bid), { reason: "id_conflict" });
});

test("a timeout is an unknown outcome unless the bid provably never left", async () => {
  const submitThrough = (code) => new Client(genesis, { fetch: () => Promise.reject(new TypeError("fetch failed", { cause: Object.assign(new Error(code), { code }) })) }).submit(markSent(bid), { timeoutMs: 200 });
  await assert.rejects(submitThrough("ECONNRESET"), (error) => error instanceof UnknownOutcomeError && error.bid === bid && /gateway-\d: .*fetch failed/.test(error.message));
  await assert.rejects(submitThrough("ECONNREFUSED"), TimeoutError);
  await assert.rejects(createClient({}).submit(markSent(bid), { signal: AbortSignal.abort() }), { name: "AbortError" });
});

test("concurrent bids share requests, and each gets its own verdict", async () => {
  const batchSizes = [];
  const refuseByLength = (request) => {
    batchSizes.push(request.bids.length);
    return { verdicts: request.bids.map(({ length }) => ({ outcome: { case: "refusal", value: { reason: RefusalReason.TOO_LATE, message: String(length) } } })) };
  };
  const client = createClient({ submitBids: [refuseByLength] });
  const lengths = [...Array(1500).keys()];
  const messages = await Promise.all(lengths.map((length) => client.submit(markSent({ ...bid, bytes: new Uint8Array(length) }), { timeoutMs: 60_000 }).catch((error) => error.message)));
  assert.deepEqual(messages, lengths.map((length) => `too_late: ${length}`));
  assert.equal(Math.max(...batchSizes), 1024);
});

test("a gateway that hides its removal cannot acknowledge a bid", async () => {
  const [exchange, removed] = await Promise.all([1, 2].map((byte) => TraderKey.fromSeed(new Uint8Array(32).fill(byte))));
  const gateways = genesis.roster.gateways.with(0, { ...genesis.roster.gateways[0], identity: removed.identity });
  const file = { ...genesis, exchange: exchange.identity, roster: { ...genesis.roster, gateways } };
  const chain = new Chain(new Genesis(file));
  const roster = { ...chain.genesis.roster, version: 1n, previous: computeRosterHash(chain.genesis.roster), gateways: chain.genesis.roster.gateways.slice(1) };
  const change = { roster, exchangeApproval: await exchange.sign(chain.startDigest("tuvalo/roster-approval/v1").addFixed(computeRosterHash(roster)).sum()) };
  const [trader, bidId, bidHash, gateway] = [bid.trader, bid.id, bid.hash, removed.identity].map((text) => decodeHex(text));
  const statement = chain.startDigest("tuvalo/receipt/v1").addUint64(bid.round).addUint64(bid.epoch).addFixed(trader).addFixed(bidId, 16).addFixed(bidHash);
  const receipt = { round: BigInt(bid.round), epoch: BigInt(bid.epoch), trader, bidId, bidHash, gateway, signature: await removed.sign(statement.addFixed(gateway).addUint64(0).sum()) };
  const client = createClient(
    {
      submitBids: [() => ({ verdicts: [{ outcome: { case: "receipt", value: receipt } }] }), refuseBids(RefusalReason.TOO_LATE)],
      getRosterChanges: [() => ({ changes: [change] }), () => ({})],
    },
    file,
  );
  await assert.rejects(client.submit(bid), { reason: "too_late" });
});

test("seal shares an encapsulation only within one trader and round", async () => {
  const client = createClient({});
  const [trader, rival] = await Promise.all([0, 1].map((byte) => TraderKey.fromSeed(new Uint8Array(32).fill(byte))));
  const sealPoint = async (key, round) => (await client.seal(key, round, "1250")).bytes.slice(65, 113);
  const first = await sealPoint(trader, 7);
  assert.deepEqual(await sealPoint(trader, 7), first);
  assert.notDeepEqual(await sealPoint(trader, 8), first);
  assert.notDeepEqual(await sealPoint(rival, 7), first);
});

for (const [name, clockOffsetMs] of [["correct", 0], ["fast", 3_600_000], ["slow", -3_600_000]]) {
  test(`with a ${name} clock, a bid that was sealed to a due round is never sent`, async (context) => {
    const parsed = new Genesis(genesis);
    context.mock.method(Date, "now", () => parsed.getTriggerTimeMs(bid.round) + clockOffsetMs);
    const status = { networkId: parsed.networkId, triggeredRound: BigInt(bid.round) };
    const client = createClient({ getStatus: [() => ({ status })], submitBids: [refuseBids(RefusalReason.NOT_ENROLLED)] });
    const trader = await TraderKey.fromSeed(new Uint8Array(32));
    for (const late of [await client.seal(trader, 1, "1250"), await (await client.prepare(trader, bid.round)).seal("1250")]) {
      assert.throws(() => checkSecrecy(late), { reason: "too_late" });
      await assert.rejects(client.submit(late), { reason: "too_late", message: /it was not sent/ });
    }
    // Only a gateway gives this refusal. The second bid is a resubmission.
    for (const sent of [await client.seal(trader, bid.round + 1, "1250"), bid]) {
      checkSecrecy(sent);
      await assert.rejects(client.submit(sent), (error) => (error.cause ?? error).reason === "not_enrolled");
    }
  });
}

/** Returns a client whose nodes answer with `status`, and the bids that it sends. The local clock is at the trigger of `localRound`. */
function createTradingClient(context, localRound, status, behaviours) {
  const parsed = new Genesis(genesis);
  const [clock, sentBids] = [{ round: localRound }, []];
  context.mock.method(Date, "now", () => parsed.getTriggerTimeMs(clock.round));
  const submitBids = (request) => sentBids.push(...request.bids) && refuseBids(RefusalReason.NOT_ENROLLED)(request);
  const getStatus = () => ({ status: { networkId: parsed.networkId, ...status } });
  const client = createClient({ getStatus: [getStatus], getRound: [() => ({ release: releases[0] })], submitBids: [submitBids], ...behaviours });
  return { client, clock, sentBids };
}

const lateTrader = await TraderKey.fromSeed(new Uint8Array(32));
const NOT_SENT = { reason: "too_late", message: /it was not sent/ };

for (const event of ["release", "trigger"]) {
  test(`a bid is not sent for the first time after its round's ${event}`, async (context) => {
    const status = { triggeredRound: 5n };
    const { client, clock, sentBids } = createTradingClient(context, 5, status);
    const [prepared, unsent, sent] = [await client.prepare(lateTrader, 7), await client.seal(lateTrader, 7, "1"), await client.seal(lateTrader, 7, "2")];
    await assert.rejects(client.submit(sent), { reason: "not_enrolled" });
    if (event === "release") await client.getRelease(7);
    else [clock.round, status.triggeredRound] = [7, 7n];
    for (const late of [unsent, await prepared.seal("3"), await client.seal(lateTrader, 7, "4")]) {
      assert.throws(() => checkSecrecy(late), NOT_SENT);
      await assert.rejects(client.submit(late), NOT_SENT);
    }
    await assert.rejects(client.submit(sent), { reason: "not_enrolled" });
    assert.deepEqual(sentBids, [sent.bytes, sent.bytes]);
  });
}

test("a retry is not sent after its round has become due", async (context) => {
  const passRound = () => {
    trading.clock.round = 7;
    throw new ConnectError("starting", Code.Unavailable, { "Tuvalo-Nothing-Stored": "true" });
  };
  const trading = createTradingClient(context, 5, { triggeredRound: 5n }, { submitBids: [passRound, refuseBids(RefusalReason.NOT_ENROLLED)] });
  await assert.rejects(trading.client.submit(await trading.client.seal(lateTrader, 7, "1")), { ...NOT_SENT, message: /it was not sent \(last error: .*starting\)/ });
});

test("a stale trigger does not overrule the local clock", async (context) => {
  const { client } = createTradingClient(context, 7, { triggeredRound: 2n, triggerAgeMs: BigInt(2 * genesis.period_ms) });
  await assert.rejects(client.findRoundAfter(1, { timeoutMs: 500 }), TimeoutError);
  await assert.rejects(client.submit(await client.seal(lateTrader, 7, "1")), NOT_SENT);
});

test("a stale trigger far behind the local clock decides nothing", async (context) => {
  const status = { triggeredRound: 5n, triggerAgeMs: BigInt(genesis.period_ms + 400) };
  const { client, sentBids } = createTradingClient(context, 600, status);
  await assert.rejects(client.findRoundAfter(1, { timeoutMs: 500 }), TimeoutError);
  await assert.rejects(client.submit(await parseBid(bid.bytes), { timeoutMs: 500 }), (error) => error instanceof UnknownOutcomeError && error.cause instanceof TimeoutError);
  assert.deepEqual(sentBids, []);
  // The triggers resume, and show that the clock is fast.
  const round = client.findRoundAfter(2, { timeoutMs: 60_000 });
  status.triggerAgeMs = 0n;
  await assert.rejects(client.submit(await client.seal(lateTrader, await round, "1")), { reason: "not_enrolled" });
  assert.equal(await round, 7);
});

test("a slightly fast clock does not move a relative round in a pause", async (context) => {
  const status = { triggeredRound: 5n, triggerAgeMs: BigInt(genesis.period_ms + 400) };
  const { client } = createTradingClient(context, 9, status);
  await assert.rejects(client.findRoundAfter(1, { timeoutMs: 500 }), TimeoutError);
  status.triggerAgeMs = 0n;
  assert.equal(await client.findRoundAfter(2), 7);
});

test("one understated trigger age is not remembered as a fast clock", async (context) => {
  const [parsed, clock] = [new Genesis(genesis), { elapsedMs: 0 }];
  const { client } = createTradingClient(context, 5, { triggeredRound: 5n, triggerAgeMs: 100n });
  Date.now.mock.mockImplementation(() => parsed.getTriggerTimeMs(5) + 800 + clock.elapsedMs);
  context.mock.method(performance, "now", () => 1 + clock.elapsedMs);
  const sealed = await client.seal(lateTrader, 9, "1");
  clock.elapsedMs = 3300;
  assert.throws(() => checkSecrecy(sealed), NOT_SENT);
});

test("a fast clock refuses no bid just before the local trigger time", async (context) => {
  const [parsed, clock] = [new Genesis(genesis), { elapsedMs: 0 }];
  const getStatus = () => ({ status: { networkId: parsed.networkId, triggeredRound: BigInt(5 + Math.floor(clock.elapsedMs / 1000)), triggerAgeMs: BigInt(clock.elapsedMs % 1000) } });
  const { client } = createTradingClient(context, 5, {}, { getStatus: [getStatus] });
  Date.now.mock.mockImplementation(() => parsed.getTriggerTimeMs(8) + clock.elapsedMs);
  context.mock.method(performance, "now", () => 1 + clock.elapsedMs);
  const sealed = await client.seal(lateTrader, 11, "1");
  clock.elapsedMs = 2940;
  await assert.rejects(client.submit(sealed), { reason: "not_enrolled" });
});

test("a slow clock is corrected from the time of the request", async (context) => {
  const [parsed, clock] = [new Genesis(genesis), { elapsedMs: 0 }];
  const getDelayedStatus = () => {
    clock.elapsedMs += 700;
    return { status: { networkId: parsed.networkId, triggeredRound: 5n, triggerAgeMs: 0n } };
  };
  const { client } = createTradingClient(context, 5, {}, { getStatus: [getDelayedStatus] });
  Date.now.mock.mockImplementation(() => parsed.getTriggerTimeMs(5) - 30_000 + clock.elapsedMs);
  context.mock.method(performance, "now", () => 1 + clock.elapsedMs);
  const sealed = await client.seal(lateTrader, 7, "1");
  clock.elapsedMs = 2100;
  assert.throws(() => checkSecrecy(sealed), NOT_SENT);
});

test("a lagging gateway does not overrule the local clock", async (context) => {
  const { networkId } = new Genesis(genesis);
  const getStatus = [5n, 7n].map((triggeredRound) => () => ({ status: { networkId, triggeredRound, triggerAgeMs: 0n } }));
  const { client } = createTradingClient(context, 7, {}, { getStatus });
  assert.equal(await client.findRoundAfter(1), 8);
});

test("a bid is not sent after the local clock has stepped back", async (context) => {
  const status = { triggeredRound: 5n, triggerAgeMs: 0n };
  const { client, clock } = createTradingClient(context, 5, status);
  await client.findRoundAfter(1);
  [clock.round, status.triggeredRound] = [1, 7n];
  await assert.rejects(client.submit(await client.seal(lateTrader, 7, "1")), NOT_SENT);
});

test("a bid is sent although no node is ready", async (context) => {
  const { client } = createTradingClient(context, 5, { triggeredRound: 5n, problems: ["too few keypers"] });
  await assert.rejects(client.submit(await client.seal(lateTrader, 7, "1")), { reason: "not_enrolled" });
});

test("a pause of the registry is not remembered as a fast clock", async (context) => {
  const status = { triggeredRound: 5n };
  const { client } = createTradingClient(context, 7, status);
  await client.findRoundAfter(1);
  status.triggeredRound = 7n;
  await assert.rejects(client.submit(await client.seal(lateTrader, 7, "1")), NOT_SENT);
});

test("findRoundAfter waits for the cutoff of a slow gateway", async () => {
  const { networkId } = new Genesis(genesis);
  const fetchStatus = async (url) => {
    const isGateway = genesis.roster.gateways.some((gateway) => url.startsWith(gateway.url));
    if (isGateway) await sleep(1000);
    return encodeResponse(GetStatusResponseSchema, { status: { networkId, triggeredRound: 5n, cutoffRound: isGateway ? 15n : 0n } });
  };
  assert.equal(await new Client(genesis, { fetch: fetchStatus }).findRoundAfter(1, { timeoutMs: 60_000 }), 16);
});

test("findRoundAfter counts from the cutoff while the keypers are down", async () => {
  const { networkId } = new Genesis(genesis);
  const fetchStatus = async (url) => {
    const isGateway = genesis.roster.gateways.some((gateway) => url.startsWith(gateway.url));
    const gatewayFields = { cutoffRound: 15n, cutoffMarginMs: 10_000, problems: ["2 keypers are reachable"] };
    return encodeResponse(GetStatusResponseSchema, { status: { networkId, triggeredRound: 5n, ...(isGateway && gatewayFields) } });
  };
  assert.equal(await new Client(genesis, { fetch: fetchStatus }).findRoundAfter(1, { timeoutMs: 60_000 }), 16);
});

test("with a fast clock, the default timeout still counts from the round's trigger time", async (context) => {
  const parsed = new Genesis(genesis);
  context.mock.timers.enable({ apis: ["setTimeout", "Date"], now: parsed.getTriggerTimeMs(600) });
  const clock = setInterval(() => context.mock.timers.tick(25), 1);
  context.after(() => clearInterval(clock));
  const status = { networkId: parsed.networkId, triggeredRound: 1n, triggerAgeMs: 0n };
  await assert.rejects(createClient({ getStatus: [() => ({ status })], getRound: [staySilent] }).getRelease(7), TimeoutError);
  assert.ok(Date.now() - parsed.getTriggerTimeMs(600) >= 16_000);
});

test("the latest release is not that of one stale node", async (context) => {
  const getRound = [() => ({ release: releases[0] }), () => ({ release: releases[1] })];
  assert.equal((await createTradingClient(context, 101, {}, { getRound }).client.getRelease("latest")).round, 101);
});

test("a refusal counts once, although its response is verified again after a roster change", async () => {
  const otherBid = markSent(await parseBid(decodeHex(bids.valid[1].sealed)));
  const [trader, bidId, bidHash] = [otherBid.trader, otherBid.id, otherBid.hash].map((text) => decodeHex(text));
  const receipt = { round: BigInt(otherBid.round), epoch: BigInt(otherBid.epoch), trader, bidId, bidHash, rosterVersion: 1n };
  const refusal = { reason: RefusalReason.RATE_LIMITED, limit: Limit.GATEWAY_LOAD };
  const answerHedge = () => ({ verdicts: [{ outcome: { case: "refusal", value: refusal } }, { outcome: { case: "receipt", value: receipt } }] });
  const submitBids = ({ bids: sent }) => (sent.length === 2 ? (pairAnswers.shift() ?? refuseBids(RefusalReason.NOT_ENROLLED))({ bids: sent }) : refuseBids(RefusalReason.TOO_LATE)({ bids: sent }));
  const pairAnswers = [failCall, answerHedge];
  const client = createClient({ submitBids: [submitBids] });
  // The first bids fill the request slots, so that the last two share a request.
  const outcomes = await Promise.all([bid, bid, bid, bid, bid, otherBid].map((sent) => client.submit(sent, { timeoutMs: 60_000 }).catch((error) => error)));
  assert.equal(pairAnswers.length, 0);
  assert.ok(outcomes[4] instanceof UnknownOutcomeError, outcomes[4]);
});
