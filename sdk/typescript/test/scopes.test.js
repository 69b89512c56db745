import assert from "node:assert/strict";
import { getEventListeners, once } from "node:events";
import { test } from "node:test";
import { Code, ConnectError } from "@connectrpc/connect";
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

test("a timeout reports a node's answer, and not a later failure to connect to another node", async () => {
  const scope = new Scope().setTimeout(1);
  scope.recordFailure("gateway-0", new ConnectError("too few keypers", Code.Unavailable));
  scope.recordFailure("keyper-0", ConnectError.from(new Error("connection refused"), Code.Unavailable));
  await once(scope.signal, "abort");
  assert.match(scope.signal.reason.message, /gateway-0: .*too few keypers/);
});
