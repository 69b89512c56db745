// Decides whether a round's key may be public already. The local clock may be wrong, so it only
// selects when to ask a node: once at first, and whenever the round looks due.
import { getBackoffMs, Scope } from "./deadline.js";
import { RefusalError } from "./errors.js";
import type { Genesis } from "./genesis.js";
import { SharedQueries } from "./query-batches.js";
import type { TimedStatus } from "./schedule.js";
import type { SealedBid } from "./sealed.js";

/** Bounds the one query by which a client finds out whether its clock is slow. */
const FIRST_QUERY_TIMEOUT_MS = 1000;
/** How long the local clock counts as fast. */
const FAST_CLOCK_LIFETIME_MS = 10_000;
/**
 * This, plus one period, is how old the trigger of a ready node can be. A local clock that is ahead by less
 * may be correct, so it counts as fast only for the call that has asked the nodes.
 */
const MAX_TRIGGER_DELAY_MS = 3000;
/** How long such a smaller lead counts for a bid that has passed a query. The node may have understated its trigger's age instead. */
const SMALL_LEAD_LIFETIME_MS = 2000;
/** How far, beyond the query's duration, a correct clock may be ahead of a node's estimate. */
const CLOCK_TOLERANCE_MS = 200;
/** Keeps the drift of an unsynchronized clock far below CLOCK_TOLERANCE_MS. */
const OBSERVATION_LIFETIME_MS = 600_000;

interface Delivery {
  /** Reports whether the bid's round is due, or will be within `leadMs`. The default is the send margin of the bid's client. */
  isDue: (leadMs?: number) => boolean;
  /** The calls that are pending, or have ended with a receipt or an unknown outcome. A parsed bid starts with 1. */
  possibleStoreCount: number;
  /** The copies that have left the client, and that a gateway may have acted on. */
  sentCopyCount: number;
  /** The copies that a gateway may have acted on, but that may never have left: an earlier process's, or those of an unanswered request. */
  unconfirmedCopyCount: number;
}

/** The state of each bid that a client has sealed or submitted. */
export const deliveries = new WeakMap<SealedBid, Delivery>();

/** Reports whether `bid` has a delivery state, and no copy of it is known to have left. */
export function isUnsent(bid: SealedBid): boolean {
  return deliveries.get(bid)?.sentCopyCount === 0;
}

/** The client's own refusal of a bid whose round is due. */
export class ExposureError extends RefusalError {}

export function createExposureError(bid: SealedBid, messageSuffix = ""): RefusalError {
  return new ExposureError("too_late", `round ${bid.round} is already due or within the send margin, so anyone could read the bid; it was not sent${messageSuffix}`);
}

/** Reports whether sending `bid` would disclose its payload, now or within `leadMs`. */
export function isExposed(bid: SealedBid, leadMs?: number): boolean {
  return isUnsent(bid) && deliveries.get(bid)?.isDue(leadMs) === true;
}

/**
 * Throws a `RefusalError` if the round of `bid` is due within the send margin, and the bid has not been sent before. `submit` makes this check.
 * Make it too just before passing on `bid.bytes` to a program that may not check. It knows no due round for a result of `parseBid`.
 */
export function checkSecrecy(bid: SealedBid): void {
  if (isExposed(bid)) throw createExposureError(bid);
}

interface TriggerObservation {
  /** The highest due round. It is ahead of the trigger of a node that has stopped receiving triggers. */
  round: number;
  receivedAtMs: number;
  /** The correction with which the local clock agrees with the node's report. */
  clockOffsetMs: number;
  /** Set if the node did not give its trigger's age, so that `clockOffsetMs` can be wrong by one period. */
  isOffsetApproximate?: boolean;
}

export class TriggerTracker {
  #latest: TriggerObservation | undefined;
  /** The highest round whose key this client has verified. No unsigned report overrules it. */
  #releasedRound = 0;
  readonly #queries = new SharedQueries<number>();
  /** The local clock minus the monotonic one, at the latest report. It changes if the local clock steps. */
  #clockOriginMs = 0;

