// Bids that may have been stored before, submitted to a devnet after their round is due.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Client, parseBid, TraderKey, UnknownOutcomeError } from "../dist/index.js";
import { startDevnet } from "./support/devnet.js";

const devnet = await startDevnet({ gatewayCount: 1 });
after(() => devnet.stop());
const [trader, options] = [await TraderKey.fromPem(devnet.traderPem), { timeoutMs: 60_000 }];
const NOT_SENT = { name: "RefusalError", reason: "too_late", message: /it was not sent/ };

/** Returns a client whose SubmitBids requests go through `sendBids`. */
function createClient(sendBids) {
  return new Client(devnet.networkFile, { fetch: (url, init) => (url.endsWith("/SubmitBids") ? sendBids(url, init) : fetch(url, init)) });
}

const waitForAbort = (signal) => new Promise((_, reject) => (signal.aborted ? reject(signal.reason) : signal.addEventListener("abort", () => reject(signal.reason))));

test("after its key, a parsed bid is sent only if its round holds it", async () => {
  const first = new Client(devnet.networkFile);
  const round = await first.findRoundAfter(5, options);
  const [stored, unsent] = [await first.seal(trader, round, "1", options), await first.seal(trader, round, "2", options)];
  await first.submit(await parseBid(stored.bytes), options);
  await first.getRelease(round, options);

  let requestCount = 0;
  const restarted = createClient((url, init) => ++requestCount && fetch(url, init));
  await assert.rejects(restarted.submit(await parseBid(unsent.bytes), options), NOT_SENT);
  await assert.rejects(restarted.submit(await parseBid(unsent.bytes.with(200, unsent.bytes[200] ^ 1)), options), { reason: "bad_signature" });
  assert.equal(requestCount, 0);
  assert.equal((await restarted.submit(await parseBid(stored.bytes), options)).bidHash, stored.hash);

  const failure = Response.json({ code: "failed_precondition" }, { status: 400 });
  const expired = new Client(devnet.networkFile, { fetch: async (url, init) => (url.endsWith("/GetInclusion") ? failure.clone() : fetch(url, init)) });
  await assert.rejects(expired.submit(await parseBid(unsent.bytes), options), (error) => error instanceof UnknownOutcomeError && error.cause.reason === "expired");
});

test("a caller's fetch that is unanswered at the trigger is settled by the closed round", async () => {
  const round = await new Client(devnet.networkFile).findRoundAfter(5, options);
  const submitThrough = async (sendBeforeTrigger) => {
    const client = createClient((url, init) => (Date.now() < client.getTriggerTime(round) ? sendBeforeTrigger(url, init) : fetch(url, init)));
    return client.submit(await client.seal(trader, round, "1", options), options);
  };
  const [receipt] = await Promise.all([
    submitThrough((url, init) => fetch(url, init).then(() => waitForAbort(init.signal))),
    assert.rejects(submitThrough((_, init) => waitForAbort(init.signal)), NOT_SENT),
  ]);
  assert.equal(receipt.round, round);
});
