// The entry of a page that submits to mock gateways, without a network file.
import { Scope } from "../../dist/deadline.js";
import { deliveries } from "../../dist/due-rounds.js";
import { NodePool } from "../../dist/nodes.js";
import { Submitter } from "../../dist/submit.js";

export function createPool(url, send) {
  const roster = { version: 0n, gateways: [{ name: "gateway", url }], registries: [], keypers: [], markets: [] };
  return new NodePool({ genesis: { periodMs: 1000, networkId: new Uint8Array(32) }, getGateways: () => roster.gateways, getLatestRoster: () => roster, getRoster: () => roster }, send);
}

/** Resolves to the reason of the refusal, or to the name of another error. */
export function submitBid(nodes, isDue, timeoutMs) {
  const bid = { round: 7, bytes: new Uint8Array(200) };
  deliveries.set(bid, { isDue, sentCopyCount: 0, unconfirmedCopyCount: 0 });
  return new Scope().setTimeout(timeoutMs).run((scope) => new Submitter(nodes).submit(scope, bid)).catch((error) => error.reason ?? error.name);
}
