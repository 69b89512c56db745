// The auctions of the live page, on a phone's screen.
import assert from "node:assert/strict";
import { test } from "node:test";
import { launchBrowser } from "../support/browser.js";
import { startDevnet } from "../support/devnet.js";
import { openLivePage } from "../support/live-page.js";

test("the page lists an auction, shows its terms, and follows it to its cancellation", async (t) => {
  const [browser, devnet] = await Promise.all([launchBrowser(), startDevnet({ gatewayCount: 1 })]);
  t.after(() => Promise.all([browser.close(), devnet.stop()]));
  const { page, waitForText, checkReceipt } = await openLivePage(browser, devnet.gateways[0].url, { viewport: { width: 360, height: 640 } });
  await waitForText("#health", /^(?!Connecting|Starting)/);
  assert.equal(await page.isVisible("#auction-form"), false);

  const name = "bridge-".repeat(9);
  await devnet.runAsExchange("auction", "create", name, "--close", "+3000", "--cancellable", "--final-at-close");
  const receipt = await devnet.runTuvalo(`bid submit --auction ${name} --key trader.key --json`, "1250");
  await page.click("#auctions a");
  await waitForText("#auction-status", /^Scheduled/);
  assert.deepEqual([await page.textContent("#auction-before"), await page.textContent("#auction-after")], ["The exchange may postpone, halt, cancel", "No change is allowed"]);
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
  await checkReceipt(receipt, /is stored for auction bridge-/);

  await devnet.runAsExchange("auction", "cancel", name);
  await waitForText("#auction-status", /^Cancelled/);
  await checkReceipt(receipt, /is cancelled, so its bids are never opened/);
  await page.fill("#auction-input", "<b>absent");
  await page.press("#auction-input", "Enter");
  await waitForText("#auction-message", /has no auction "<b>absent"/);
});

test("the page follows auctions without the viewer's help", async (t) => {
  const [browser, devnet] = await Promise.all([launchBrowser(), startDevnet({ gatewayCount: 1 })]);
  t.after(() => Promise.all([browser.close(), devnet.stop()]));
  const { page, waitForText, checkReceipt } = await openLivePage(browser, `${devnet.gateways[0].url}/?auction=bridge`, { viewport: { width: 360, height: 640 } });
  const runAuction = (line) => devnet.runAsExchange("auction", ...line.split(" "));

  await t.test("an unknown name is found after its creation", async () => {
    await waitForText("#auction-message", /has no auction "bridge"/);
    await runAuction("create bridge --close +3000 --cancellable");
    await waitForText("#auction-status", /^Scheduled/);
  });
  await t.test("a phone shows the close", async () => {
    await waitForText("#auctions", /bridge/);
    assert.equal(await page.isVisible("#auctions td:nth-child(3)"), true);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
  });
  await checkReceipt(await devnet.runTuvalo("bid submit --auction bridge --key trader.key --json", "1250"), /is stored for auction bridge/);
  await page.focus("#auctions a");
  await runAuction("create tunnel --close +10 --open +3000");
  await runAuction("cancel bridge");
  await t.test("a focused row keeps its link, and shows the change", async () => {
    await waitForText("#auctions tr:first-child", /^bridgecancelled/);
    await waitForText("#auctions-detail", /while you select one/);
  });
  await t.test("a receipt's verdict follows the cancellation", () => waitForText("#receipt-message", /is cancelled/));
  await t.test("an auction is closed after its cutoff", async () => {
    await page.fill("#auction-input", "tunnel");
    await page.press("#auction-input", "Enter");
    await waitForText("#auction-status", /^Closed/);
    await waitForText("#auctions tr:first-child", /^tunnelclosed/);
  });
});
