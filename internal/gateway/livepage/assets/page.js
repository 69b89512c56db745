// Polls the gateway and draws its snapshot. Data reaches the document only as text or as numeric styles.
import { fetchJson } from "./request.js";
import { formatCount, formatSentence, getElement, setText } from "./text.js";

const POLL_INTERVAL_MS = 500;
const REQUEST_TIMEOUT_MS = 3000;
const LISTED_ROUND_COUNT = 7;
const HEALTH_LABELS = {
  live: "Live",
  starting: "Starting",
  stopped: "Releases stopped",
  not_opening: "Rounds not opening",
  refusing: "Not accepting bids",
  limited: "Intake limited",
  unanchored: "Rounds not anchored",
  no_spare: "No spare keyper",
  degraded: "Degraded",
  unreachable: "Unreachable",
};
/** The tiles of a committee up to this size have room for names. */
const MAX_LABELLED_TILES = 16;
const DKG_PHASES = { dealing: "collecting dealings", complaints: "checking shares", endorsing: "collecting endorsements" };

const formatTime = (date) => date.toISOString().slice(11, 19);
const formatLatency = (ms) => (ms >= 1000 ? `${(ms / 1000).toFixed(1)}\u00a0s` : `${ms.toFixed(ms < 100 ? 1 : 0)}\u00a0ms`);
const describeLatency = (round) => formatLatency(round.latency_ms) + (round.late ? " late" : "");
const getTriggerTime = (state, round) => new Date(Date.parse(state.genesis_time) + (round - 1) * state.period_ms);

