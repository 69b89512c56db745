// Times the SDK's calls in Node and in Chromium against a default-sized devnet, and checks that Go opens every bid.
import assert from "node:assert/strict";
import { gzipSync } from "node:zlib";
import { launchBrowser, openSdkPage } from "../test/support/browser.js";
import { startDevnet } from "../test/support/devnet.js";
import { installTarball } from "../test/support/tarball.js";

/** A browser gets only this function's source. */
async function measureCalls({ networkFile, traderPem }) {
  const { Client, TraderKey } = globalThis.sdk;
  const [client, trader] = [new Client(networkFile), await TraderKey.fromPem(traderPem)];
  const [rows, receipts] = [{}, []];
  const addRow = (name, durations) => {
    const sorted = durations.toSorted((a, b) => a - b).map((ms) => Number(ms.toFixed(2)));
    rows[name] = { median_ms: sorted[sorted.length >> 1], max_ms: sorted.at(-1) };
  };
  const measure = async (name, count, call) => {
    const [durations, results] = [[], []];
    for (let index = 0; index < count; index++) {
      const startMs = performance.now();
      results.push(await call(index));
      durations.push(performance.now() - startMs);
    }
    addRow(name, durations);
    return results;
  };
  const round = await client.findRoundAfter(10);
  const [prepared] = await measure("prepare, first call", 1, () => client.prepare(trader, round));
  await measure("prepare, new round", 10, (index) => client.prepare(trader, round + 1 + index));
  for (const size of [32, 16384]) {
    const payload = new Uint8Array(size).fill(7);
    const fresh = await measure(`seal, ${size} B`, 30, async () => (await client.prepare(trader, round)).seal(payload));
    const bids = await measure(`prepared seal, ${size} B`, 1000, () => prepared.seal(payload));
    receipts.push(...(await measure(`submit, ${size} B`, 30, (index) => client.submit(fresh[index]))));
    receipts.push(...(await measure(`submit 1,000 at once, ${size} B`, 1, () => Promise.all(bids.map((bid) => client.submit(bid))))).flat());
  }
  await client.getRelease(round);
  await measure("getRelease, past round", 10, (index) => client.getRelease(round - (index % 5)));
  const delays = [];
  for await (const { triggerTime } of client.watchReleases(await client.findRoundAfter(2))) {
    if (delays.push(Date.now() - triggerTime) === 7) break;
  }
  addRow("watchReleases, after the trigger time", delays);
  return { rows, round, bidIds: receipts.map(({ bidId }) => bidId) };
}

const [installed, browser] = await Promise.all([installTarball(), launchBrowser()]);
const devnet = await startDevnet({ keyperCount: 64, registryCount: 5, gatewayCount: 5 });
try {
  const input = { networkFile: devnet.networkFile, traderPem: devnet.traderPem };
  const { page, bundle } = await openSdkPage(browser, installed.entryFile);
  globalThis.sdk = installed.sdk;
  for (const [runtime, run] of Object.entries({ Node: () => measureCalls(input), Chromium: () => page.evaluate(measureCalls, input) })) {
    const { rows, round, bidIds } = await run();
    const opened = await devnet.openRound(round);
    assert.ok(bidIds.every((id) => /^(07)+$/.test(opened.get(id)?.payload)));
    console.log(runtime);
    console.table(rows);
  }
  console.log(`browser bundle: ${bundle.length} bytes, ${gzipSync(bundle).length} with gzip`);
} finally {
  await Promise.all([browser.close(), devnet.stop(), installed.remove()]);
}
