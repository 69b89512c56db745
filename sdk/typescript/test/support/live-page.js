import { waitUntil } from "./devnet.js";

/** Opens the live page at `url`, and returns it with functions that use it. */
export async function openLivePage(browser, url, pageOptions) {
  const page = await browser.newPage(pageOptions);
  await page.goto(url);
  const waitForText = (selector, pattern) => waitUntil(`${selector} matches ${pattern}`, async () => pattern.exec(await page.textContent(selector)));
  async function checkReceipt(receipt, expected) {
    await page.fill("#receipt-input", typeof receipt === "string" ? receipt : JSON.stringify(receipt));
    await page.click("#receipt-form button");
    return waitForText("#receipt-message", expected);
  }
  return { page, waitForText, checkReceipt };
}
