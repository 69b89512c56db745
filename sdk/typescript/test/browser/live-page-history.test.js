import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import { launchBrowser } from "../support/browser.js";
import { runCommand, startDevnet, waitUntil } from "../support/devnet.js";

const BINARY = fileURLToPath(new URL("../../../../bin/tuvalo", import.meta.url));
let browser, devnet, page, registries, restarted;

before(async () => {
  browser = await launchBrowser();
  devnet = await startDevnet({ registryCount: 3 });
  registries = JSON.parse(await readFile(join(devnet.directory, "devnet.json"))).nodes.filter((node) => node.role === "registry");
  page = await browser.newPage();
  await page.goto(devnet.gateways[0].url);
});
after(async () => {
  restarted?.kill("SIGKILL");
  await Promise.all([browser?.close(), devnet?.stop()]);
});

const waitForText = (selector, pattern) => waitUntil(`${selector} matches ${pattern}`, async () => pattern.exec(await page.textContent(selector)));

async function runTuvalo(line, input) {
  const running = runCommand(BINARY, [...line.split(" "), "--network", "network.json"], { cwd: devnet.directory });
  running.child.stdin.end(input);
  return (await running).stdout;
}

async function checkReceipt(text, expected) {
  await page.fill("#receipt-input", text);
  await page.click("#receipt-form button");
  await waitForText("#receipt-message", expected);
}

test("a past round has a link of its own with its proof, and a receipt can be checked", async () => {
  const receipt = await runTuvalo("bid submit --key trader.key --round +5 --json", "1250");
  const { round } = JSON.parse(receipt);
  const { key } = JSON.parse(await runTuvalo(`round get ${round} --json`));
  await runTuvalo(`proof export ${round}`);
  await checkReceipt(receipt, new RegExp(`is in round ${round}, which is (not )?anchored`));
  await checkReceipt(receipt.replace(`"round":${round}`, `"round":${round - 1}`), /not a valid receipt.*signature/);

  await page.fill("#round-input", String(round));
  await Promise.all([page.waitForURL(`**/?round=${round}`), page.press("#round-input", "Enter")]);
  await waitForText("#round-key", new RegExp(`^${key}$`));
  assert.equal(await page.textContent("#round-bids"), "1");
  assert.match(await page.textContent("#round-signers"), /^keyper-\d, keyper-\d, keyper-\d/);
  const [download] = await Promise.all([page.waitForEvent("download"), page.click("#round-proof")]);
  assert.match(await runTuvalo(`verify ${await download.path()}`), new RegExp(`round ${round} opened by`));

  await page.goto(`${devnet.gateways[0].url}/?round=9,999,999`);
  await waitForText("#round-message", /has not opened yet: it is due at/);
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
});

test("failed gateways are counted, then stop the bids, and a restarted one says that it is starting", async () => {
  await waitForText("#spare-gateways", /^1$/);
  process.kill(devnet.gateways[1].pid, "SIGKILL");
  await waitForText("#spare-gateways-detail", /2 of 3 up, 2 needed; down: gateway-1/);
  process.kill(devnet.gateways[2].pid, "SIGKILL");
  await waitForText("#notice", /Bids are not being accepted: this gateway reaches 1 of 3 voting gateways/);

  process.kill(devnet.gateways[0].pid, "SIGKILL");
  await waitForText("#health", /Unreachable/);
  restarted = spawn(BINARY, ["gateway", "run", "--config", "nodes/gateway-0/config.toml"], { cwd: devnet.directory, stdio: "ignore" });
  await waitForText("#health", /Starting/);
  assert.doesNotMatch(await page.textContent("#spare"), /short/);
});
