// Submissions over a slow uplink, or through a proxy with a small request limit. No request leaves the process.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as yieldToEventLoop } from "node:timers/promises";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { Chain } from "../dist/chain.js";
import { Scope } from "../dist/deadline.js";
import { RefusalReason, SubmitBidsRequestSchema, SubmitBidsResponseSchema } from "../dist/generated/tuvalo/v1/gateway_pb.js";
import { Genesis } from "../dist/genesis.js";
import { NodePool } from "../dist/nodes.js";
import { Submitter } from "../dist/submit.js";
import { readVectors } from "./support/vectors.js";

const TOO_LATE = { outcome: { case: "refusal", value: { reason: RefusalReason.TOO_LATE } } };

/** Returns a function that submits a bid of some size and resolves to the gateways' verdict. `transmit` may delay or answer a request. */
function createSubmit(transmit) {
  const fetch = async (url, { body, signal }) => {
    if (!url.endsWith("/SubmitBids")) return new Response(null, { status: 503 });
    const answer = create(SubmitBidsResponseSchema, { verdicts: fromBinary(SubmitBidsRequestSchema, body).bids.map(() => TOO_LATE) });
    return (await transmit(body.length, signal, url)) ?? new Response(toBinary(SubmitBidsResponseSchema, answer), { headers: { "content-type": "application/proto" } });
  };
  const submitter = new Submitter(new NodePool(new Chain(new Genesis(readVectors("genesis"))), fetch));
  return (size, scope) => scope.run(() => submitter.submit(scope, { bytes: new Uint8Array(size) })).catch((error) => error.reason ?? `${error.name} from ${error.cause?.name}`);
}

/** Submits `bidCount` bids of 16 kB over a simulated link that all requests share. Resolves to the set of their verdicts. */
async function submitOverSlowLink(context, { bytesPerSecond, bidCount, timeoutMs }) {
  const [tickMs, uploads, verdicts] = [50, new Set(), []];
  const bytesPerTick = (bytesPerSecond * tickMs) / 1000;
  context.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  context.mock.method(performance, "now", () => Date.now());
  const submit = createSubmit(
    (remainingSize, signal) =>
      new Promise((resolve, reject) => {
        const upload = { remainingSize, resolve };
        uploads.add(upload);
        signal.addEventListener("abort", () => uploads.delete(upload) && reject(signal.reason));
      }),
  );
  for (let index = 0; index < bidCount; index++) void submit(16_000, new Scope().setTimeout(timeoutMs)).then((verdict) => verdicts.push(verdict));
  while (verdicts.length < bidCount) {
    const share = bytesPerTick / uploads.size;
    for (const upload of uploads) if ((upload.remainingSize -= share) <= 0 && uploads.delete(upload)) upload.resolve();
    context.mock.timers.tick(tickMs);
    await yieldToEventLoop();
  }
  return new Set(verdicts);
}

test("bids that need 80 s of the uplink all get their verdicts", async (context) => {
  assert.deepEqual(await submitOverSlowLink(context, { bytesPerSecond: 125_000, bidCount: 625, timeoutMs: 200_000 }), new Set(["too_late"]));
});

for (const bytesPerSecond of [64_000, 128_000, 1_000_000]) {
  test(`bids that need half of their timeout at ${bytesPerSecond} bytes/s get their verdicts`, async (context) => {
    const bidCount = Math.floor((5 * bytesPerSecond) / 16_000);
    assert.deepEqual(await submitOverSlowLink(context, { bytesPerSecond, bidCount, timeoutMs: 10_000 }), new Set(["too_late"]));
  });
}

test("a burst that fills the window leaves a silent gateway within a second", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout", "Date"], now: 1 });
  context.mock.method(performance, "now", () => Date.now());
  let silentUrl;
  const submit = createSubmit((_, signal, url) =>
    ((silentUrl ??= url) === url ? new Promise((_resolve, reject) => signal.addEventListener("abort", () => reject(signal.reason))) : undefined));
  const verdicts = [];
  for (let index = 0; index < 40; index++) void submit(16_000, new Scope().setTimeout(1000)).then((verdict) => verdicts.push(verdict));
  for (; verdicts.length < 40; await yieldToEventLoop()) context.mock.timers.tick(10);
  assert.deepEqual(new Set(verdicts), new Set(["too_late"]));
});

test("a bid that is too large for a proxy blocks no other", async () => {
  const submit = createSubmit((size) => (size > 12_000 ? new Response(null, { status: 413 }) : undefined));
  const largeScope = new Scope();
  const submitSmall = () => Array.from({ length: 8 }, () => submit(500, new Scope().setTimeout(20_000)));
  const [before, large, after] = [submitSmall(), submit(16_000, largeScope), submitSmall()];
  const verdicts = await Promise.all([...before, ...after]);
  largeScope.end();
  await large;
  assert.deepEqual(new Set(verdicts), new Set(["too_late"]));
});
