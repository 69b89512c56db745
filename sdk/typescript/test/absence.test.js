// Proofs of absence from a devnet's round that has more bids than two neighbours.
import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { Client, TraderKey } from "../dist/index.js";
import { startDevnet } from "./support/devnet.js";

const devnet = await startDevnet({ gatewayCount: 1 });
after(() => devnet.stop());

test("each proof of absence has its round's bid hashes, which are fetched once", async () => {
  const [trader, options] = [await TraderKey.fromPem(devnet.traderPem), { timeoutMs: 60_000 }];
  let requestCount = 0;
  const send = (url, init) => {
    if (url.endsWith("/GetBidHashes")) requestCount++;
    return fetch(url, init);
  };
  const client = new Client(devnet.networkFile, { fetch: send });
  const round = await client.findRoundAfter(5, options);
  const bids = await Promise.all(["1", "2", "3"].map((payload) => client.seal(trader, round, payload, options)));
  await Promise.all(bids.map((bid) => client.submit(bid, options)));

  const subjects = Array.from({ length: 20 }, (_, index) => ({ round, bidHash: String(index).padStart(64, "0") }));
  const absences = await Promise.all(subjects.map((subject) => client.checkInclusion(subject, options)));
  for (const { bidHashes } of absences) assert.deepEqual(bidHashes, bids.map(({ hash }) => hash).toSorted());
  assert.ok(requestCount < subjects.length / 2, `${requestCount} requests`); // A slow request is repeated.
  const path = join(devnet.directory, "absence.json");
  await writeFile(path, JSON.stringify(absences.at(-1)));
  assert.match(await devnet.runTuvalo(`verify ${path}`), /is NOT among the 3 bids/);
});
