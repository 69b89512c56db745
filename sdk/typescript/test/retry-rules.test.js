// The Go SDK's tests read the same table.
import assert from "node:assert/strict";
import { test } from "node:test";
import { create, toBinary } from "@bufbuild/protobuf";
import { getBackoffMs } from "../dist/deadline.js";
import { deliveries } from "../dist/due-rounds.js";
import { Limit, RefusalReason, SubmitBidsResponseSchema } from "../dist/generated/tuvalo/v1/gateway_pb.js";
import { Client, parseBid, RefusalError, UnknownOutcomeError } from "../dist/index.js";
import { ATTEMPT_TIMEOUT_MS, HEDGE_DELAY_MS, MAX_ACTIVE_ATTEMPTS, MAX_OVERDUE_ATTEMPTS, REFUSAL_LIFETIME_MS } from "../dist/nodes.js";
import { decodeHex, readVectors } from "./support/vectors.js";

const table = readVectors("retry_rules");
const bid = await parseBid(decodeHex(readVectors("bid").valid[0].sealed));

function createResponse(answer, signal) {
  const [kind, value] = answer.split(" ");
  switch (kind) {
    case "silence":
      return new Promise((_, reject) => signal.addEventListener("abort", () => reject(signal.reason)));
    case "http":
      return new Response("proxy", { status: Number(value) });
    case "json":
      return Response.json({ message: "denied" }, { status: Number(value) });
    case "refusal":
    case "overloaded": {
      const limit = kind === "overloaded" ? Limit.GATEWAY_LOAD : undefined;
      const verdicts = [{ outcome: { case: "refusal", value: { reason: RefusalReason[value.toUpperCase()], limit } } }];
      const body = toBinary(SubmitBidsResponseSchema, create(SubmitBidsResponseSchema, { verdicts }));
      return new Response(body, { headers: { "Content-Type": "application/proto" } });
    }
    case "nothing_stored":
      return Response.json({ code: "unavailable" }, { status: 503, headers: { "Tuvalo-Node": "true", "Tuvalo-Nothing-Stored": "true" } });
    default:
      return Response.json({ code: value }, { status: 500, headers: { "Tuvalo-Node": "true" } });
  }
}

test("the timing of retries follows the shared table", () => {
  assert.deepEqual([HEDGE_DELAY_MS, ATTEMPT_TIMEOUT_MS, MAX_ACTIVE_ATTEMPTS], [table.hedge_delay_ms, table.attempt_timeout_ms, table.max_active_attempts]);
  assert.deepEqual([MAX_OVERDUE_ATTEMPTS, REFUSAL_LIFETIME_MS], [table.max_overdue_attempts, table.refusal_lifetime_ms]);
  for (const [failureCount, maximumMs] of table.max_backoffs_ms.entries()) {
    assert.ok(Math.abs(getBackoffMs(failureCount) - 0.75 * maximumMs) <= 0.25 * maximumMs);
  }
});

for (const { name, answers, outcome } of table.cases) {
  test(name, async (context) => {
    // A bid that a gateway has received before is sent without a check of its round.
    deliveries.set(bid, { isDue: () => false, sentCopyCount: 1, unconfirmedCopyCount: 0 });
    // The clock advances only while the client waits, so a busy machine causes no further hedge.
    context.mock.timers.enable({ apis: ["setTimeout"] });
    const clock = setInterval(() => context.mock.timers.tick(5), 1);
    context.after(() => clearInterval(clock));
    let requestCount = 0;
    const getAnswer = (url) => (url.endsWith("/SubmitBids") ? (answers[requestCount++] ?? "refusal malformed") : "silence");
    const client = new Client(readVectors("genesis"), { fetch: async (url, { signal }) => createResponse(getAnswer(url), signal) });
    const error = await client.submit(bid).catch((cause) => cause);
    if (outcome === "unknown") assert.ok(error instanceof UnknownOutcomeError, error);
    else assert.equal(error instanceof RefusalError && `refusal ${error.reason}`, outcome);
    assert.equal(requestCount, answers.length);
  });
}