function formatDuration(ms) {
  const seconds = Math.max(Math.ceil(ms / 1000), 0);
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

function setFigure(id, value, detail, isWarning = false) {
  setText(getElement(id), value);
  getElement(id).classList.toggle("warning", isWarning);
  setText(getElement(`${id}-detail`), detail);
}

/** Draws one child per item. It reuses the elements, so an open tooltip stays. */
function drawChildren(parent, tagName, items, drawItem) {
  while (parent.children.length > items.length) parent.lastElementChild.remove();
  while (parent.children.length < items.length) parent.append(document.createElement(tagName));
  items.forEach((item, index) => drawItem(parent.children[index], item, index));
}

function drawLatency({ rounds = [], window_rounds: windowRounds }) {
  const latencies = rounds.flatMap((round) => round.latency_ms ?? []).toSorted((a, b) => a - b);
  const maximum = latencies.at(-1) ?? 0;
  const lateCount = rounds.filter((round) => round.late).length;
  const detail = `median; maximum ${formatLatency(maximum)}${lateCount > 0 ? `; ${lateCount} late` : ""}`;
  if (latencies.length === 0) setFigure("latency", "–", "no recent release");
  else setFigure("latency", formatLatency(latencies[latencies.length >> 1]), detail, lateCount > 0);

  const magnitude = 10 ** Math.floor(Math.log10(Math.max(maximum, 2)));
  const axisMaximum = magnitude * [2, 4, 6, 8, 10].find((step) => step * magnitude >= maximum);
  [axisMaximum, axisMaximum / 2].forEach((ms, index) => setText(getElement("latency-axis").children[index], ms >= 1000 ? `${ms / 1000} s` : `${ms} ms`));

  const slots = [...Array.from({ length: windowRounds - rounds.length }), ...rounds];
  drawChildren(getElement("latency-bars"), "div", slots, (bar, round, index) => {
    // The newest round is usually just being released.
    const isUnreleased = round?.latency_ms === null && index < slots.length - 1;
    bar.classList.toggle("unreleased", isUnreleased);
    bar.classList.toggle("late", Boolean(round?.late));
    bar.style.height = `${isUnreleased ? 100 : (100 * (round?.latency_ms ?? 0)) / axisMaximum}%`;
    bar.title = round ? `Round ${formatCount(round.round)}: ${round.latency_ms === null ? "not released" : describeLatency(round)}` : "";
  });
  setText(getElement("first-charted"), `last ${windowRounds} rounds`);
  setText(getElement("last-charted"), rounds.length > 0 ? `round ${formatCount(rounds.at(-1).round)}` : "");
}

function drawRounds(state) {
  const { rounds = [], released_round: released } = state;
  const waitingCount = rounds.length > 0 ? state.triggered_round - Math.max(released, rounds[0].round - 1) : 0;
  if (released === 0) setFigure("latest-round", "–", "no round has opened yet");
  else if (waitingCount > 1) setFigure("latest-round", formatCount(released), `${formatCount(state.triggered_round - released)} due rounds are waiting`, true);
  else setFigure("latest-round", formatCount(released), `one every ${state.period_ms / 1000} s`);
}

/** A link must not change between the viewer's choice and its activation. A touch screen keeps :hover after a tap. */
const isSelecting = (table) => table.matches(":focus-within") || (table.matches(":hover") && matchMedia("(hover: hover)").matches);

function describeAuctionStatus({ status, halted, closed }) {
  if (status === "scheduled") return closed ? "closed" : status;
  return status === "locked" && (halted || closed) ? `${halted ? "halted" : "closed"} and locked` : status;
}

/** Returns the cells after the name. `auction` is undefined if the row is kept for the viewer, but newer auctions have replaced it. */
function listAuctionCells(auction) {
  if (!auction) return ["no longer listed", "", ""];
  const formatDate = (text) => new Date(text).toISOString().slice(0, 19).replace("T", " ");
  const opening = formatDate(auction.opening_time);
  return [describeAuctionStatus(auction), formatDate(auction.closing_times.at(-1)), { cancelled: "never", halted: `by ${opening}` }[auction.status] ?? opening];
}

function drawAuctions({ auctions = [] }) {
  const isAddressed = new URLSearchParams(location.search).has("auction");
  for (const section of document.querySelectorAll(".auctions")) section.hidden = auctions.length === 0 && !isAddressed;
  const table = getElement("auctions");
  // A selection keeps each link in its row, and the other cells stay current.
  const isPaused = isSelecting(table);
  const names = isPaused ? Array.from(table.querySelectorAll("a"), (link) => link.textContent) : auctions.map(({ name }) => name);
  const hasHiddenRows = auctions.some(({ name }) => !names.includes(name));
  setText(getElement("auctions-detail"), hasHiddenRows ? "newer ones wait while you select one" : "the newest of this market");
  drawChildren(table, "tr", names, (row, name) => {
    const auction = auctions.find((listed) => listed.name === name);
    row.classList.toggle("warning", Boolean(auction?.halted) && auction.status !== "opened");
    drawChildren(row, "td", [name, ...listAuctionCells(auction)], (cell, text, index) => {
      if (index > 0) setText(cell, text);
      else drawChildren(cell, "a", [text], (link) => setText(Object.assign(link, { href: `?${new URLSearchParams({ auction: name })}` }), text));
    });
  });
}

function drawRoundTable(state) {
  const { rounds = [] } = state;
  const table = getElement("rounds");
  const isPaused = isSelecting(table);
  setText(getElement("rounds-detail"), isPaused ? "paused while you select one" : "as their keys are released");
  if (isPaused) return;
  drawChildren(table, "tr", rounds.slice(-LISTED_ROUND_COUNT).toReversed(), (row, round) => {
    const cells = [
      formatCount(round.round),
      formatTime(getTriggerTime(state, round.round)),
      round.key ? `${round.key.slice(0, 12)}…` : "",
      String(round.keyper_count),
      round.latency_ms === null ? "waiting" : describeLatency(round),
    ];
    row.classList.toggle("warning", round.late);
    drawChildren(row, "td", cells, (cell, text, index) => {
      if (index > 0) setText(cell, text);
      else drawChildren(cell, "a", [text], (link) => setText(Object.assign(link, { href: `?round=${round.round}` }), text));
    });
  });
}

const describeSpare = (count) => (count < 0 ? `${-count} short` : `${count} spare`);

function drawGroups({ committee, registry, gateways, anchors }) {
  for (const [id, group] of Object.entries({ spare: committee, "spare-registry": registry, "spare-gateways": gateways })) {
    const spareCount = group.up_count - group.needed_count;
    const names = group !== committee && group.down_names ? `; down: ${group.down_names.join(", ")}` : "";
    const signers = group === registry && anchors ? `; ${describeSpare((anchors.signer_count ?? 0) - anchors.threshold)} for anchors` : "";
    const detail = `${group.up_count} of ${group.count} up, ${group.needed_count} needed${signers}${names}`;
    setFigure(id, spareCount < 0 ? `${-spareCount} short` : String(spareCount), detail, spareCount <= 0);
  }
}

function drawAnchors({ anchors = {}, cutoff_margin_ms: marginMs, needed_margin_ms: neededMs }) {
  const { round_count: roundCount = 0, anchored_count: anchoredCount = 0 } = anchors;
  const share = `${Math.floor((100 * anchoredCount) / roundCount)}%`;
  if (marginMs === 0) setFigure("anchored", "Off", "anchors need a cutoff margin");
  else if (roundCount === 0) setFigure("anchored", "–", "no recent round");
  else setFigure("anchored", share, `${anchoredCount} of the last ${roundCount}`, anchoredCount < roundCount);

  const isMeasured = marginMs > 0 && neededMs > 0;
  const detail = isMeasured ? `this gateway recently needed up to ${formatCount(neededMs)}\u00a0ms` : "from a round's cutoff to its due time";
  setFigure("margin", `${formatCount(marginMs)}\u00a0ms`, detail, isMeasured && neededMs > marginMs && anchoredCount < roundCount);
}

function drawMarkets({ markets = [] }) {
  getElement("markets").hidden = markets.length === 0;
  drawChildren(getElement("markets"), "a", markets, (link, market) => {
    setText(link, market.name + (market.retiring ? " (retiring)" : ""));
    // A roster's URLs are http or https.
    Object.assign(link, { href: market.current ? "." : `${market.url}/`, ariaCurrent: String(market.current) });
  });
}

function drawKeypers({ keypers, rounds = [], committee, health }) {
  const isSilent = (keyper) => committee.down_names?.includes(keyper.name) || (rounds.length > 1 && !keyper.active);
  const isLabelled = keypers.length <= MAX_LABELLED_TILES;
  getElement("keypers").classList.toggle("labelled", isLabelled);
  drawChildren(getElement("keypers"), "li", keypers, (tile, keyper, index) => {
    setText(tile, isLabelled ? keyper.name : String(index));
    tile.className = isSilent(keyper) ? "silent" : "";
    tile.style.setProperty("--participation", `${(100 * keyper.round_count) / Math.max(rounds.length, 1)}%`);
    tile.title = `${keyper.name}: took part in ${keyper.round_count} of the last ${rounds.length} rounds`;
  });
  setText(getElement("keypers-detail"), rounds.length > 1 ? `each bar shows participation in the last ${rounds.length} rounds` : "");

  const silentNames = keypers.filter(isSilent).map((keyper) => keyper.name);
  const allActive = health.state === "stopped" || rounds.length < 2 ? "Every keyper is connected." : "Every keyper is taking part.";
  setText(getElement("silent-keypers"), silentNames.length > 0 ? `Silent: ${silentNames.join(", ")}` : allActive);
}

function drawSchedule({ epochs = [], triggered_round: triggered, last_scheduled_round: scheduled, period_ms: periodMs, health }) {
  const formatTimeUntil = (round) => formatDuration((round - triggered) * periodMs);
  if (health.state === "stopped") setFigure("key-change", "–", "unknown while releases have stopped");
  else if (epochs.length === 0) setFigure("key-change", "–", "no epoch is scheduled", true);
  else if (epochs.length === 1) setFigure("key-change", "–", `epoch ${epochs[0].epoch} has no successor yet`);
  else setFigure("key-change", `in ${formatTimeUntil(epochs[0].last_round + 1)}`, `from epoch ${epochs[0].epoch} to ${epochs[1].epoch}`);

  const horizon = scheduled > triggered ? `bids can be sealed ${formatTimeUntil(scheduled)} ahead` : "no future round is scheduled";
  setText(getElement("schedule-detail"), health.state === "stopped" ? "" : horizon);
  drawChildren(getElement("epochs"), "li", epochs.slice(0, 3), (segment, span, index) => {
    setText(segment, `Epoch ${span.epoch}\nto round ${formatCount(span.last_round)}`);
    segment.style.flexGrow = Math.max(span.last_round - (epochs[index - 1]?.last_round ?? triggered), 1);
  });
}

function drawKeyGeneration({ dkg, epochs = [], dkg_keyper_count: keyperCount }) {
  const isScheduled = epochs.some((span) => span.epoch >= dkg?.epoch);
  const phase = DKG_PHASES[dkg?.phase] ?? (isScheduled ? "complete" : "not scheduled");
  setText(getElement("dkg-detail"), dkg?.epoch ? `epoch ${dkg.epoch}: ${phase}` : "not started");
  for (const [id, count = 0] of [["dealings", dkg?.dealing_count], ["endorsements", dkg?.endorsement_count]]) {
    getElement(id).value = count / keyperCount;
    setText(getElement(`${id}-count`), `${count} of ${keyperCount}`);
  }
  setText(getElement("complaints"), dkg?.complaint_count ? `Complaints: ${dkg.complaint_count}` : "No complaints.");
}

function setHealth(health, notice) {
  document.body.dataset.health = health;
  setText(getElement("health"), HEALTH_LABELS[health]);
  setText(getElement("notice"), notice);
  getElement("notice").hidden = notice === "";
}

function drawState(state) {
  const market = state.markets?.find(({ current }) => current);
  setText(getElement("source"), `${state.gateway}${market ? ` · market ${market.name}` : ""} · network ${state.network_id.slice(0, 12)}`);
  drawMarkets(state);
  setHealth(state.health.state, (state.health.messages ?? []).map(formatSentence).join("\n"));
  // A gateway that has not connected yet would show every other node as down.
  if (state.health.state === "starting") return;
  for (const draw of [drawRounds, drawRoundTable, drawAuctions, drawLatency, drawGroups, drawAnchors, drawKeypers, drawSchedule, drawKeyGeneration]) {
    draw(state);
  }
}

let lastUpdate;

async function fetchState() {
  try {
    const { response, body } = await fetchJson("live/state.json", REQUEST_TIMEOUT_MS);
    return response.ok ? body : undefined;
  } catch {
    return undefined;
  }
}

async function pollGateway() {
  const state = await fetchState();
  // An animation frame does not fire in a hidden tab, so such a tab sends no request.
  setTimeout(() => requestAnimationFrame(pollGateway), POLL_INTERVAL_MS);
  if (state) {
    lastUpdate = new Date();
    drawState(state);
    document.dispatchEvent(new CustomEvent("snapshot", { detail: state }));
  } else {
    const age = lastUpdate ? ` The figures below are from ${formatTime(lastUpdate)} UTC.` : "";
    setHealth("unreachable", `This gateway does not answer; the network may still be running.${age} Retrying.`);
  }
}

await pollGateway();
