// Lets concurrent calls share a query. Each hedge or repetition costs a TLS handshake, so a query for each call would overload the client in an outage.
import { Scope } from "./deadline.js";
import { HEDGE_DELAY_MS } from "./nodes.js";

interface Batch<T> {
  /** Ends with the query, or with the last caller. */
  scope: Scope;
  callerCount: number;
  result: Promise<T>;
}

/** A call joins only a query that has not started, so its answer is never older than the call. */
export class QueryBatcher<T> {
  #next: Batch<T> | undefined;
  readonly #pending = new Set<Batch<T>>();

  /** A query starts when the preceding one ends, or after a delay that doubles with each pending query, up to `maxDelayMs`. */
  constructor(private readonly maxDelayMs: number) {}

  /** Returns the result of the `query` of the batch's first call. */
  async runQuery(scope: Scope, query: (scope: Scope) => Promise<T>): Promise<T> {
    const batch = (this.#next ??= this.#createBatch(query));
    batch.callerCount++;
    scope.reportFailuresOf(batch.scope);
    try {
      await scope.sleep(Infinity, batch.result);
      return await batch.result;
    } finally {
      if (--batch.callerCount === 0) batch.scope.end();
    }
  }

  #createBatch(query: (scope: Scope) => Promise<T>): Batch<T> {
    const [scope, preceding] = [new Scope(), [...this.#pending].at(-1)];
    const result = scope.run(async () => {
      await (preceding && scope.sleep(Math.min(HEDGE_DELAY_MS * 2 ** (this.#pending.size - 1), this.maxDelayMs), preceding.result));
      scope.signal.throwIfAborted();
      this.#next = undefined;
      return query(scope);
    });
    const batch = { scope, callerCount: 0, result };
    this.#pending.add(batch);
    scope.signal.addEventListener("abort", () => {
      this.#pending.delete(batch);
      if (this.#next === batch) this.#next = undefined;
    });
    return batch;
  }
}
