// Decides whether a round's key may be public already. The local clock may be wrong, so it only
// selects when to ask a node: once at first, and whenever the round looks due.
import { Scope } from "./deadline.js";
import { RefusalError } from "./errors.js";
import type { Genesis } from "./genesis.js";
import type { SealedBid } from "./sealed.js";

/** Bounds the one query by which a client finds out whether its clock is slow. */
const FIRST_QUERY_TIMEOUT_MS = 1000;
/** How long the local clock counts as fast. An outage of the registry looks the same, and ends. */
const FAST_CLOCK_LIFETIME_MS = 10_000;

/** The bids whose round was already due when they were sealed or prepared. Whoever sees one can read it. */
export const exposedBids = new WeakSet<SealedBid>();

/**
 * Throws a `RefusalError` if the round of `bid` was already due when it was sealed or prepared.
 * `submit` makes this check. `bid.bytes` do not record the result, so make it too before passing them on.
 */
export function checkSecrecy(bid: SealedBid): void {
  if (exposedBids.has(bid)) throw new RefusalError("too_late", `round ${bid.round} is already due, so anyone could read the bid; it was not sent`);
}

export class TriggerTracker {
  /** `clockOffsetMs` is the smallest correction with which the local clock agrees with `round`. */
  #latest: { round: number; receivedAtMs: number; clockOffsetMs: number } | undefined;
  #query: Promise<unknown> | undefined;

  constructor(
    private readonly genesis: Genesis,
    private readonly fetchTriggeredRound: (scope: Scope) => Promise<number>,
  ) {}

  recordTrigger(round: number): void {
    const untilNextMs = this.genesis.getTriggerTimeMs(round + 1) - Date.now();
    const slownessMs = round === 0 ? 0 : Math.max(untilNextMs - this.genesis.periodMs, 0);
    this.#latest = { round, receivedAtMs: performance.now(), clockOffsetMs: Math.min(untilNextMs, slownessMs) };
  }

  /** Returns undefined unless the latest report and the local clock agree. */
  decideDue(round: number): boolean | undefined {
    if (!this.#latest) return undefined;
    const untilDueMs = this.genesis.getTriggerTimeMs(round) - Date.now();
    const { round: triggeredRound, receivedAtMs, clockOffsetMs } = this.#latest;
    if (round <= triggeredRound) return untilDueMs <= 0 ? true : undefined;
    const isStale = performance.now() - receivedAtMs > FAST_CLOCK_LIFETIME_MS;
    return untilDueMs > (isStale ? Math.max(clockOffsetMs, 0) : clockOffsetMs) ? false : undefined;
  }

  /** Asks a node, or shares another call's query. If the nodes refuse to say, the local clock decides. */
  async queryDue(scope: Scope, round: number): Promise<boolean> {
    const before = this.#latest;
    if (this.#query) await scope.sleep(FIRST_QUERY_TIMEOUT_MS, this.#query);
    if (this.#latest?.receivedAtMs && this.#latest !== before) return round <= this.#latest.round;
    const isLocallyDue = this.genesis.getTriggerTimeMs(round) <= Date.now();
    const query = async (queryScope: Scope) => {
      const triggeredRound = await this.fetchTriggeredRound(queryScope);
      this.recordTrigger(triggeredRound);
      return round <= triggeredRound;
    };
    const result = isLocallyDue ? query(scope) : new Scope(scope.signal).setTimeout(FIRST_QUERY_TIMEOUT_MS).run(query);
    this.#query = result;
    return result.catch(() => {
      scope.signal.throwIfAborted();
      // Otherwise every later bid would wait for the timeout too.
      if (!isLocallyDue) this.#latest ??= { round: 0, receivedAtMs: 0, clockOffsetMs: 0 };
      return isLocallyDue;
    });
  }
}
