// Looks up the round or the auction that the page's address names, and checks a pasted receipt.
// An answer is shown only while its question is the current one.
import { fetchJson } from "./request.js";
import { formatCount, formatSentence, getElement, setText } from "./text.js";

const REQUEST_TIMEOUT_MS = 5000;
const RETRY_DELAY_MS = 2000;
const CHANGING_STATUSES = new Set(["scheduled", "halted", "locked"]);

const formatInstant = (text) => `${new Date(text).toISOString().replace("T", " ").slice(0, -1)} UTC`;

/** Returns `{ answer }`, or `{ error, isRetryable }`. */
async function fetchAnswer(path, options) {
  try {
    // A proxy's error page is not JSON, and so counts as no answer.
    const { response, body } = await fetchJson(path, REQUEST_TIMEOUT_MS, options);
    return response.ok ? { answer: body } : { error: formatSentence(body.error), isRetryable: response.status !== 400 };
  } catch {
    return { error: "This gateway does not answer.", isRetryable: true };
  }
}

/** Resolves at the first accepted snapshot of page.js, so a waiting lookup costs the gateway nothing. */
function waitForSnapshot(signal, isAccepted) {
  return new Promise((resolve) => {
    const handleSnapshot = ({ detail: state }) => {
      if (!isAccepted(state)) return;
      document.removeEventListener("snapshot", handleSnapshot);
      resolve();
    };
    document.addEventListener("snapshot", handleSnapshot, { signal });
  });
}

function mayChange({ state, status, cancellable, anchor_status: anchorStatus }) {
  return state === "missing" || anchorStatus === "undecided" || cancellable || CHANGING_STATUSES.has(status);
}

/** Repeats one form's question until its answer is final or the question is replaced. */
class Lookup {
  #controller = new AbortController();

  /** `drawAnswer` returns the message for an answer. `details` is hidden with the message. `repeatsAfterRefusal` suits a subject that may be created later. */
  constructor(message, drawAnswer, details, { repeatsAfterRefusal = false } = {}) {
    Object.assign(this, { message, drawAnswer, details, repeatsAfterRefusal });
  }

  clearAnswer() {
    this.#controller.abort();
    this.#controller = new AbortController();
    setText(this.message, "");
    if (this.details) this.details.hidden = true;
  }

  async sendQuestion(path, options) {
    this.clearAnswer();
    const { signal } = this.#controller;
    setText(this.message, "Checking…");
    for (let attemptCount = 0; !signal.aborted; attemptCount++) {
      const { answer, error, isRetryable } = await fetchAnswer(path, options);
      if (signal.aborted) return;
      // A text with several receipts has an array of answers.
      const answers = [answer ?? []].flat();
      setText(this.message, answer ? answers.map(this.drawAnswer).join("\n") : error + (isRetryable ? " Retrying." : ""));
      this.message.classList.toggle("warning", !answer || answers.some(({ state }) => state === "absent" || state === "missing"));
      if (attemptCount === 0) this.message.closest("section").scrollIntoView({ block: "nearest" });
      const retryAt = performance.now() + RETRY_DELAY_MS;
      const pendingRounds = answers.filter(({ state }) => state === "pending").map(({ round }) => round);
      const needsRetry = isRetryable || (!answer && this.repeatsAfterRefusal) || answers.some(mayChange);
      if (needsRetry) await waitForSnapshot(signal, () => performance.now() >= retryAt);
      else if (pendingRounds.length > 0) await waitForSnapshot(signal, (state) => state.released_round >= Math.min(...pendingRounds));
      else return;
    }
  }
}

function drawRound(round) {
  if (round.state === "pending") {
    const [name, due] = [`Round ${formatCount(round.round)}`, formatInstant(round.trigger_time)];
    return round.due ? `${name} was due at ${due}, but its key has not reached this gateway.` : `${name} has not opened yet: it is due at ${due}.`;
  }
  const laterSigners = round.later_signers ? `; later: ${round.later_signers.join(", ")}` : "";
  const delaySeconds = (Date.parse(round.opened_at) - Date.parse(round.trigger_time)) / 1000;
  const fields = {
    number: formatCount(round.round),
    key: round.key,
    epoch: String(round.epoch),
    bids: formatCount(round.bid_count) + (round.may_be_incomplete ? " (a recovery of the gateways may have lost some)" : ""),
    due: formatInstant(round.trigger_time),
    anchor: {
      anchored: "Anchored: its bids were fixed before it was due",
      unanchored: "Not anchored: only the gateways vouch for its bids",
      undecided: "Undecided: this gateway has neither an anchor nor the registry's denials",
    }[round.anchor_status],
    opened: formatInstant(round.opened_at) + (round.late ? `, ${delaySeconds.toFixed(1)} s late` : ""),
    signers: round.signers.join(", ") + laterSigners,
  };
  for (const [name, value] of Object.entries(fields)) setText(getElement(`round-${name}`), value);
  getElement("round-opened").classList.toggle("warning", round.late);
  getElement("round-anchor").classList.toggle("warning", !round.anchored);
  Object.assign(getElement("round-proof"), { href: `live/rounds/${round.round}/proof.json`, download: `proof-${round.round}.json` });
  getElement("round-details").hidden = false;
  return "";
}

