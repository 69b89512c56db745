// The order in which waiting calls get their long polls.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Scope } from "../dist/deadline.js";
import { PollScheduler } from "../dist/polls.js";

const flushTasks = () => new Promise(setImmediate);

function createScheduler(context, dueRound) {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const [scheduler, active] = [new PollScheduler(() => dueRound), new Set()];
  const startCall = (round, scope = new Scope()) => scheduler.run(scope, round, (attempt) => new Promise((resolve, reject) => {
    const request = { round, attempt, resolve, reject };
    active.add(request);
    attempt.signal.addEventListener("abort", () => active.delete(request) && reject(attempt.signal.reason));
  }));
  const listActiveRounds = () => flushTasks().then(() => [...active].map(({ round }) => round).toSorted((a, b) => a - b));
  return { startCall, listActiveRounds, findRequest: (round) => [...active].find((request) => request.round === round) };
}

test("only the earliest future round is polled, and its answer starts its other calls", async (context) => {
  const { startCall, listActiveRounds, findRequest } = createScheduler(context, 5);
  const lateCall = startCall(30);
  assert.deepEqual(await listActiveRounds(), [30]);
  const calls = [10, 10, 10].map((round) => startCall(round));
  assert.deepEqual(await listActiveRounds(), [10]);
  for (const expectedRounds of [[10, 10, 30], [10, 30], [30]]) {
    findRequest(10).resolve("early");
    assert.deepEqual(await listActiveRounds(), expectedRounds);
  }
  findRequest(30).resolve("late");
  assert.deepEqual(await Promise.all([...calls, lateCall]), ["early", "early", "early", "late"]);
});

test("due rounds take turns beside one that is never answered", async (context) => {
  const { startCall, listActiveRounds, findRequest } = createScheduler(context, 5);
  for (const round of [1, 2, 3, 4, 9]) void startCall(round);
  for (const round of [4, 3, 2, 4]) {
    assert.deepEqual(await listActiveRounds(), [1, round]);
    context.mock.timers.tick(1000);
  }
  findRequest(3).resolve();
  assert.deepEqual(await listActiveRounds(), [1, 2, 4]);
});

test("a refusal starts only the calls of its round, and a timeout passes the poll on", async (context) => {
  const { startCall, listActiveRounds, findRequest } = createScheduler(context, 5);
  const outcomes = [startCall(10), startCall(10, new Scope().setTimeout(100)), startCall(20, new Scope().setTimeout(200)), startCall(30)].map((call) => call.catch(String));
  await flushTasks();
  findRequest(10).reject(new Error("refused"));
  assert.deepEqual(await listActiveRounds(), [10, 20]);
  findRequest(20).attempt.recordFailure("gateway", new Error("unreachable"));
  context.mock.timers.tick(200);
  assert.deepEqual(await listActiveRounds(), [30]);
  assert.match(await outcomes[0], /refused/);
  assert.match(await outcomes[2], /200 ms.*unreachable/);
});