  constructor(
    private readonly genesis: Genesis,
    private readonly fetchStatus: (scope: Scope) => Promise<TimedStatus>,
  ) {}

  recordRelease(round: number): void {
    this.#releasedRound = Math.max(this.#releasedRound, round);
  }

  /**
   * Repeats `query` while its answer is stale and far behind the local clock. Either that trigger was late or the clock
   * is fast, and only a current trigger can show which. No bid is admitted without triggers anyway.
   * With `selectsRound`, any lead of the local clock counts, because it would move a bid's round.
   */
  async waitConclusiveStatus(scope: Scope, query = this.fetchStatus, selectsRound = false): Promise<TimedStatus> {
    for (let failureCount = 0; ; failureCount++) {
      const startedAtMs = performance.now();
      const answer = await query(scope);
      const [{ triggeredRound, triggerAgeMs, problems }, { periodMs }] = [answer.status, this.genesis];
      const ageMs = Number(triggerAgeMs ?? periodMs);
      const isStale = triggerAgeMs === undefined ? problems.length > 0 : ageMs > periodMs + CLOCK_TOLERANCE_MS;
      const maxLeadMs = selectsRound && triggerAgeMs !== undefined ? CLOCK_TOLERANCE_MS + performance.now() - startedAtMs : MAX_TRIGGER_DELAY_MS + periodMs;
      if (!isStale || Date.now() - this.genesis.getTriggerTimeMs(Number(triggeredRound)) - ageMs < maxLeadMs) return answer;
      scope.recordFailure("the nodes", new Error("they receive no triggers, and their last one is behind the local clock"));
      await scope.sleep(getBackoffMs(failureCount));
    }
  }