function drawAuction(auction) {
  const opening = formatInstant(auction.opening_time);
  const describeActions = (actions) => (actions.length > 0 ? `The exchange may ${actions.join(", ")}` : "No change is allowed");
  const earlierCloses = auction.closing_times.length > 1 ? `; bids for the ${auction.closing_times.length - 1} earlier closing time(s) count too` : "";
  const fields = {
    status: {
      scheduled: auction.closed ? `Closed, version ${auction.version}: it takes no bids` : `Scheduled, version ${auction.version}`,
      halted: "Halted: it takes no bids unless it is resumed",
      cancelled: "Cancelled: its key is never released",
      locked: auction.halted || auction.closed
        ? `${auction.halted ? "Halted" : "Closed"} and locked: it takes no more bids, and can no longer change`
        : "Locked: it can no longer change",
      opened: "Opened: its key is released",
    }[auction.status],
    closes: formatInstant(auction.closing_times.at(-1)) + earlierCloses,
    opens: { cancelled: "Never", halted: `${opening}, unless it is resumed or cancelled` }[auction.status] ?? opening,
    terms: `Opens no earlier than ${formatInstant(auction.earliest_time)}, and no later than ${formatInstant(auction.latest_time)}`,
    before: describeActions(auction.allowed_before_close),
    after: describeActions(auction.allowed_after_close),
    identity: auction.identity,
  };
  for (const [name, value] of Object.entries(fields)) setText(getElement(`auction-${name}`), value);
  getElement("auction-details").hidden = false;
  return "";
}

function describeVerdict({ bid_id: bidId, round, auction, state, due, anchor_status: anchorStatus, may_be_incomplete: mayBeIncomplete }) {
  const name = auction ? `auction ${auction} at its closing round ${formatCount(round)}` : `round ${formatCount(round)}`;
  const roundWait = due ? "whose key has not reached this gateway" : "which has not opened yet";
  const anchoring = { anchored: "which is anchored", unanchored: "which is not anchored", undecided: "whose anchor is undecided" }[anchorStatus];
  const cause = mayBeIncomplete ? " A recovery of the gateways may have lost it." : "";
  const mark = mayBeIncomplete ? " The round is marked as incomplete: a recovery of the gateways may have lost other bids." : "";
  return {
    missing: `The receipt is valid, but bid ${bidId} is NOT stored for ${name}.${cause} Submit the same bid again before the round closes.`,
    pending: `The receipt is valid. Bid ${bidId} is stored for ${name}${auction ? "" : `, ${roundWait}`}.${mark}`,
    cancelled: `The receipt for bid ${bidId} is valid, but auction ${auction} is cancelled, so its bids are never opened.`,
    included: `Bid ${bidId} is in ${name}, ${anchoring}.${mark}`,
    absent: `The receipt is valid, but bid ${bidId} is NOT in ${name}.${cause} Save the evidence with "tuvalo bid check".`,
    expired: `The receipt for bid ${bidId} is valid, but the bids of ${name} were deleted at the end of their retention, so it cannot be searched.`,
  }[state];
}

const roundLookup = new Lookup(getElement("round-message"), drawRound, getElement("round-details"));
const auctionLookup = new Lookup(getElement("auction-message"), drawAuction, getElement("auction-details"), { repeatsAfterRefusal: true });
const receiptLookup = new Lookup(getElement("receipt-message"), describeVerdict);

function showAddressedRound() {
  const text = new URLSearchParams(location.search).get("round")?.trim() ?? "";
  getElement("round-input").value = text;
  roundLookup.clearAnswer();
  // The page itself prints round numbers with commas.
  if (/^(\d+|\d{1,3}([\s,]\d{3})+)$/.test(text)) roundLookup.sendQuestion(`live/rounds/${text.replaceAll(/\D/g, "")}`);
  else if (text !== "") setText(roundLookup.message, `"${text.slice(0, 40)}" is not a round number.`);
}

function showAddressed() {
  showAddressedRound();
  const name = new URLSearchParams(location.search).get("auction")?.trim() ?? "";
  getElement("auction-input").value = name;
  auctionLookup.clearAnswer();
  if (name !== "") auctionLookup.sendQuestion(`live/auction?${new URLSearchParams({ name })}`);
}

/** Changes the address without a page load, which would clear the pasted receipt. */
function navigateTo(event, search) {
  event.preventDefault();
  if (search !== location.search) history.pushState(null, "", search);
  showAddressed();
}

for (const [subject, lookup] of Object.entries({ round: roundLookup, auction: auctionLookup })) {
  const [form, input] = [getElement(`${subject}-form`), getElement(`${subject}-input`)];
  form.addEventListener("submit", (event) => navigateTo(event, `?${new URLSearchParams({ [subject]: input.value })}`));
  input.addEventListener("input", () => lookup.clearAnswer());
  getElement(`${subject}s`).addEventListener("click", (event) => {
    const link = event.target.closest("a");
    if (!link || event.ctrlKey || event.metaKey || event.shiftKey || event.altKey) return;
    // The table is not redrawn while one of its links has the focus.
    form.querySelector("button").focus({ preventScroll: true });
    navigateTo(event, link.search);
  });
}
addEventListener("popstate", showAddressed);
addEventListener("pageshow", (event) => event.persisted && showAddressed());

getElement("receipt-form").addEventListener("submit", (event) => {
  event.preventDefault();
  receiptLookup.sendQuestion("live/receipt", { method: "POST", body: getElement("receipt-input").value });
});
getElement("receipt-input").addEventListener("input", () => receiptLookup.clearAnswer());

if (location.search) {
  // The first snapshot makes the figures above the answer taller, so it is drawn before the page scrolls.
  await import("./page.js");
  showAddressed();
}
