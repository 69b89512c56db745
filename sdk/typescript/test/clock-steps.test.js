import assert from "node:assert/strict";
import { test } from "node:test";
import { TriggerTracker } from "../dist/due-rounds.js";
import { Genesis } from "../dist/genesis.js";
import { readVectors } from "./support/vectors.js";

test("a round becomes due on time after a fast clock has been stepped back", (context) => {
  const genesis = new Genesis(readVectors("genesis"));
  let [wallMs, monotonicMs] = [genesis.getTriggerTimeMs(35), 1];
  context.mock.method(Date, "now", () => wallMs);
  context.mock.method(performance, "now", () => monotonicMs);
  const tracker = new TriggerTracker(genesis);
  tracker.recordStatus({ status: { triggeredRound: 5n, triggerAgeMs: 0n, problems: [] }, latencyMs: 0 });
  [wallMs, monotonicMs] = [genesis.getTriggerTimeMs(7), 1 + 2 * genesis.periodMs];
  assert.deepEqual([tracker.isDueNow(7), tracker.isDueNow(8)], [true, false]);
});
