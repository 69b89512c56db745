// Fetches and verifies auctions, and remembers what never changes about each.
import { Code } from "@connectrpc/connect";
import { AuctionListPoller, fetchAuctionPage } from "./auction-lists.js";
import { type Auction, verifyHistory } from "./auction-records.js";
import { checkAuctionKey } from "./bid.js";
import type { Chain } from "./chain.js";
import { isUnavailableAnswer, Scope } from "./deadline.js";
import { RefusalError, VerificationError } from "./errors.js";
import { ATTEMPT_TIMEOUT_MS, type CallPlan, hasCode, type NodePool } from "./nodes.js";
import { PollScheduler } from "./polls.js";
import { KeyedQueryBatcher, SharedQueries } from "./query-batches.js";

const MAX_CACHED_AUCTIONS = 1024;
/** How long a query may wait for a silent one about the same auction. */
const MAX_BATCH_DELAY_MS = 2000;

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

  /** By name or number. No call gets an answer that is older than itself, which could deny a new auction or a postponement. */
  readonly #batcher = new KeyedQueryBatcher<Auction>(MAX_BATCH_DELAY_MS);
  /** Bounds the concurrent queries about different auctions. They have round 0, which counts as answered. */
  readonly #queries = new PollScheduler(() => 0);
  /** The same for the queries that a gateway has answered with "unavailable". */
  readonly #retries = new PollScheduler(() => 0);
  readonly #waits = new SharedQueries<Auction>();
  readonly #listPoller: AuctionListPoller;
  #hasLongPoll = false;
  readonly #keyQueries = new SharedQueries<Uint8Array>();
  readonly #keyPolls = new PollScheduler(() => this.nodes.chain.genesis.getDueRound(Date.now()));

  /** That of the last answer. */
  cutoffMarginMs = 0;

  constructor(private readonly nodes: NodePool) {
    this.#listPoller = new AuctionListPoller(nodes);
  }

  /** Returns a state with every change that was acknowledged before the call. The caller must not modify it. */
  fetchState(scope: Scope, name: string): Promise<Auction> {
    return this.#batcher.runQuery(scope, name, (query) => this.#queryState(query, name));
  }

  /**
   * Waits until the auction has a later version than `known`, or has ended. The caller must not modify the result.
   * A long poll holds up to two connections to each gateway, so only one auction has one, and the others share polls of the list.
   */
  waitChange(caller: Scope, { name, number, version, openingRound }: Auction): Promise<Auction> {
    return this.#waits.runQuery(caller, `${number} ${version}`, async (scope) => {
      // A wait has no due time, so further gateways join it only slowly.
      const runLongPoll = () => this.#requestState(scope, name, version, { hedgesSingly: true, extraHedgeDelayMs: 2000 });
      while (this.#hasLongPoll) {
        const first = await this.#listPoller.pollChange(scope, { number, version, openingRound });
        const state = first && (await this.#queryState(scope, name, { first }));
        if (state && (state.version > version || !isPending(state))) return state;
        // The gateways refuse this poll at once, unless the lock is due.
        if (state?.keyLost) return runLongPoll();
      }
      this.#hasLongPoll = true;
      return runLongPoll().finally(() => (this.#hasLongPoll = false));
    });
  }

  /** Waits for the verified key of a locked auction. */
  waitKey(caller: Scope, locked: Auction): Promise<Uint8Array> {
    const [request, dueAtMs] = [{ lockNumber: BigInt(locked.lockNumber ?? 0), onlyRelease: true }, this.nodes.chain.genesis.getTriggerTimeMs(locked.openingRound)];
    const fetchKey = (poll: Scope, extraHedgeDelayMs: number) => this.nodes.call(poll, { roles: ["gateways"], dueAtMs, extraHedgeDelayMs }, async (gateway, signal) => {
      const key = (await gateway.auctionProofs.getAuctionProof(request, { signal })).proof?.release?.key ?? new Uint8Array();
      checkAuctionKey(locked, key);
      return key;
    });
    return this.#keyQueries.runQuery(caller, locked.name, (scope) => this.#keyPolls.run(scope, locked.openingRound, fetchKey)).catch(rethrowKeyLoss);
  }

  /** Gateways without a leader refuse only pending auctions. Such queries take turns, apart from new ones, so that they block no other. */
  async #queryState(scope: Scope, name: string, plan?: Pick<CallPlan, "first">): Promise<Auction> {
    try {
      return await this.#queries.run(scope, 0, (query, extraHedgeDelayMs) => this.#requestState(query, name, 0, { ...plan, extraHedgeDelayMs, endsIfUnavailable: true }));
    } catch (error) {
      if (!isUnavailableAnswer(error)) throw error;
    }
    for (;;) {
      const state = await this.#retries.run(scope, 0, (query, extraHedgeDelayMs) => new Scope(query.signal).setTimeout(ATTEMPT_TIMEOUT_MS).run((turn) => {
        query.reportFailuresOf(turn);
        return this.#requestState(turn, name, 0, { extraHedgeDelayMs }).catch((error: unknown) => {
          if (query.signal.aborted || !turn.signal.aborted) throw error;
        });
      }));
      if (state) return state;
    }
  }

  /** Waits until the auction's version is above `knownVersion`, or the auction has ended. It never returns an older state than before. */
  async #requestState(scope: Scope, name: string, knownVersion: number, plan: Omit<CallPlan, "roles">): Promise<Auction> {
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
      return { ...state, ...(summary?.keyLost && { keyLost: true }), undecided, incompleteClosingRounds: summary?.incompleteClosingRounds.map(Number) ?? [] };
    }).catch(rethrowKeyLoss).catch((error: unknown) => {
      throw hasCode(error, Code.NotFound) ? new RefusalError("unknown_auction", error.rawMessage) : error;
    });
  }

  /** Returns some verified state of the auction `name`. The caller must not modify it. */
  async getByName(scope: Scope, name: string): Promise<Auction> {
    return this.#states.get(name) ?? this.fetchState(scope, name);
  }

  #findByNumber(number: number): Auction | undefined {
    for (const auction of this.#states.values()) if (auction.number === number) return auction;
    return undefined;
  }

  async #getByNumber(scope: Scope, number: number): Promise<Auction> {
    return this.#findByNumber(number) ?? this.#batcher.runQuery(scope, number, async (query) => this.#findByNumber(number) ?? this.#fetchByNumber(query, number));
  }

  async #fetchByNumber(scope: Scope, number: number): Promise<Auction> {
    const [listed] = number > 0 ? await this.#queries.run(scope, 0, (query) => this.listPage(query, number - 1, false)) : [];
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
  async listPage(scope: Scope, afterNumber: number, onlyPending: boolean): Promise<{ name: string; number: number }[]> {
    const { auctions } = await fetchAuctionPage(this.nodes, scope, afterNumber, onlyPending);
    return auctions.map(({ name, number }) => ({ name, number: Number(number) }));
  }
}

/** A wait for an auction's next state or for its key has no other precondition. */
function rethrowKeyLoss(error: unknown): never {
  throw hasCode(error, Code.FailedPrecondition) ? new RefusalError("auction_key_lost", error.rawMessage) : error;
}
