// When a client asks for the network's time before it sends a bid. No request leaves the process.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Scope } from "../dist/deadline.js";
import { TriggerTracker } from "../dist/due-rounds.js";
import { Genesis } from "../dist/genesis.js";
import { TimeoutError } from "../dist/index.js";
import { readVectors } from "./support/vectors.js";

const genesis = new Genesis(readVectors("genesis"));
const flushTasks = () => new Promise(setImmediate);

/** Returns a tracker whose queries wait in `queries` for their answers. The clocks start at the trigger of round 5. */
function createTracker(context) {
  const [clock, queries] = [{ elapsedMs: 0 }, []];
  context.mock.method(Date, "now", () => genesis.getTriggerTimeMs(5) + clock.elapsedMs);
  context.mock.method(performance, "now", () => 1 + clock.elapsedMs);
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const fetchStatus = (scope) => new Promise((resolve, reject) => {
    const answer = () => resolve({ status: { triggeredRound: BigInt(genesis.getDueRound(Date.now())), triggerAgeMs: 0n, problems: [] }, latencyMs: 0 });
    scope.signal.addEventListener("abort", () => reject(scope.signal.reason));
    queries.push({ scope, answer });
  });
  return { tracker: new TriggerTracker(genesis, fetchStatus), clock, queries };
}

test("a burst of bids shares one query each time that the report has expired, also a slow one", async (context) => {
  const { tracker, clock, queries } = createTracker(context);
  for (const delayMs of [0, 0, 1500]) {
    const burst = Promise.all(Array.from({ length: 50 }, () => tracker.confirmDue(new Scope(), 1e6)));
    await flushTasks();
    context.mock.timers.tick(delayMs);
    await flushTasks();
    assert.equal(queries.length, 1);
    queries.pop().answer();
    assert.ok(!(await burst).includes(true));
    clock.elapsedMs += 700_000;
  }
});

test("a shared query outlasts its first caller, ends with its last, and explains their timeouts", async (context) => {
  const { tracker, queries } = createTracker(context);
  const calls = [100, 200].map((timeoutMs) => tracker.confirmDue(new Scope().setTimeout(timeoutMs), 1e6).catch((error) => error));
  await flushTasks();
  queries[0].scope.recordFailure("gateway", new Error("connection refused"));
  for (const [index, call] of calls.entries()) {
    context.mock.timers.tick(100);
    const error = await call;
    assert.ok(error instanceof TimeoutError && error.message.includes("connection refused"), error);
    assert.deepEqual(queries.map(({ scope }) => scope.signal.aborted), [index === 1]);
  }
});
