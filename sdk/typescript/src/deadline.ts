// Timeouts and cancellation. No timer or listener outlives its call, so a client needs no close method.
import { Code, ConnectError } from "@connectrpc/connect";
import { getMessage, TimeoutError } from "./errors.js";

/** A longer delay overflows setTimeout, which then fires at once. */
const MAX_TIMER_MS = 2 ** 31 - 1;

/** How long a node's "unavailable", which names a cause, is reported in place of failed connections to other nodes. */
const ANSWER_LIFETIME_MS = 10_000;

/** Shared memory that never changes, so every wait for it times out. */
let waitCell: Int32Array | undefined;

/** The scopes that follow each signal. They share one listener, because Node reports a leak from the eleventh on. */
const followers = new WeakMap<EventTarget, Set<Scope>>();

function endFollowers(this: AbortSignal): void {
  for (const scope of followers.get(this) ?? []) scope.end(this.reason);
}

function addFollower(signal: AbortSignal, scope: Scope): void {
  const scopes = followers.get(signal) ?? new Set();
  followers.set(signal, scopes.add(scope));
  if (scopes.size === 1) signal.addEventListener("abort", endFollowers);
}

function removeFollower(signal: AbortSignal, scope: Scope): void {
  const scopes = followers.get(signal);
  if (scopes?.delete(scope) && scopes.size === 0) signal.removeEventListener("abort", endFollowers);
}

/** Connect gives a failed connection the same code, but also a cause. */
export function isUnavailableAnswer(error: unknown): boolean {
  return error instanceof ConnectError && error.cause === undefined && error.code === Code.Unavailable;
}

/** The signal of one call, which aborts with its parent, on a timeout or on `end`. */
export class Scope {
  /** The latest failure of a node, which a timeout reports. */
  #lastError: Error | undefined;
  #answeredAtMs = -Infinity;
  #failureSource: Scope | undefined;
  readonly #controller = new AbortController();
  readonly #parent: AbortSignal | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(parent?: AbortSignal) {
    this.#parent = parent;
    if (parent?.aborted) this.end(parent.reason);
    else if (parent) addFollower(parent, this);
  }

  get signal(): AbortSignal {
    return this.#controller.signal;
  }

  recordFailure(nodeName: string, cause: unknown): void {
    this.#failureSource = undefined;
    // Connect wraps a failed connection, and gives a node's own error no cause.
    const isConnectionFailure = cause instanceof ConnectError && cause.cause !== undefined;
    if (isConnectionFailure && performance.now() - this.#answeredAtMs < ANSWER_LIFETIME_MS) return;
    this.#answeredAtMs = isUnavailableAnswer(cause) ? performance.now() : -Infinity;
    this.#lastError = new Error(`${nodeName}: ${getMessage(cause)}`, { cause });
  }

  /** Makes a timeout report the latest failure of `source`, which works for this call. */
  reportFailuresOf(source: Scope): void {
    this.#failureSource = source;
  }

  #getLastError(): Error | undefined {
    return (this.#failureSource && this.#failureSource.#getLastError()) ?? this.#lastError;
  }

  /** Returns a suffix for an error's message, which is empty if no node has failed. */
  formatLastError(): string {
    const lastError = this.#getLastError();
    return lastError === undefined ? "" : ` (last error: ${lastError.message})`;
  }

  /** Replaces the timeout. One above MAX_TIMER_MS never fires. */
  setTimeout(timeoutMs: number): this {
    clearTimeout(this.#timer);
    if (timeoutMs <= MAX_TIMER_MS && !this.signal.aborted) {
      this.#timer = setTimeout(() => {
        const message = `no valid answer within ${Math.round(timeoutMs)} ms${this.formatLastError()}`;
        this.end(new TimeoutError(message, { cause: this.#getLastError()?.cause }));
      }, timeoutMs);
    }
    return this;
  }

  end(reason: unknown = "the call has ended"): void {
    clearTimeout(this.#timer);
    if (this.#parent) removeFollower(this.#parent, this);
    this.#controller.abort(reason);
  }

  /** Runs `task` and then ends the scope. */
  async run<T>(task: (scope: Scope) => Promise<T>): Promise<T> {
    try {
      this.signal.throwIfAborted();
      return await task(this);
    } finally {
      this.end();
    }
  }

  /** Waits for `delayMs` or until `wakeUp` settles. Throws the reason if the scope has ended. */
  async sleep(delayMs: number, wakeUp?: Promise<unknown>): Promise<void> {
    const wait = new Scope(this.signal).setTimeout(delayMs);
    const { signal } = wait;
    void wakeUp?.catch(() => {}).then(() => wait.end());
    if (!signal.aborted) await new Promise((resolve) => signal.addEventListener("abort", resolve));
    this.signal.throwIfAborted();
  }
}

/** Calls `callback` at least every `intervalMs` until `signal` aborts, also in a hidden tab. */
export function pollUntilAborted(signal: AbortSignal, intervalMs: number, callback: () => void): void {
  if (signal.aborted) return;
  const timer = setInterval(callback, intervalMs);
  signal.addEventListener("abort", () => clearInterval(timer));
  const pollWithoutTimer = async () => {
    // Unlike SharedArrayBuffer, this needs no cross-origin isolation. Unlike a worker, no content security policy forbids it.
    waitCell ??= new Int32Array(new WebAssembly.Memory({ initial: 1, maximum: 1, shared: true }).buffer);
    while ((await Atomics.waitAsync(waitCell, 0, 0, intervalMs).value) && !signal.aborted) callback();
  };
  // A hidden tab delays timers by up to a minute, but not the timeout of waitAsync. A browser that lacks it has only the timer.
  if ("document" in globalThis) pollWithoutTimer().catch(() => {});
}

/** Returns an exponentially growing delay with jitter, from 5 to 250 ms. */
export function getBackoffMs(failureCount: number): number {
  return Math.min(10 * 2 ** failureCount, 250) * (0.5 + Math.random() / 2);
}
