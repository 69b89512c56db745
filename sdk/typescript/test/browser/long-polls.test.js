// A page whose calls wait for rounds, on the 6 connections that Chromium opens to an HTTP/1.1 server.
import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { launchBrowser, openSdkPage } from "../support/browser.js";
import { startDevnet } from "../support/devnet.js";

async function submitBesideChecks({ networkFile, traderPem }) {
  const [client, trader] = [new globalThis.sdk.Client(networkFile), await globalThis.sdk.TraderKey.fromPem(traderPem)];
  const [options, waiting] = [{ timeoutMs: 30_000 }, new AbortController()];
  const farRound = await client.findRoundAfter(1000, options);
  const submitBid = async (round) => {
    const bid = await client.seal(trader, round, "1", options);
    await client.submit(bid, options);
    return bid;
  };
  const farBids = await Promise.all([0, 0, 1, 2, 3, 4, 5, 6].map((offset) => submitBid(farRound + offset)));
  const checks = Promise.allSettled(farBids.map((bid) => client.checkBid(bid, { signal: waiting.signal })));
  try {
    // The checks have their connections once a round has passed, and a nearer round must not wait behind them.
    await client.getRelease(await client.findRoundAfter(2, options), options);
    return (await client.checkBid(await submitBid(await client.findRoundAfter(8, options)), options)).included;
  } finally {
    waiting.abort();
    await checks;
  }
}

test("waiting checks leave connections for a submission and for a nearer round", { timeout: 180_000 }, async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const devnet = await startDevnet({ keyperCount: 1, gatewayCount: 1 });
  context.after(() => devnet.stop());
  const { page } = await openSdkPage(browser, fileURLToPath(new URL("../../dist/index.js", import.meta.url)));
  assert.equal(await page.evaluate(submitBesideChecks, { networkFile: devnet.networkFile, traderPem: devnet.traderPem }), true);
});