  /** Returns the highest due round. */
  recordStatus({ status: { triggeredRound, triggerAgeMs, problems }, latencyMs }: TimedStatus): number {
    const [round, receivedAtMs] = [Number(triggeredRound), performance.now()];
    this.#clockOriginMs = Date.now() - receivedAtMs;
    if (triggerAgeMs !== undefined && round > 0) {
      const networkTimeMs = this.genesis.getTriggerTimeMs(round) + Number(triggerAgeMs);
      const offsetMs = networkTimeMs - Date.now();
      // A stale node cannot show that the local clock is fast, because its last trigger may have been late too.
      const isStale = Number(triggerAgeMs) > this.genesis.periodMs + CLOCK_TOLERANCE_MS;
      const isClockCorrect = offsetMs < 0 && (isStale || -offsetMs < CLOCK_TOLERANCE_MS + latencyMs);
      const dueRound = this.genesis.getDueRound(isStale ? Math.max(networkTimeMs, Date.now()) : networkTimeMs);
      // The node may have answered as soon as the query left.
      const answerDelayMs = Math.abs(offsetMs) > CLOCK_TOLERANCE_MS ? latencyMs : 0;
      this.#latest = { round: dueRound, receivedAtMs, clockOffsetMs: isClockCorrect ? 0 : offsetMs + answerDelayMs };
    } else if (problems.length > 0 && round < this.genesis.getDueRound(Date.now())) {
      // The node may be stale, and its version does not say.
      this.#latest = { round: this.genesis.getDueRound(Date.now()), receivedAtMs, clockOffsetMs: 0 };
    } else {
      const untilNextMs = this.genesis.getTriggerTimeMs(round + 1) - Date.now();
      const slownessMs = round === 0 ? 0 : Math.max(untilNextMs - this.genesis.periodMs, 0);
      this.#latest = { round, receivedAtMs, clockOffsetMs: Math.min(untilNextMs, slownessMs), isOffsetApproximate: untilNextMs <= 0 || slownessMs > 0 };
    }
    return Math.max(this.#latest.round, this.#releasedRound);
  }

  /** Reports whether `round` is due, or will be within `leadMs`, by what the client knows without a query. */
  isDueNow(round: number, leadMs = 0): boolean {
    if (round <= Math.max(this.#releasedRound, this.#latest?.round ?? 0)) return true;
    if (!this.#latest || this.#latest.isOffsetApproximate) return false;
    const { receivedAtMs, clockOffsetMs } = this.#latest;
    const isLeadTrusted = -clockOffsetMs >= MAX_TRIGGER_DELAY_MS + this.genesis.periodMs || performance.now() - receivedAtMs <= SMALL_LEAD_LIFETIME_MS;
    // The wall clock may have been stepped back since the report, and the monotonic one stops during a suspension.
    const nowMs = Math.max(Date.now(), this.#clockOriginMs + performance.now());
    return round <= this.genesis.getDueRound(nowMs + leadMs + (isLeadTrusted ? clockOffsetMs : Math.max(clockOffsetMs, 0)));
  }

  /** Returns undefined unless the key has been seen, or the latest report and the local clock agree. Within `leadMs` of the trigger time they do not. */
  decideDue(round: number, leadMs = 0): boolean | undefined {
    if (round <= this.#releasedRound) return true;
    if (!this.#latest) return undefined;
    const untilDueMs = this.genesis.getTriggerTimeMs(round) - Date.now();
    const { round: dueRound, receivedAtMs, clockOffsetMs } = this.#latest;
    if (round <= dueRound) return untilDueMs <= 0 ? true : undefined;
    const isFast = performance.now() - receivedAtMs <= FAST_CLOCK_LIFETIME_MS && -clockOffsetMs >= MAX_TRIGGER_DELAY_MS + this.genesis.periodMs;
    return untilDueMs - leadMs > (isFast ? clockOffsetMs : Math.max(clockOffsetMs, 0)) ? false : undefined;
  }

  #isCurrent(): boolean {
    const [receivedAtMs, nowMs] = [this.#latest?.receivedAtMs ?? 0, performance.now()];
    return receivedAtMs > 0 && nowMs - receivedAtMs < OBSERVATION_LIFETIME_MS && Math.abs(Date.now() - nowMs - this.#clockOriginMs) < CLOCK_TOLERANCE_MS;
  }

  /** Returns how far the local clock is ahead of the triggers. */
  async fetchClockLeadMs(scope: Scope): Promise<number> {
    if (!this.#isCurrent()) await this.#refreshObservation(scope);
    return Math.max(-(this.#latest?.clockOffsetMs ?? 0), 0);
  }

  /** Records a node's report. Concurrent calls share one query, because thousands would delay each other and their bids. */
  async #refreshObservation(scope: Scope): Promise<void> {
    await this.#queries.runQuery(scope, "", async (query) => this.recordStatus(await this.waitConclusiveStatus(query)));
  }

  /**
   * Is the decision before a bid is sent. It needs a current report, without which the local clock may be slow by any time.
   * The sender refuses a bid `leadMs` early, so a clock that may be fast is checked that early too.
   */
  async confirmDue(scope: Scope, round: number, leadMs = 0): Promise<boolean> {
    if (this.#isCurrent()) return this.decideDue(round, leadMs) ?? this.queryDue(scope, round);
    await this.#refreshObservation(scope);
    return this.isDueNow(round);
  }

  /** Asks a node, or shares another call's query. If the nodes refuse to say, the local clock decides. */
  async queryDue(scope: Scope, round: number): Promise<boolean> {
    const isLocallyDue = this.genesis.getTriggerTimeMs(round) <= Date.now();
    try {
      await (isLocallyDue ? this.#refreshObservation(scope) : new Scope(scope.signal).setTimeout(FIRST_QUERY_TIMEOUT_MS).run((query) => this.#refreshObservation(query)));
      return this.isDueNow(round);
    } catch {
      scope.signal.throwIfAborted();
      // Otherwise every later bid would wait for the timeout too.
      if (!isLocallyDue) this.#latest ??= { round: 0, receivedAtMs: 0, clockOffsetMs: 0 };
      return isLocallyDue || this.isDueNow(round);
    }
  }
}
