import assert from "node:assert/strict";
import { getEventListeners } from "node:events";
import { test } from "node:test";
import { Scope } from "../dist/deadline.js";

test("any number of calls share one listener of a signal, and the last removes it", () => {
  const controller = new AbortController();
  const startScopes = () => Array.from({ length: 100 }, () => new Scope(controller.signal));
  for (const scope of startScopes()) scope.end();
  assert.equal(getEventListeners(controller.signal, "abort").length, 0);
  const scopes = startScopes();
  assert.equal(getEventListeners(controller.signal, "abort").length, 1);
  controller.abort("cancelled");
  assert.ok(scopes.every(({ signal }) => signal.reason === "cancelled"));
});
