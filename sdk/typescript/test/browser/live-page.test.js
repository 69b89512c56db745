import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { launchBrowser } from "../support/browser.js";
import { startDevnet, waitUntil } from "../support/devnet.js";

let browser, devnet, page, gateway;
const problems = [];

before(async () => {
  browser = await launchBrowser();
  devnet = await startDevnet({ gatewayCount: 1, epochDuration: "10s" });
  [gateway] = devnet.gateways;
  page = await browser.newPage({ viewport: { width: 360, height: 740 } });
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => /Content Security Policy/.test(message.text()) && problems.push(message.text()));
  page.on("request", (request) => request.url().startsWith(`${gateway.url}/`) || problems.push(`request to ${request.url()}`));
  await page.goto(gateway.url);
});
after(() => Promise.all([browser?.close(), devnet?.stop()]));

const waitForText = (selector, pattern) => waitUntil(`${selector} matches ${pattern}`, async () => pattern.exec(await page.textContent(selector)));
const measureOverflow = () => page.evaluate(() => document.documentElement.scrollWidth - document.documentElement.clientWidth);

test("rounds, latency, the schedule and key generation advance, within a phone's width", async () => {
  await waitForText("#health", /Live/);
  const [round] = await waitForText("#latest-round", /\d+/);
  const [, epoch] = await waitForText("#dkg-detail", /epoch (\d+): complete/);
  await waitForText("#latest-round", new RegExp(`^(?!${round}$)\\d+$`));
  await waitForText("#latency", /\d\sm?s/);
  await waitForText("#rounds", /[0-9a-f]{12}…/);
  await waitForText("#dkg-detail", new RegExp(`epoch (?!${epoch}:)\\d+: complete`));
  await waitForText("#key-change-detail", /from epoch \d+ to \d+/);
  assert.equal(await page.locator("#keypers li").count(), 4);
  assert.equal(await measureOverflow(), 0);
});

test("failed keypers are named, and an outage is reported", async () => {
  await waitForText("#spare", /^1$/);
  process.kill(devnet.keypers[2].pid, "SIGKILL");
  await waitForText("#spare", /^0$/);
  await waitForText("#silent-keypers", /^Silent: keyper-2$/);
  await waitForText("#health", /No spare keyper/);
  process.kill(devnet.keypers[0].pid, "SIGKILL");
  await waitForText("#notice", /Releases have stopped: this gateway reaches 2 of 4 keypers, and 3 are needed/);
  await waitForText("#latest-round-detail", /due rounds are waiting/);
  assert.equal(await page.textContent("#health"), "Releases stopped");
});

test("markup in the data stays text", async () => {
  const markup = `<img id="injected" src="x">${"y".repeat(200)}`;
  const state = await (await fetch(`${gateway.url}/live/state.json`)).json();
  const keypers = state.keypers.map((keyper) => ({ ...keyper, name: markup, active: false }));
  await page.route("**/state.json", (route) => route.fulfill({ json: { ...state, gateway: markup, health: { state: "degraded", messages: [markup] }, keypers } }));
  for (const selector of ["#source", "#notice", "#silent-keypers"]) await waitForText(selector, /<img id="injected"/);
  assert.equal(await page.locator("#injected").count(), 0);
  assert.equal(await measureOverflow(), 0);
  await page.unrouteAll();
});

test("the page says when its gateway is unreachable, and recovers", async () => {
  process.kill(gateway.pid, "SIGSTOP");
  await waitForText("#notice", /does not answer.*from \d\d:\d\d:\d\d UTC/).finally(() => process.kill(gateway.pid, "SIGCONT"));
  await waitForText("#health", /Releases stopped/);
  process.kill(gateway.pid, "SIGKILL");
  await waitForText("#health", /Unreachable/);
  assert.deepEqual(problems, []);
});
