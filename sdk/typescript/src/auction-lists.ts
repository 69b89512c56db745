// The gateways' unverified list of auctions. Polling it shows the changes of any number of auctions, and holds no connection.
import type { Scope } from "./deadline.js";
import { VerificationError } from "./errors.js";
import { AuctionStatus, type AuctionSummary } from "./generated/tuvalo/v1/auction_pb.js";
import type { Endpoint, NodePool } from "./nodes.js";
import { SharedQueries } from "./query-batches.js";

/** A poll costs up to 256 summaries for each watched auction that is far from the others. */
const POLL_INTERVAL_MS = 1000;

/** Returns the auctions after `afterNumber`, and the gateway that has listed them. */
export function fetchAuctionPage(nodes: NodePool, scope: Scope, afterNumber: number, onlyPending: boolean, first?: Endpoint) {
  return nodes.call(scope, { roles: ["gateways"], first }, async (gateway, signal) => {
    const { auctions } = await gateway.auctions.listAuctions({ afterNumber: BigInt(afterNumber), onlyPending }, { signal });
    if (auctions.some(({ number }, index) => number <= (auctions[index - 1]?.number ?? afterNumber))) throw new VerificationError("the list of auctions is not ascending");
    return { gateway, auctions };
  });
}

interface Listing {
  gateway: Endpoint;
  summary: AuctionSummary;
}

export class AuctionListPoller {
  readonly #waiters = new Set<{ number: number }>();
  readonly #polls = new SharedQueries<Map<number, Listing>>();
  #pollCount = 0;

  constructor(private readonly nodes: NodePool) {}

  /** Waits for the next poll. Returns its gateway if that claims a later version of auction `number`, or its lock. */
  async pollChange(scope: Scope, number: number, knownVersion: number): Promise<Endpoint | undefined> {
    const waiter = { number };
    this.#waiters.add(waiter);
    const listings = await this.#polls.runQuery(scope, "", (poll) => this.#fetchListings(poll)).finally(() => this.#waiters.delete(waiter));
    const listing = listings.get(number);
    return listing && (listing.summary.version > knownVersion || listing.summary.status === AuctionStatus.LOCKED) ? listing.gateway : undefined;
  }

  async #fetchListings(scope: Scope): Promise<Map<number, Listing>> {
    await scope.sleep(POLL_INTERVAL_MS);
    // The gateways take turns, so that one cannot hide a change.
    const gateways = this.nodes.chain.getGateways().map((member) => this.nodes.getEndpoint(member));
    const first = gateways[this.#pollCount++ % gateways.length];
    const listings = new Map<number, Listing>();
    for (const number of [...this.#waiters].map((waiter) => waiter.number).toSorted((a, b) => a - b)) {
      if (listings.has(number)) continue;
      const { gateway, auctions } = await fetchAuctionPage(this.nodes, scope, number - 1, false, first);
      if (auctions.length === 0) break;
      for (const summary of auctions) listings.set(Number(summary.number), { gateway, summary });
    }
    return listings;
  }
}
