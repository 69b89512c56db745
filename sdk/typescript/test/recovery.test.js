// The client against real gateways that were recovered from a lost majority.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { rm } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { Client, parseBid, TraderKey, UnknownOutcomeError } from "../dist/index.js";
import { BINARY, runCommand, startDevnet, waitUntil } from "./support/devnet.js";

const OPTIONS = { timeoutMs: 120_000 };

/** Kills the gateway, deletes its data and returns its new process. */
async function wipeGateway(devnet, { name, pid, url, command }) {
  process.kill(pid, "SIGKILL");
  await waitUntil(`${name} has exited`, () => fetch(`${url}/readyz`).then(() => false, () => true));
  await rm(join(devnet.directory, "nodes", name, "data"), { recursive: true });
  return spawn(command[0], command.slice(1), { stdio: "ignore" });
}

test("a bid in an incomplete round causes a warning, and the round is refused unless acceptIncomplete is set", async (context) => {
  const devnet = await startDevnet();
  const restarted = [];
  context.after(async () => {
    await Promise.all(restarted.map((child) => child.kill("SIGKILL") && once(child, "exit")));
    await devnet.stop();
  });
  const client = new Client(devnet.networkFile);
  const trader = await TraderKey.fromPem(devnet.traderPem);
  await client.getRelease(await client.findRoundAfter(1, OPTIONS), OPTIONS);
  await devnet.runAsExchange("auction", "create", "tender", "--close", "+20");
  const auctionReceipt = await client.submit(await client.sealAuctionBid(trader, await client.getAuction("tender", OPTIONS), "999", OPTIONS), OPTIONS);

  const [survivor, ...lostGateways] = devnet.gateways;
  // Stop both first: otherwise the first one recovers from a majority that still has its data.
  for (const { pid } of lostGateways) process.kill(pid, "SIGSTOP");
  for (const gateway of lostGateways) restarted.push(await wipeGateway(devnet, gateway));
  const recoverGroup = () => runCommand(BINARY, ["admin", "recover", "--admin", survivor.admin_url]);
  await waitUntil("the gateways are recovered", () => recoverGroup().catch(() => false));
  await devnet.runAsExchange("trader", "enroll", trader.identity);

  const warn = context.mock.method(console, "warn", () => {});
  let absent;
  const receipt = await waitUntil("a bid arrives before its cutoff", async () => {
    const bid = await client.seal(trader, await client.findRoundAfter(3, OPTIONS), "1250", OPTIONS);
    absent = await client.seal(trader, bid.round, "1300", OPTIONS);
    return client.submit(bid, OPTIONS).catch((error) => assert.equal(error.reason, "too_late", error));
  });
  assert.equal(warn.mock.callCount(), 1);
  assert.match(warn.mock.calls[0].arguments[0], new RegExp(`round ${receipt.round} is marked as incomplete`));
  await assert.rejects(client.checkInclusion(receipt, OPTIONS), /may be incomplete.*acceptIncomplete/);
  const { included, root } = await client.checkInclusion(receipt, { ...OPTIONS, acceptIncomplete: true });
  assert.deepEqual([included, root.mayBeIncomplete], [true, true]);
  await client.getRelease(receipt.round, OPTIONS);
  // Another process may have sent these bytes, and the exchange may have opened them before the recovery.
  await assert.rejects(client.submit(await parseBid(absent.bytes), OPTIONS), UnknownOutcomeError);

  await assert.rejects(client.checkInclusion(auctionReceipt, OPTIONS), /auction may be incomplete.*acceptIncomplete/);
  assert.equal((await client.checkInclusion(auctionReceipt, { ...OPTIONS, acceptIncomplete: true })).root.mayBeIncomplete, true);
});
