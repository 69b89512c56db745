// Concurrent calls about auctions share their requests.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { defaultFetch } from "../dist/fetch-node.js";
import { GetAuctionRequestSchema, GetAuctionResponseSchema, ListAuctionsRequestSchema, ListAuctionsResponseSchema } from "../dist/generated/tuvalo/v1/auction_pb.js";
import { Client, parseBid, TraderKey } from "../dist/index.js";
import { startDevnet, waitUntil } from "./support/devnet.js";

const OPTIONS = { timeoutMs: 120_000 };
const CALL_COUNT = 200;

const devnet = await startDevnet();
after(() => devnet.stop());
const trader = await TraderKey.fromPem(devnet.traderPem);
const runAuction = (line) => devnet.runAsExchange("auction", ...line.split(" "));
const runConcurrently = (call) => Promise.all(Array.from({ length: CALL_COUNT }, call));

/** Returns a client, its requests to the auction service, and a function that may replace their answers. */
function createClient(options, replaceAnswer = () => undefined) {
  const requests = [];
  const send = (url, init) => {
    if (!url.includes(".AuctionService/")) return defaultFetch(url, init);
    const request = { url, isPending: true };
    requests.push(request);
    return (replaceAnswer(url) ?? defaultFetch(url, init)).finally(() => (request.isPending = false));
  };
  return { client: new Client(devnet.networkFile, { ...options, fetch: send }), requests };
}

test("saved bids share the lookup of their auction", async () => {
  await runAuction("create saved --close +3000");
  const sealer = new Client(devnet.networkFile);
  const bid = await sealer.sealAuctionBid(trader, await sealer.getAuction("saved", OPTIONS), "1", OPTIONS);
  const { client, requests } = createClient();
  for (const { bidHash } of await runConcurrently(async () => client.submit(await parseBid(bid.bytes), OPTIONS))) assert.equal(bidHash, bid.hash);
  assert.ok(requests.length < CALL_COUNT / 2, `${requests.length} requests`);
});

test("bids for a state past its cutoff share the query for the current close", async () => {
  const { client, requests } = createClient({ sendMarginMs: 600_000 });
  await runAuction("create burst --close +500 --latest +4000");
  const created = await client.getAuction("burst", OPTIONS);
  await runAuction("postpone burst --close +3000");
  const states = await runConcurrently(() => client.getAuction("burst", OPTIONS));
  assert.notEqual(states[0].closingRounds, states[1].closingRounds);
  const bids = await Promise.all(Array.from({ length: CALL_COUNT / 2 }, () => client.sealAuctionBid(trader, created, "1", OPTIONS)));
  for (const { round } of bids) assert.equal(round, states[0].closingRounds[1]);
  assert.ok(requests.length < CALL_COUNT / 2, `${requests.length} requests`);
});

test("waits for many auctions hold few connections, and see each change although one gateway lists nothing", async () => {
  const names = Array.from({ length: 8 }, (_, index) => `watched-${index}`);
  await Promise.all(names.map((name) => runAuction(`create ${name} --close +3000 --cancellable`)));
  const sealer = new Client(devnet.networkFile);
  const bid = await sealer.sealAuctionBid(trader, await sealer.getAuction(names[0], OPTIONS), "1", OPTIONS);
  let emptyListOrigin;
  const { client, requests } = createClient({}, (url) => {
    if (!url.endsWith("/ListAuctions") || new URL(url).origin !== (emptyListOrigin ??= new URL(url).origin)) return undefined;
    return Promise.resolve(new Response(new Uint8Array(), { headers: { "Content-Type": "application/proto" } }));
  });
  await client.getAuction(names[0], OPTIONS);
  const checks = runConcurrently(() => assert.rejects(client.checkAuctionBid(bid, OPTIONS), { reason: "auction_cancelled" }));
  const statuses = new Map();
  const watches = Promise.all(names.map(async (name) => {
    for await (const { status } of client.watchAuction(name)) statuses.set(name, status);
  }));
  await waitUntil("each watch has its first state", () => statuses.size === names.length);
  await runAuction(`cancel ${names.at(-1)}`);
  await waitUntil("the watch sees the cancellation", () => statuses.get(names.at(-1)) === "cancelled");
  // A long poll and its repetition at each gateway, and the hedges of one list.
  const pendingCount = requests.filter(({ isPending }) => isPending).length;
  await Promise.all(names.slice(0, -1).map((name) => runAuction(`cancel ${name}`)));
  await Promise.all([checks, watches]);
  assert.ok(pendingCount <= 4 * devnet.gateways.length, `${pendingCount} requests were pending`);
  assert.deepEqual([...new Set(statuses.values())], ["cancelled"]);
});

