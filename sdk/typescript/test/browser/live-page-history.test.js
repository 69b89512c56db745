import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { launchBrowser } from "../support/browser.js";
import { BINARY, startDevnet, waitUntil } from "../support/devnet.js";
import { openLivePage } from "../support/live-page.js";

let browser, devnet, page, waitForText, checkReceipt, registries, restarted;

before(async () => {
  browser = await launchBrowser();
  devnet = await startDevnet({ registryCount: 3 });
  registries = JSON.parse(await readFile(join(devnet.directory, "devnet.json"))).nodes.filter((node) => node.role === "registry");
  ({ page, waitForText, checkReceipt } = await openLivePage(browser, devnet.gateways[0].url));
});
after(async () => {
  restarted?.kill("SIGKILL");
  await Promise.all([browser?.close(), devnet?.stop()]);
});

test("the link that has the keyboard focus stays the same", async () => {
  await waitForText("#health", /Live/);
  await page.focus("#rounds a");
  const readTarget = () => page.evaluate(() => document.activeElement.textContent);
  const round = Number(await readTarget());
  await waitUntil("two more rounds are released", async () => Number(await page.textContent("#latest-round")) >= round + 2);
  assert.equal(Number(await readTarget()), round);
  await page.keyboard.press("Enter");
  await page.waitForURL(`**/?round=${round}`);
  await waitForText("#round-number", new RegExp(`^${round}$`));
});

test("without enough registry nodes for anchors, the page and status say so", async () => {
  await waitForText("#spare-registry-detail", /3 of 3 up, 2 needed; 0 spare for anchors/);
  process.kill(registries[2].pid, "SIGSTOP");
  try {
    await waitForText("#notice", /Rounds are not being anchored: an anchor needs 3 registry nodes, and 2 are reachable/);
    await waitForText("#spare-registry-detail", /1 short for anchors/);
    await waitForText("#anchored", /^\d\d?%$/);
    const expected = /^gateway-0 .*rounds are not being anchored[^]*^default +unanchored +1 +\d+\/\d+ +-1 +200ms +\d+ms/m;
    await waitUntil(`status matches ${expected}`, async () => expected.test(await devnet.runTuvalo("status --timeout 1s")));
  } finally {
    process.kill(registries[2].pid, "SIGCONT");
  }
});

test("a registry outage is a stop with its cause, and its rounds are late afterwards", async () => {
  await waitForText("#health", /Live/);
  const signalMajority = (signal) => registries.slice(1).forEach((node) => process.kill(node.pid, signal));
  signalMajority("SIGSTOP");
  await waitForText("#notice", /Releases have stopped: this gateway reaches 1 of 3 registry nodes/).finally(() => signalMajority("SIGCONT"));
  await waitForText("#health", /Live/);
  const [, seconds] = await waitForText("#latency-detail", /maximum ([\d.]+)\ss/);
  assert.ok(Number(seconds) >= 3, `the maximum is ${seconds} s`);
  const { rounds } = await (await fetch(`${devnet.gateways[0].url}/live/state.json`)).json();
  assert.equal(rounds.at(-1).round - rounds[0].round + 1, rounds.length);

  assert.match(await page.textContent("#latency-detail"), /; \d+ late$/);
  const [, lateRound] = /^Round (\d+): .* late$/.exec(await page.getAttribute("#latency-bars .late", "title"));
  await page.goto(`${devnet.gateways[0].url}/?round=${lateRound}`);
  await waitForText("#round-opened", /UTC, [\d.]+ s late$/);
});

test("failed gateways are counted, then stop bids and openings, and a restarted one says that it is starting", async () => {
  await waitForText("#spare-gateways", /^1$/);
  process.kill(devnet.gateways[1].pid, "SIGKILL");
  await waitForText("#spare-gateways-detail", /2 of 3 up, 2 needed; down: gateway-1/);
  const receipt = JSON.parse(await devnet.runTuvalo("bid submit --key trader.key --round +5 --json", "1250"));
  process.kill(devnet.gateways[2].pid, "SIGKILL");
  await waitForText("#notice", /Bids are not being accepted: this gateway reaches 1 of 3 voting gateways/);
  await waitForText("#notice", /Rounds have stopped opening: this gateway reaches 1 of 3 voting gateways/);
  await page.goto(`${devnet.gateways[0].url}/?round=${receipt.round}`);
  const explanation = /is released, but the round cannot be read yet: this gateway reaches 1 of 3 voting gateways, and 2 are needed. Retrying.$/;
  await Promise.all([waitForText("#round-message", explanation), checkReceipt(receipt, explanation)]);

  process.kill(devnet.gateways[0].pid, "SIGKILL");
  await waitForText("#health", /Unreachable/);
  restarted = spawn(BINARY, ["gateway", "run", "--config", "nodes/gateway-0/config.toml"], { cwd: devnet.directory, stdio: "ignore" });
  await waitForText("#health", /Starting/);
  assert.doesNotMatch(await page.textContent("#spare"), /short/);
});
