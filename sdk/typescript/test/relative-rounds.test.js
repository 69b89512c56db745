// `findRoundAfter` while gateways restart or lag. No request leaves the process.
import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { create, toBinary } from "@bufbuild/protobuf";
import { GetStatusResponseSchema } from "../dist/generated/tuvalo/v1/node_pb.js";
import { Genesis } from "../dist/genesis.js";
import { Client } from "../dist/index.js";
import { readVectors } from "./support/vectors.js";

const genesis = readVectors("genesis");
const { networkId, periodMs } = new Genesis(genesis);
const UNAVAILABLE = () => Response.json({ code: "unavailable" }, { status: 503 });
const GATEWAY_FIELDS = { raftState: "follower", cutoffRound: 15n, cutoffMarginMs: 10 * periodMs };

function encodeStatus(fields) {
  const status = { networkId, triggeredRound: 5n, triggerAgeMs: 0n, ...fields };
  return new Response(toBinary(GetStatusResponseSchema, create(GetStatusResponseSchema, { status })), { headers: { "Content-Type": "application/proto" } });
}

/** The local clock is far ahead of round 5, so the client also asks the registry nodes. */
function findFirstOpenRound(answerAsGateway, answerAsOtherNode = encodeStatus) {
  let requestCount = 0;
  const fetch = async (url, { signal }) => {
    if (!url.endsWith("/GetStatus")) return UNAVAILABLE();
    return genesis.roster.gateways.some((gateway) => url.startsWith(`${gateway.url}/`)) ? answerAsGateway(++requestCount) : answerAsOtherNode({}, signal);
  };
  return new Client(genesis, { fetch }).findRoundAfter(1, { timeoutMs: 60_000 });
}

for (const [name, answerEarly] of Object.entries({
  "are down": UNAVAILABLE,
  "have not caught up": () => encodeStatus({ raftState: "recovering", problems: ["the replica has not caught up"], cutoffRound: 5n }),
})) {
  test(`findRoundAfter waits while all gateways ${name}`, async () => {
    const round = await findFirstOpenRound((requestCount) => (requestCount <= 20 ? answerEarly() : encodeStatus(GATEWAY_FIELDS)));
    assert.ok(round >= 16, `round ${round} is closed`);
  });
}

test("findRoundAfter adds the margin to the trigger of a registry node that is ahead of the gateway", async () => {
  const round = await findFirstOpenRound(() => encodeStatus(GATEWAY_FIELDS), () => encodeStatus({ triggeredRound: 7n }));
  assert.ok(round >= 18, `round ${round} is closed`);
});

test("findNextRound skips a round whose cutoff is nearer than a bid takes", async () => {
  const fetch = async (url) => (url.endsWith("/GetStatus") ? encodeStatus({ ...GATEWAY_FIELDS, triggerAgeMs: BigInt(periodMs - 500), neededMarginMs: 150 }) : UNAVAILABLE());
  const round = await new Client(genesis, { fetch }).findNextRound({ timeoutMs: 60_000 });
  assert.ok(round >= 17, `round ${round} closes within 500 ms`);
});

test("findRoundAfter includes its wait for silent registry nodes", async () => {
  const staySilent = (_fields, signal) => new Promise((_resolve, reject) => signal.addEventListener("abort", () => reject(signal.reason)));
  const round = await findFirstOpenRound(() => encodeStatus({ ...GATEWAY_FIELDS, triggerAgeMs: BigInt(periodMs - 100) }), staySilent);
  assert.ok(round >= 17, `round ${round} is closed`);
});

/** Every node reports the local clock's trigger and the `marginMs` of a request's arrival, but answers only after `deliverAnswers`. */
function createDelayedNetwork() {
  const [network, clock] = [{ marginMs: 0, signals: [] }, new Genesis(genesis)];
  const delivery = new Promise((resolve) => (network.deliverAnswers = resolve));
  const fetch = async (url, { signal }) => {
    if (!url.endsWith("/GetStatus")) return UNAVAILABLE();
    network.signals.push(signal);
    const round = BigInt(clock.getDueRound(Date.now()));
    const answer = encodeStatus({ triggeredRound: round, cutoffRound: round, cutoffMarginMs: network.marginMs });
    await Promise.race([delivery, once(signal, "abort")]);
    signal.throwIfAborted();
    return answer;
  };
  return Object.assign(network, { client: new Client(genesis, { fetch }) });
}

for (const offset of [0, 5]) {
  test(`calls of findRoundAfter(${offset}) share their queries while the nodes are silent`, async (context) => {
    context.mock.timers.enable({ apis: ["setTimeout"] });
    const [{ client, signals, deliverAnswers }, calls] = [createDelayedNetwork(), []];
    for (let index = 0; index < 200; index++) {
      calls.push(client.findRoundAfter(offset, { timeoutMs: 10_000 - index }));
      await setImmediate();
      context.mock.timers.tick(5);
    }
    const requestCount = signals.length;
    deliverAnswers();
    await Promise.all(calls);
    assert.ok(requestCount < calls.length / 2, `${requestCount} requests for ${calls.length} calls`);
  });
}

test("findRoundAfter uses no answer from before its call", async () => {
  const network = createDelayedNetwork();
  const earlier = network.client.findRoundAfter(1);
  await setImmediate();
  assert.equal(network.signals.length, 1);
  network.marginMs = 1000 * periodMs;
  const later = network.client.findRoundAfter(1);
  await setImmediate();
  network.deliverAnswers();
  assert.ok((await later) - (await earlier) > 900);
});

test("a signal ends only its own findRoundAfter, and the last call ends the query", async () => {
  for (const abortsAll of [false, true]) {
    const [{ client, signals, deliverAnswers }, controllers] = [createDelayedNetwork(), [new AbortController(), new AbortController()]];
    const calls = controllers.map(({ signal }) => client.findRoundAfter(1, { signal }));
    await setImmediate();
    controllers[0].abort(new Error("first"));
    await assert.rejects(calls[0], /first/);
    if (abortsAll) {
      controllers[1].abort(new Error("second"));
      await assert.rejects(calls[1], /second/);
      assert.ok(signals.length > 0 && signals.every(({ aborted }) => aborted));
    }
    deliverAnswers();
    assert.ok((await (abortsAll ? client.findRoundAfter(1) : calls[1])) > 0);
  }
});
