import assert from "node:assert/strict";
import { test } from "node:test";
import { HighLatency } from "../dist/high-latency.js";

const FIRST_LATENCY_MS = 50;

/** Returns an estimator on a fake clock. The requests of a burst end together. */
function createEstimator(context) {
  const [latency, clock] = [new HighLatency(), { nowMs: 0 }];
  context.mock.method(performance, "now", () => clock.nowMs);
  const addBurst = (requestCount, latencyMs) => {
    clock.nowMs += latencyMs;
    for (let index = 0; index < requestCount; index++) latency.addSample(latencyMs);
  };
  return { clock, addBurst, estimateMs: () => latency.estimateMs(FIRST_LATENCY_MS) };
}

for (const delayedCount of [1, 20]) {
  for (const idleMs of [0, 60_000]) {
    test(`the high latency forgets a fault that has delayed ${delayedCount} requests, with ${idleMs} ms before the next`, (context) => {
      const { clock, addBurst, estimateMs } = createEstimator(context);
      assert.equal(estimateMs(), FIRST_LATENCY_MS);
      addBurst(delayedCount, 4000);
      assert.equal(estimateMs(), 4000, "the fault may last");
      const resumedAtMs = clock.nowMs;
      clock.nowMs += idleMs;
      for (let index = 0; index < 20; index++) {
        if (clock.nowMs - resumedAtMs >= 3000) assert.equal(estimateMs(), FIRST_LATENCY_MS);
        addBurst(1, 10);
        clock.nowMs += 1000;
      }
    });
  }
}

test("the high latency keeps a latency that recurs", (context) => {
  const { clock, addBurst, estimateMs } = createEstimator(context);
  addBurst(1, 800);
  for (let index = 0; index < 5; index++) {
    addBurst(1, 800);
    clock.nowMs += 60_000;
    assert.equal(estimateMs(), 800);
  }
});
