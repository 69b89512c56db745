// `findRoundAfter` while gateways restart or lag. No request leaves the process.
import assert from "node:assert/strict";
import { test } from "node:test";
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
function findNextRound(answerAsGateway, answerAsOtherNode = encodeStatus) {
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
    const round = await findNextRound((requestCount) => (requestCount <= 20 ? answerEarly() : encodeStatus(GATEWAY_FIELDS)));
    assert.ok(round >= 16, `round ${round} is closed`);
  });
}

test("findRoundAfter adds the margin to the trigger of a registry node that is ahead of the gateway", async () => {
  const round = await findNextRound(() => encodeStatus(GATEWAY_FIELDS), () => encodeStatus({ triggeredRound: 7n }));
  assert.ok(round >= 18, `round ${round} is closed`);
});

test("findRoundAfter includes its wait for silent registry nodes", async () => {
  const staySilent = (_fields, signal) => new Promise((_resolve, reject) => signal.addEventListener("abort", () => reject(signal.reason)));
  const round = await findNextRound(() => encodeStatus({ ...GATEWAY_FIELDS, triggerAgeMs: BigInt(periodMs - 100) }), staySilent);
  assert.ok(round >= 17, `round ${round} is closed`);
});
