// A trader's program, which deploy/operationstest runs behind proxies. Its arguments are the network file and the key file.
import { readFile } from "node:fs/promises";
import { Client, TraderKey } from "../../dist/index.js";

const [networkFile, keyFile] = await Promise.all(process.argv.slice(2).map((path) => readFile(path, "utf8")));
const [client, trader, options] = [new Client(networkFile), await TraderKey.fromPem(keyFile), { timeoutMs: 60_000 }];
const prepared = await client.prepare(trader, await client.findRoundAfter(1000, options), options);
const bids = await Promise.all(Array.from({ length: 400 }, () => prepared.seal(new Uint8Array(16_000))));
const receipts = await Promise.all(bids.map((bid) => client.submit(bid, options)));
let releaseCount = 0;
for await (const release of client.watchReleases()) {
  const delayMs = Date.now() - release.triggerTime;
  if (delayMs > 10_000) throw new Error(`round ${release.round} arrived after ${delayMs} ms`);
  if (++releaseCount === 4) break;
}
console.log(`${receipts.length} receipts, ${releaseCount} releases`);