// Gateways without a leader answer so for every pending auction.
const refuseAsUnavailable = () => Promise.resolve(new Response(JSON.stringify({ code: "unavailable", message: "the gateways have no leader" }),
  { status: 503, headers: { "Content-Type": "application/json", "Tuvalo-Node": "1" } }));

test("queries that the gateways cannot answer do not block another auction", async () => {
  await runAuction("create answered --close +3000");
  const refusedNames = new Set();
  const client = new Client(devnet.networkFile, {
    fetch(url, init) {
      const name = url.endsWith("/GetAuction") && /pending-\d+/.exec(Buffer.from(init.body).toString())?.[0];
      return name ? refusedNames.add(name) && refuseAsUnavailable() : defaultFetch(url, init);
    },
  });
  const controller = new AbortController();
  const queries = Promise.allSettled(Array.from({ length: 100 }, (_, index) => client.getAuction(`pending-${index}`, { ...OPTIONS, signal: controller.signal })));
  try {
    await waitUntil("32 queries are refused", () => refusedNames.size >= 32);
    assert.equal((await client.getAuction("answered", { timeoutMs: 60_000 })).name, "answered");
  } finally {
    controller.abort();
    await queries;
  }
});

test("a watch sees a lock although the gateways cannot list an earlier auction", async () => {
  for (const name of ["polled", "unlisted"]) await runAuction(`create ${name} --close +3000`);
  const { number } = JSON.parse((await runAuction("create locking --close +20")).stdout);
  const client = new Client(devnet.networkFile, {
    fetch: (url, init) => (url.endsWith("/ListAuctions") && fromBinary(ListAuctionsRequestSchema, init.body).afterNumber < number - 1 ? refuseAsUnavailable() : defaultFetch(url, init)),
  });
  const [controller, statuses, watches] = [new AbortController(), new Map(), []];
  try {
    // The first watch takes the client's only long poll.
    for (const name of ["polled", "unlisted", "locking"]) {
      watches.push((async () => {
        for await (const { status } of client.watchAuction(name, { signal: controller.signal })) statuses.set(name, status);
      })().catch(() => {}));
      await waitUntil(`the first state of ${name}`, () => statuses.has(name));
    }
    await waitUntil("the watch sees the lock", () => statuses.get("locking") === "locked");
  } finally {
    controller.abort();
    await Promise.all(watches);
  }
});

test("a watch without the long poll fails once its auction's key is lost", async () => {
  for (const name of ["healthy", "keyless"]) await runAuction(`create ${name} --close +3000`);
  let isKeyLost = false;
  const markKeyLoss = async (response, schema) => {
    if (!response.ok) return response;
    const answer = fromBinary(schema, new Uint8Array(await response.arrayBuffer()));
    for (const summary of answer.auctions ?? [answer.auction]) summary.keyLost = summary.name === "keyless";
    return new Response(toBinary(schema, answer), { headers: { "Content-Type": "application/proto" } });
  };
  const client = new Client(devnet.networkFile, {
    async fetch(url, init) {
      if (isKeyLost && url.endsWith("/ListAuctions")) return markKeyLoss(await defaultFetch(url, init), ListAuctionsResponseSchema);
      const request = isKeyLost && url.endsWith("/GetAuction") && fromBinary(GetAuctionRequestSchema, init.body);
      if (request?.name !== "keyless") return defaultFetch(url, init);
      if (request.knownVersion === 0n) return markKeyLoss(await defaultFetch(url, init), GetAuctionResponseSchema);
      return Response.json({ code: "failed_precondition", message: "auction key lost" }, { status: 400, headers: { "Tuvalo-Node": "1" } });
    },
  });
  const [controller, statuses, watches] = [new AbortController(), new Map(), []];
  try {
    // The first watch takes the client's only long poll.
    for (const name of ["healthy", "keyless"]) {
      watches.push((async () => {
        for await (const { status } of client.watchAuction(name, { signal: controller.signal })) statuses.set(name, status);
      })().catch((error) => statuses.set(name, error.reason)));
      await waitUntil(`the first state of ${name}`, () => statuses.has(name));
    }
    isKeyLost = true;
    await waitUntil("the watch fails", () => statuses.get("keyless") === "auction_key_lost");
    assert.equal(statuses.get("healthy"), "scheduled");
  } finally {
    controller.abort();
    await Promise.all(watches);
  }
});
