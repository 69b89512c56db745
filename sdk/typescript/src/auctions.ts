// Fetches and verifies auctions, and remembers what never changes about each.
import { Code } from "@connectrpc/connect";
import { type Auction, verifyHistory } from "./auction-records.js";
import type { Chain } from "./chain.js";
import type { Scope } from "./deadline.js";
import { RefusalError, VerificationError } from "./errors.js";
import { hasCode, type NodePool } from "./nodes.js";

const MAX_CACHED_AUCTIONS = 1024;

export function isPending({ status }: Auction): boolean {
  return status === "scheduled" || status === "halted";
}

/** Returns a number that grows with each change and with the lock. */
function countSteps(auction: Auction | undefined): number {
  return (auction?.version ?? 0) + (auction?.status === "locked" ? 1 : 0);
}

export class AuctionCache {
  /** The latest verified state of each auction, by name. Callers get copies. */
  readonly #states = new Map<string, Auction>();

  /** That of the last answer. */
  cutoffMarginMs = 0;

  constructor(private readonly nodes: NodePool) {}

  /** Waits until the auction's version is above `knownVersion`, or the auction has ended. It never returns an older state than before. */
  async fetchState(scope: Scope, name: string, knownVersion = 0): Promise<Auction> {
    // A wait has no due time, so further gateways join it only slowly.
    const plan = knownVersion > 0 ? { hedgesSingly: true, extraHedgeDelayMs: 2000 } : {};
    return this.nodes.call(scope, { roles: ["gateways"], ...plan }, async (gateway, signal) => {
      const minimumCount = countSteps(this.#states.get(name));
      const { excerpts, auction: summary, undecided, cutoffMarginMs } = await gateway.auctions.getAuction({ name, knownVersion: BigInt(knownVersion) }, { signal });
      const state = await this.nodes.verifyAnswer(gateway, signal, () => verifyHistory(this.nodes.chain, name, excerpts));
      if (countSteps(state) < minimumCount || (isPending(state) && state.version <= knownVersion)) {
        throw new VerificationError(`the gateway has an outdated state of auction "${name}"`);
      }
      if (countSteps(state) > countSteps(this.#states.get(name))) this.#states.set(name, structuredClone(state));
      if (this.#states.size > MAX_CACHED_AUCTIONS) this.#states.delete(this.#states.keys().next().value ?? "");
      this.cutoffMarginMs = cutoffMarginMs;
      return { ...state, undecided, incompleteClosingRounds: summary?.incompleteClosingRounds.map(Number) ?? [] };
    }).catch((error: unknown) => {
      throw hasCode(error, Code.NotFound) ? new RefusalError("unknown_auction", error.rawMessage) : error;
    });
  }

  /** Returns some verified state of the auction `name`. The caller must not modify it. */
  async getByName(scope: Scope, name: string): Promise<Auction> {
    return this.#states.get(name) ?? this.fetchState(scope, name);
  }

  async #getByNumber(scope: Scope, number: number): Promise<Auction> {
    for (const auction of this.#states.values()) if (auction.number === number) return auction;
    const [listed] = number > 0 ? await this.listPage(scope, number - 1, false) : [];
    const auction = listed?.number === number ? await this.getByName(scope, listed.name) : undefined;
    if (auction?.number !== number) throw new RefusalError("unknown_auction", `the market has no auction with number ${number}`);
    return auction;
  }

  /** Returns the chain against which the bids of an auction verify, given its name or number. Without one, it is that of the rounds. */
  async selectChain(scope: Scope, auction: string | number | undefined): Promise<Chain> {
    if (auction === undefined) return this.nodes.chain;
    return this.nodes.chain.selectAuction(await (typeof auction === "number" ? this.#getByNumber(scope, auction) : this.getByName(scope, auction)));
  }

  /** Returns one gateway's unverified list of the auctions after `afterNumber`. */
  listPage(scope: Scope, afterNumber: number, onlyPending: boolean): Promise<{ name: string; number: number }[]> {
    return this.nodes.call(scope, { roles: ["gateways"] }, async (gateway, signal) => {
      const { auctions } = await gateway.auctions.listAuctions({ afterNumber: BigInt(afterNumber), onlyPending }, { signal });
      const page = auctions.map(({ name, number }) => ({ name, number: Number(number) }));
      if (page.some(({ number }, index) => number <= (page[index - 1]?.number ?? afterNumber))) throw new VerificationError("the list of auctions is not ascending");
      return page;
    });
  }
}
