// The packed SDK in Node, and the unmodified drand clients, against real nodes.
import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import * as drand from "drand-client";
import * as tlock from "tlock-js";
import { BINARY, runCommand, startDevnet, waitUntil } from "./support/devnet.js";
import { installTarball, PACKAGE_DIRECTORY } from "./support/tarball.js";
import { checkTrader, runTrader } from "./support/trader.js";

const EPOCH_ROUNDS = 8;
const options = { timeoutMs: 60_000 };
let devnet, installed, sdk, client, trader;

before(async () => {
  installed = await installTarball();
  devnet = await startDevnet({ epochDuration: `${EPOCH_ROUNDS}s` });
  globalThis.sdk = sdk = installed.sdk;
  client = new sdk.Client(devnet.networkFile);
  trader = await sdk.TraderKey.fromPem(devnet.traderPem.replaceAll("\n", "\r\n"));
});
after(() => Promise.all([devnet?.stop(), installed?.remove()]));

const findBidRound = () => client.findRoundAfter(EPOCH_ROUNDS - 2, options);

describe("with every node up", { concurrency: true, timeout: 180_000 }, () => {
  test("Go opens what the SDK sealed, on both sides of a key change", async () => {
    await checkTrader(devnet, await runTrader({ ...devnet, epochRounds: EPOCH_ROUNDS }));
  });

  test("a receipt has a signed time, which a duplicate and a lookup repeat", async () => {
    const bid = await client.seal(trader, await findBidRound(), "1", options);
    const startedAtMs = Date.now();
    const receipt = await client.submit(bid, options);
    assert.ok(startedAtMs <= Date.parse(receipt.receivedAt) && Date.parse(receipt.receivedAt) <= Date.now(), receipt.receivedAt);
    assert.equal((await client.submit(bid, options)).receivedAt, receipt.receivedAt);
    assert.equal((await client.lookupBid(trader, bid.id, options)).receipt.receivedAt, receipt.receivedAt);
    assert.deepEqual(sdk.parseReceipt(JSON.stringify(receipt)), receipt);
    await client.verifyReceipt({ ...receipt, receivedAt: undefined });
    await assert.rejects(client.verifyReceipt({ ...receipt, receivedAt: "2020-01-01T00:00:00.000001Z" }), /has not signed that time/);
  });

  test("a backlog of releases leaves the event loop running", async () => {
    const { round: first } = await client.getRelease("latest", options);
    await client.getRelease(first + 5, options);
    let hasLoopRun = true;
    for await (const { round } of client.watchReleases(first)) {
      assert.ok(hasLoopRun, `round ${round}`);
      if (round === first + 5) break;
      hasLoopRun = false;
      setImmediate(() => (hasLoopRun = true));
    }
  });

  test("mapUrl selects the URL of every request", async () => {
    const origins = new Set();
    const send = (url, init) => origins.add(new URL(url).origin) && fetch(url.replace("https://mapped.invalid/", ""), init);
    const mapped = new sdk.Client(devnet.networkFile, { fetch: send, mapUrl: (url) => `https://mapped.invalid/${url}` });
    await mapped.submit(await mapped.seal(trader, await findBidRound(), "1", options), options);
    assert.deepEqual([...origins], ["https://mapped.invalid"]);
  });

  test("the example in the docs compiles against the tarball, runs and exits", async () => {
    const [, example] = /```ts\n(.*?)```/s.exec(await readFile(join(PACKAGE_DIRECTORY, "../../docs/reference/typescript-sdk.md"), "utf8"));
    await writeFile(join(installed.directory, "example.ts"), example);
    const typeRoots = join(PACKAGE_DIRECTORY, "node_modules/@types");
    const flags = ["--strict", "--module", "nodenext", "--target", "es2023", "--typeRoots", typeRoots, "--types", "node"];
    await runCommand(join(PACKAGE_DIRECTORY, "node_modules/.bin/tsc"), [...flags, "example.ts"], { cwd: installed.directory });
    const { stdout } = await runCommand(process.execPath, [join(installed.directory, "example.js")], { cwd: devnet.directory });
    assert.match(stdout, /included: true/);
  });

  test("tlock-js and drand-client work on both sides of a key change", async (context) => {
    context.mock.method(console, "log", () => {}); // tlock-js logs every beacon.
    const [{ url: gatewayUrl }] = devnet.gateways;
    const fetchChain = (round) => fetch(`${gatewayUrl}/drand/rounds/${round}/chain`).then((response) => response.ok && response.json());
    const lastRound = await waitUntil("a key change is scheduled", async () => {
      const round = await findBidRound();
      const [current, next] = await Promise.all([round, round + 1].map(fetchChain));
      return current && next && current.hash !== next.hash && round;
    });

    const sides = [];
    for (const round of [lastRound, lastRound + 1]) {
      const info = await fetchChain(round);
      assert.equal(info.url, `${gatewayUrl}/drand/${info.hash}`);
      const settings = { ...drand.defaultChainOptions, chainVerificationParams: { chainHash: info.hash, publicKey: info.public_key } };
      const beaconClient = new drand.HttpChainClient(new drand.HttpCachingChain(info.url, settings), settings);
      const timelockClient = new tlock.HttpChainClient(new tlock.HttpCachingChain(info.url));
      sides.push({ round, info, timelockClient, beaconClient, ciphertext: await tlock.timelockEncrypt(round, Buffer.from(`bid ${round}`), timelockClient) });
    }
    assert.equal((await fetch(`${sides[1].info.url}/public/${lastRound + 1000}`)).status, 425);

    for (const { round, info, timelockClient, beaconClient, ciphertext } of sides) {
      const release = await client.getRelease(round, options);
      assert.equal(drand.roundTime(info, round), release.triggerTime.getTime());
      assert.equal(String(await tlock.timelockDecrypt(ciphertext, timelockClient)), `bid ${round}`);
      assert.equal((await drand.fetchBeacon(beaconClient, round)).signature, release.key);
    }
    assert.equal((await sides[0].beaconClient.latest()).round, lastRound);
    assert.ok((await sides[1].beaconClient.latest()).round > lastRound);
    await assert.rejects(drand.fetchBeacon(sides[0].beaconClient, lastRound + 1), /404/);

    const hashes = await (await fetch(`${gatewayUrl}/drand/chains`)).json();
    assert.deepEqual(hashes.slice(hashes.indexOf(sides[0].info.hash)).slice(0, 2), sides.map(({ info }) => info.hash));
    assert.equal((await fetch(`${gatewayUrl}/drand/info`)).status, 404);
  });
});

