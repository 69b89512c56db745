// The lookups of the live page, on a phone's screen.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createHash, sign } from "node:crypto";
import { appendFile, readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { launchBrowser } from "../support/browser.js";
import { BINARY, startDevnet, waitUntil } from "../support/devnet.js";
import { openLivePage } from "../support/live-page.js";

let browser, devnet, gateway, page, waitForText, checkReceipt, receipt, restarted;

const submitBid = async (round) => JSON.parse(await devnet.runTuvalo(`bid submit --key trader.key --round ${round} --json`, "1250"));
const fetchKey = async (round) => JSON.parse(await devnet.runTuvalo(`round get ${round} --json`)).key;
const isOnScreen = (selector) =>
  page.$eval(selector, (element) => {
    const { top, bottom, height } = element.getBoundingClientRect();
    return height > 0 && top >= 0 && bottom <= innerHeight;
  });

async function lookUpRound(round) {
  await page.fill("#round-input", String(round));
  await Promise.all([page.waitForURL(`**/?round=${round}`), page.press("#round-input", "Enter")]);
}

async function assertRoundIsShown(round) {
  await waitForText("#round-key", new RegExp(`^${await fetchKey(round)}$`));
  assert.equal(await page.inputValue("#round-input"), String(round));
  assert.equal(await page.textContent("#round-number"), String(round));
}

before(async () => {
  browser = await launchBrowser();
  devnet = await startDevnet({ gatewayCount: 1, markets: "close" });
  [gateway] = devnet.gateways;
  ({ page, waitForText, checkReceipt } = await openLivePage(browser, gateway.url, { viewport: { width: 360, height: 640 } }));
});
after(async () => {
  restarted?.kill("SIGKILL");
  await Promise.all([browser?.close(), devnet?.stop()]);
});

test("answers about a future round update by themselves when it opens", async () => {
  receipt = await submitBid("+8");
  await lookUpRound(receipt.round);
  await waitForText("#round-message", /has not opened yet: it is due at/);
  await checkReceipt(receipt, /which has not opened yet/);
  await waitForText("#receipt-message", new RegExp(`is in round ${receipt.round}, which is (not )?anchored`));
  await assertRoundIsShown(receipt.round);
  assert.equal(await page.textContent("#round-message"), "");
});

test("an undecided anchor updates by itself once it is decided", async () => {
  const json = { bid_id: receipt.bid_id, round: receipt.round, state: "included", anchor_status: "undecided" };
  await page.route("**/live/receipt", (route) => route.fulfill({ json }));
  await checkReceipt(receipt, /whose anchor is undecided/);
  await page.unroute("**/live/receipt");
  await waitForText("#receipt-message", /which is (not )?anchored/);
});

test("a round's link shows its details without scrolling, and offers its proof", async () => {
  await page.goto(`${gateway.url}/?round=${receipt.round}`);
  await assertRoundIsShown(receipt.round);
  await waitForText("#latest-round", /\d/);
  assert.deepEqual([await isOnScreen("#round-number"), await isOnScreen("#round-proof")], [true, true]);
  assert.equal(await page.textContent("#round-bids"), "1");
  assert.match(await page.textContent("#round-signers"), /^keyper-\d, keyper-\d, keyper-\d/);
  const [download] = await Promise.all([page.waitForEvent("download"), page.click("#round-proof")]);
  assert.match(await devnet.runTuvalo(`verify ${await download.path()}`), new RegExp(`round ${receipt.round} opened by`));
});

test("after Back and Forward the number and the key are of one round", async () => {
  await lookUpRound(receipt.round - 1);
  await assertRoundIsShown(receipt.round - 1);
  await page.goBack();
  await assertRoundIsShown(receipt.round);
  await page.goForward();
  await assertRoundIsShown(receipt.round - 1);

  await page.fill("#round-input", "77");
  assert.ok(await page.isHidden("#round-key"));
  await page.goto(`${gateway.url}/?round=9,999,999`);
  await waitForText("#round-message", /^Round 9,999,999 has not opened yet/);
  await page.goBack();
  await assertRoundIsShown(receipt.round - 1);
  await page.goto(`${gateway.url}/?round=1,2`);
  await waitForText("#round-message", /"1,2" is not a round number/);
});

test("a verdict is shown only beside its own receipt", async () => {
  await checkReceipt(receipt, /is in round/);
  assert.ok(await isOnScreen("#receipt-message"));
  await page.fill("#receipt-input", "{}");
  assert.equal(await page.textContent("#receipt-message"), "");

  const heldRoutes = [];
  await page.route("**/live/receipt", (route) => void heldRoutes.push(route), { times: 1 });
  await checkReceipt(receipt, /Checking/);
  const route = await waitUntil("the request is held", () => heldRoutes[0]);
  await checkReceipt({ ...receipt, bid_hash: "00".repeat(32) }, /not a valid receipt.*signature/);
  await route.continue();
  const [round] = await waitForText("#latest-round", /\d+/);
  await waitUntil("two more rounds are released", async () => Number(await page.textContent("#latest-round")) > Number(round) + 1);
  assert.match(await page.textContent("#receipt-message"), /not a valid receipt/);
});

test("a round's link keeps the pasted receipt and its verdict", async () => {
  await checkReceipt(receipt, /is in round/);
  await page.focus("#rounds tr:nth-child(2) a");
  const round = await page.evaluate(() => document.activeElement.textContent);
  await Promise.all([page.waitForURL(`**/?round=${round}`), page.keyboard.press("Enter")]);
  await assertRoundIsShown(round);
  assert.equal(await page.inputValue("#receipt-input"), JSON.stringify(receipt));
  assert.match(await page.textContent("#receipt-message"), /is in round/);
});

test("each of several receipts gets a verdict that updates by itself", async () => {
  const later = await submitBid("+4");
  await checkReceipt(`${JSON.stringify(receipt)}\n${JSON.stringify(later)}\n`, /receipt|is in round/);
  assert.match(await page.textContent("#receipt-message"), new RegExp(`^Bid ${receipt.bid_id} is in round.*\\n.*${later.bid_id}`));
  await waitForText("#receipt-message", new RegExp(`\\nBid ${later.bid_id} is in round ${later.round}`));
});

test("evidence with an altered field is refused", async () => {
  await checkReceipt({ ...receipt, trigger_time: "2031-01-01T00:00:00Z" }, /not a valid receipt.*trigger.time/);
  const check = JSON.parse(await devnet.runTuvalo("bid check - --json", JSON.stringify(receipt)));
  await checkReceipt(check, /is in round/);
  await checkReceipt({ ...check, included: false }, /not a valid receipt.*included/);
});

test("each market has its own page, which refuses the receipts of another", async () => {
  const other = JSON.parse(await devnet.runTuvalo("bid submit --market close --key trader.key --round +4 --json", "7"));
  await checkReceipt(other, /not a valid receipt of market default/);
  await page.click("#markets a:text('close')");
  await waitForText("#source", /^close-gateway-0 · market close/);
  await checkReceipt(receipt, /not a valid receipt of market close/);
  await checkReceipt(other, new RegExp(`is in round ${other.round}`));
  await lookUpRound(receipt.round);
  await assertRoundIsShown(receipt.round);
  assert.equal(await page.textContent("#round-bids"), "0");
  const [download] = await Promise.all([page.waitForEvent("download"), page.click("#round-proof")]);
  assert.match(await devnet.runTuvalo(`verify --market close ${await download.path()}`), new RegExp(`round ${receipt.round} opened by`));
  await page.click("#markets a:text('default')");
  await waitForText("#source", /^gateway-0 · market default/);

  const status = JSON.parse(await devnet.runTuvalo("status --json"));
  assert.deepEqual(status.markets.map(({ market }) => market), ["default", "close"]);
  const { market, removed } = status.nodes.at(-1);
  assert.deepEqual({ market, removed }, { market: "close", removed: undefined });
});

test("the text output of a submission gets the command that prints a receipt", async () => {
  await checkReceipt(await devnet.runTuvalo(`bid lookup ${receipt.bid_id} --key trader.key`), /not a receipt's JSON.*bid lookup BID_ID --json/);
});

test("a receipt that was signed with others is checked", async () => {
  const round = Number(await page.textContent("#latest-round")) + 6;
  const sealBid = async (payload) => (await devnet.runTuvalo(`bid seal --key trader.key --round ${round}`, payload)).trim();
  const response = await fetch(`${gateway.url}/tuvalo.v1.BidService/SubmitBids`, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify({ bids: await Promise.all(["1", "2", "3"].map(sealBid)), acceptReceiptPaths: true }),
  });
  const [first, second] = (await response.json()).verdicts.map((verdict) => verdict.receipt);
  await checkReceipt({ ...first, path: second.path }, /not a valid receipt/);
  await checkReceipt(first, new RegExp(`is in round ${round}`));
});

test("a receipt for a bid that its round lacks is evidence against the gateway", async () => {
  const forged = { ...receipt, bid_hash: "ab".repeat(32), received_at: undefined, path: undefined };
  const domain = Buffer.from("tuvalo/receipt/v1");
  const names = ["round", "epoch", "trader", "bid_id", "bid_hash", "gateway", "roster_version"];
  const { network_id: networkId } = await (await fetch(`${gateway.url}/live/state.json`)).json();
  const hash = createHash("sha256");
  for (const field of [domain.length, domain.toString("hex"), networkId, ...names.map((name) => forged[name])]) {
    hash.update(typeof field === "number" ? field.toString(16).padStart(16, "0") : field, "hex");
  }
  const gatewayKey = await readFile(join(devnet.directory, "nodes/gateway-0/keys/identity.key"));
  forged.signature = sign(null, hash.digest(), gatewayKey).toString("hex");
  await checkReceipt(forged, new RegExp(`valid, but bid \\w+ is NOT in round ${receipt.round}. Save the evidence`));
});

test("an expired round keeps its key and count, and its receipt says that the bids are deleted", async () => {
  process.kill(gateway.pid, "SIGKILL");
  await waitForText("#health", /Unreachable/);
  await lookUpRound(receipt.round);
  await waitForText("#round-message", /^This gateway does not answer. Retrying.$/);
  // The file ends with its [gateway] table.
  await appendFile(join(devnet.directory, "nodes/gateway-0/config.toml"), 'bid_retention = "1s"\n');
  restarted = spawn(BINARY, ["gateway", "run", "--config", "nodes/gateway-0/config.toml"], { cwd: devnet.directory, stdio: "ignore" });
  await assertRoundIsShown(receipt.round);

  await waitUntil("the round has expired", async () => (await checkReceipt(receipt, /is in round|(were deleted at the end of their retention)/))[1]);
  await page.reload();
  await assertRoundIsShown(receipt.round);
  assert.equal(await page.textContent("#round-bids"), "1");
});
