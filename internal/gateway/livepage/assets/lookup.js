// Looks up the round that the page's address names, and checks a pasted receipt.
import { formatCount, formatSentence, getElement, setText } from "./text.js";

const formatInstant = (text) => `${new Date(text).toISOString().replace("T", " ").slice(0, -1)} UTC`;

async function fetchAnswer(path, options = {}) {
  const response = await fetch(path, { ...options, signal: AbortSignal.timeout(5000) }).catch(() => undefined);
  if (!response?.ok) throw new Error(response ? (await response.text()).trim() : "this gateway does not answer");
  return response.json();
}

async function showRound(text) {
  getElement("round-input").value = text;
  // The page itself prints round numbers with commas.
  const path = `live/rounds/${encodeURIComponent(text.replaceAll(/[\s,]/g, ""))}`;
  try {
    const round = await fetchAnswer(path);
    const laterSigners = round.later_signers ? `; later: ${round.later_signers.join(", ")}` : "";
    const fields = {
      key: round.key,
      epoch: String(round.epoch),
      bids: formatCount(round.bid_count) + (round.may_be_incomplete ? " (a recovery of the gateways may have lost some)" : ""),
      due: formatInstant(round.trigger_time),
      opened: formatInstant(round.opened_at),
      anchor: round.anchored ? "Anchored: its bids were fixed before it was due" : "Not anchored: only the gateways vouch for its bids",
      signers: round.signers.join(", ") + laterSigners,
    };
    for (const [name, value] of Object.entries(fields)) setText(getElement(`round-${name}`), value);
    Object.assign(getElement("round-proof"), { href: `${path}/proof.json`, download: `proof-${round.round}.json` });
    getElement("round-details").hidden = false;
  } catch (error) {
    setText(getElement("round-message"), formatSentence(error.message));
  }
}

function describeVerdict({ bid_id: bidId, round, included, anchored }) {
  const name = `round ${formatCount(round)}`;
  if (included === null) return `The receipt is valid. Bid ${bidId} is stored for ${name}, which has not opened yet.`;
  if (!included) return `The receipt is valid, but bid ${bidId} is NOT in ${name}. Save the evidence with "tuvalo bid check".`;
  return `Bid ${bidId} is in ${name}, which is ${anchored ? "anchored" : "not anchored"}.`;
}

getElement("receipt-form").addEventListener("submit", async (event) => {
  event.preventDefault();
  const answer = fetchAnswer("live/receipt", { method: "POST", body: getElement("receipt-input").value });
  setText(getElement("receipt-message"), await answer.then(describeVerdict, (error) => formatSentence(error.message)));
});

const requestedRound = new URLSearchParams(location.search).get("round");
if (requestedRound) await showRound(requestedRound);