test("refusals are typed, and submission is idempotent", { timeout: 180_000 }, async (context) => {
  // The round must stay open throughout, and the shared devnet schedules only a few seconds ahead.
  const longEpochs = await startDevnet();
  context.after(() => longEpochs.stop());
  const [connection, key] = [new sdk.Client(longEpochs.networkFile), await sdk.TraderKey.fromPem(longEpochs.traderPem)];
  const stranger = await sdk.TraderKey.fromKeyPair(await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"]));
  const prepared = await connection.prepare(key, await connection.findRoundAfter(600, options), options);
  const bid = await prepared.seal("1");
  const receipt = await connection.submit(bid, options);
  assert.equal((await connection.submit(await sdk.parseBid(bid.bytes), options)).bidHash, receipt.bidHash);
  await connection.verifyReceipt(JSON.parse(JSON.stringify(receipt)));
  await assert.rejects(connection.verifyReceipt({ ...receipt, round: receipt.round + 1 }), sdk.VerificationError);

  await assert.rejects(connection.submit(await prepared.seal("2", bid.id), options), { reason: "id_conflict" });
  await assert.rejects(connection.submit(await sdk.parseBid(bid.bytes.with(200, bid.bytes[200] ^ 1)), options), { reason: "bad_signature" });
  // On a slow machine a hedge is in flight, and the refusal is then the cause of an unknown outcome.
  await assert.rejects(connection.submit(await connection.seal(stranger, bid.round, "1"), options), (error) => (error.cause ?? error).reason === "not_enrolled");
  await assert.rejects(prepared.seal(new Uint8Array(sdk.MAX_PAYLOAD_SIZE + 1)), { reason: "oversized" });
  await assert.rejects(prepared.seal(1250), TypeError);
  await assert.rejects(connection.seal(key, bid.round + 1e6, "1", options), (error) => error.reason === "unscheduled" && error.lastScheduledRound >= bid.round && error.retryAt > connection.getTriggerTime(bid.round + 9e5));
  assert.equal((await connection.lookupBid(key, "0".repeat(32), options)).receipt, undefined);
});

test("bids and a stream survive the pause and then the death of the gateway in use", { timeout: 180_000 }, async () => {
  let lastUrl;
  const observed = new sdk.Client(devnet.networkFile, { fetch: (url, init) => (url.endsWith("SubmitBids") && (lastUrl = url), fetch(url, init)) });
  const stream = observed.watchReleases();
  const rounds = [(await stream.next()).value.round];
  const receipts = [];
  const submitAndRead = async () => {
    receipts.push(await observed.submit(await observed.seal(trader, await findBidRound(), "ok", options), options));
    for (let count = 0; count < 2; count++) rounds.push((await stream.next()).value.round);
  };
  const findGatewayInUse = () => devnet.gateways.find(({ url }) => lastUrl.startsWith(`${url}/`));
  await submitAndRead();
  const paused = findGatewayInUse();
  process.kill(paused.pid, "SIGSTOP");
  await submitAndRead().finally(() => process.kill(paused.pid, "SIGCONT"));
  process.kill(findGatewayInUse().pid, "SIGKILL");
  await submitAndRead();
  await stream.return();
  assert.deepEqual(rounds.map((round) => round - rounds[0]), [...Array(7).keys()]);
  for (const { round, bidId } of receipts) assert.equal((await devnet.openRound(round)).get(bidId)?.payload, "6f6b");
});

test("a client with only the genesis follows a change of the gateways, the proof version and the root key", { timeout: 180_000 }, async (context) => {
  const changed = await startDevnet({ gatewayCount: 2 });
  context.after(() => changed.stop());
  await changed.runAsExchange("committee", "propose", "--remove", changed.gateways[1].name);
  for (const { name } of changed.keypers.slice(0, 3)) {
    await changed.runTuvalo(`committee propose --proof-version 2 --key nodes/${name}/keys`);
  }
  const { stdout: nextRoot } = await runCommand(BINARY, ["key", "generate", join(changed.directory, "next.key")]);
  await changed.runAsExchange("credential", "rotate-root", nextRoot.trim());
  const [fresh, key] = [new sdk.Client(changed.networkFile), await sdk.TraderKey.fromPem(changed.traderPem)];
  const receipt = await waitUntil("a receipt names the new roster", async () => {
    const candidate = await fresh.submit(await fresh.seal(key, await fresh.findRoundAfter(600, options), "1", options), options);
    return candidate.rosterVersion === 3 && candidate;
  });
  await new sdk.Client(changed.networkFile).verifyReceipt(receipt, options);
});
