// Limits the calls that wait for a round. Each holds a connection to every node that it asks, and a browser has only 6
// to an HTTP/1.1 node. Rounds close and are released in order, so the calls can wait in the client for one long poll.
import { Scope } from "./deadline.js";

/** Applies to answered rounds. More concurrent calls would delay each other until they are hedged, which multiplies them. */
const MAX_ACTIVE_CALLS = 32;
/** How much each other call for an answered round postpones a hedge. It allows for a slow machine's verification of one answer. */
const HEDGE_DELAY_PER_CALL_MS = 25;
/** How long a due round is polled before the next one gets its turn. */
const TIME_SLICE_MS = 1000;

interface Call {
  round: number;
  scope: Scope;
  /** Settles the caller's promise, unless `attempt` has been ended. */
  send: (attempt: Scope) => Promise<void>;
}

interface Poll {
  call: Call;
  attempt: Scope;
}

/** Schedules the calls of one kind. At most two of them poll a round that has not been answered yet. */
export class PollScheduler {
  /** The calls for unanswered rounds, by round. No set is empty. */
  readonly #waiting = new Map<number, Set<Call>>();
  /** The calls for answered rounds, in order. */
  readonly #queue = new Set<Call>();
  #activeCount = 0;
  #answeredRound = 0;
  #earliestPoll: Poll | undefined;
  /** Takes the due rounds in turn, the latest first, because the earliest call may never be answered. */
  #rotatingPoll: Poll | undefined;
  #isDispatchPending = false;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(private readonly getDueRound: () => number) {}

  /** Returns the outcome of `task`, which must be idempotent, because it may be aborted and repeated. */
  async run<T>(parent: Scope, round: number, task: (scope: Scope, extraHedgeDelayMs: number) => Promise<T>): Promise<T> {
    return new Scope(parent.signal).run((scope) => new Promise<T>((resolve, reject) => {
      const send = async (attempt: Scope) => {
        parent.reportFailuresOf(attempt);
        try {
          resolve(await task(attempt, HEDGE_DELAY_PER_CALL_MS * Math.min(this.#activeCount + this.#queue.size, MAX_ACTIVE_CALLS)));
          this.#answeredRound = Math.max(this.#answeredRound, round);
        } catch (error) {
          if (attempt.signal.aborted) return;
          reject(error);
          // A refusal says nothing about other rounds.
          this.#enqueueRound(round);
        }
      };
      const call = { round, scope, send };
      scope.signal.addEventListener("abort", () => {
        reject(scope.signal.reason);
        this.#removeCall(call);
        this.#requestDispatch();
      });
      this.#addCall(call);
      this.#requestDispatch();
    }));
  }

  #addCall(call: Call): void {
    if (call.round <= this.#answeredRound) this.#queue.add(call);
    else this.#waiting.set(call.round, (this.#waiting.get(call.round) ?? new Set<Call>()).add(call));
  }

  #removeCall(call: Call): void {
    const calls = this.#waiting.get(call.round);
    if (calls?.delete(call) && calls.size === 0) this.#waiting.delete(call.round);
    this.#queue.delete(call);
  }

  #enqueueRound(round: number): void {
    for (const call of this.#waiting.get(round) ?? []) this.#queue.add(call);
    this.#waiting.delete(round);
  }

  /** Calls that start together are scheduled together, so that they do not preempt each other. */
  #requestDispatch(): void {
    if (this.#isDispatchPending) return;
    this.#isDispatchPending = true;
    queueMicrotask(() => {
      this.#isDispatchPending = false;
      this.#dispatchCalls();
    });
  }

  /** `rotatedRound` is set at the end of a time slice. The next poll is for an earlier round, if one is due. */
  #dispatchCalls(rotatedRound = Infinity): void {
    let earliestRound = Infinity;
    for (const round of this.#waiting.keys()) {
      if (round <= this.#answeredRound) this.#enqueueRound(round);
      else earliestRound = Math.min(earliestRound, round);
    }
    for (const call of this.#queue) {
      if (this.#activeCount === MAX_ACTIVE_CALLS) break;
      const { signal } = this.#startCall(call).attempt;
      this.#activeCount++;
      signal.addEventListener("abort", () => this.#activeCount--);
    }
    if (this.#earliestPoll?.attempt.signal.aborted) this.#earliestPoll = undefined;
    if (this.#rotatingPoll?.attempt.signal.aborted) this.#rotatingPoll = undefined;
    if (earliestRound < (this.#earliestPoll?.call.round ?? Infinity)) {
      this.#preemptPoll(this.#earliestPoll);
      this.#earliestPoll = this.#startPoll(earliestRound);
    }
    if (!this.#rotatingPoll) this.#rotatingPoll = this.#startPoll(this.#findLatestDueRound(rotatedRound) || this.#findLatestDueRound(Infinity));
    if (this.#waiting.size > 0) {
      this.#timer ??= setTimeout(() => this.#endTimeSlice(), TIME_SLICE_MS);
    } else {
      clearTimeout(this.#timer);
      this.#timer = undefined;
    }
  }

  #endTimeSlice(): void {
    this.#timer = undefined;
    if (this.#findLatestDueRound(Infinity) > 0) this.#preemptPoll(this.#rotatingPoll);
    this.#dispatchCalls(this.#rotatingPoll?.call.round);
  }

  /** Returns the latest due round below `limit` that has a waiting call, or 0. */
  #findLatestDueRound(limit: number): number {
    const dueRound = this.getDueRound();
    return [...this.#waiting.keys()].reduce((latest, round) => (round < limit && round <= dueRound ? Math.max(latest, round) : latest), 0);
  }

  #startPoll(round: number): Poll | undefined {
    const [call] = this.#waiting.get(round) ?? [];
    return call && this.#startCall(call);
  }

  /** The attempt ends with the call's scope, unless it is preempted. */
  #startCall(call: Call): Poll {
    this.#removeCall(call);
    const attempt = new Scope(call.scope.signal);
    void call.send(attempt);
    return { call, attempt };
  }

  #preemptPoll(poll: Poll | undefined): void {
    if (!poll || poll.attempt.signal.aborted) return;
    poll.attempt.end();
    this.#addCall(poll.call);
  }
}
