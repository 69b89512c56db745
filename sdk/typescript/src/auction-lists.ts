// The gateways' unverified list of auctions. Polling it shows the changes of any number of auctions, and holds no connection.
import type { Auction } from "./auction-records.js";
import { isUnavailableAnswer, type Scope } from "./deadline.js";
import { VerificationError } from "./errors.js";
import { AuctionStatus, type AuctionSummary } from "./generated/tuvalo/v1/auction_pb.js";
import type { CallPlan, Endpoint, NodePool } from "./nodes.js";
import { SharedQueries } from "./query-batches.js";

/** A poll costs up to 256 summaries for each watched auction that is far from the others. */
const POLL_INTERVAL_MS = 1000;
/** How long before its opening an auction is locked. */
const CHANGE_LEAD_MS = 10_000;

type KnownState = Pick<Auction, "number" | "version" | "openingRound">;

/** Returns the auctions after `afterNumber`, and the gateway that has listed them. */
export function fetchAuctionPage(nodes: NodePool, scope: Scope, afterNumber: number, onlyPending: boolean, plan?: Omit<CallPlan, "roles">) {
  return nodes.call(scope, { roles: ["gateways"], ...plan }, async (gateway, signal) => {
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
  readonly #waiters = new Set<KnownState>();
  readonly #polls = new SharedQueries<Map<number, Listing>>();
  #pollCount = 0;

  constructor(private readonly nodes: NodePool) {}

  /** Waits for the next poll. Returns its gateway if that claims a later version than `known`, its lock, or the loss of its key. */
  async pollChange(scope: Scope, known: KnownState): Promise<Endpoint | undefined> {
    const waiter = { ...known };
    this.#waiters.add(waiter);
    const listings = await this.#polls.runQuery(scope, "", (poll) => this.#fetchListings(poll)).finally(() => this.#waiters.delete(waiter));
    const listing = listings.get(known.number);
    return listing && (listing.summary.version > known.version || listing.summary.status === AuctionStatus.LOCKED || listing.summary.keyLost) ? listing.gateway : undefined;
  }

  async #fetchListings(scope: Scope): Promise<Map<number, Listing>> {
    await scope.sleep(POLL_INTERVAL_MS);
    // The gateways take turns, so that one cannot hide a change.
    const gateways = this.nodes.chain.getGateways().map((member) => this.nodes.getEndpoint(member));
    const first = gateways[this.#pollCount++ % gateways.length];
    const listings = new Map<number, Listing>();
    // Gateways without a leader refuse a page that starts with a pending auction, after seconds. So the auctions whose locks are due come first.
    const isDue = ({ openingRound }: KnownState) => this.nodes.chain.genesis.getTriggerTimeMs(openingRound) <= Date.now() + CHANGE_LEAD_MS;
    const waiters = [...this.#waiters].toSorted((a, b) => a.number - b.number);
    const [due, others] = [waiters.filter(isDue), waiters.filter((waiter) => !isDue(waiter))];
    for (const group of [due, others]) {
      for (const { number } of group) {
        if (listings.has(number)) continue;
        try {
          const { gateway, auctions } = await fetchAuctionPage(this.nodes, scope, number - 1, false, { first, endsIfUnavailable: true });
          if (auctions.length === 0) break;
          for (const summary of auctions) listings.set(Number(summary.number), { gateway, summary });
        } catch (error) {
          if (!isUnavailableAnswer(error)) throw error;
          if (group === others) break;
        }
      }
    }
    return listings;
  }
}
