// Lets concurrent calls share a query. Each hedge or repetition costs a TLS handshake, so a query for each call would overload the client in an outage.
import { Scope } from "./deadline.js";
import { HEDGE_DELAY_MS } from "./nodes.js";

interface Batch<T> {
  /** Ends with the query, or with the last caller. */
  scope: Scope;
  callerCount: number;
  result: Promise<T>;
}

async function joinBatch<T>(scope: Scope, batch: Batch<T>): Promise<T> {
  batch.callerCount++;
  scope.reportFailuresOf(batch.scope);
  try {
    await scope.sleep(Infinity, batch.result);
    return await batch.result;
  } finally {
    if (--batch.callerCount === 0) batch.scope.end();
  }
}

/** A call joins the running query for its key, so its answer may be older than the call. */
export class SharedQueries<T> {
  readonly #running = new Map<string, Batch<T>>();

  runQuery(scope: Scope, key: string, query: (scope: Scope) => Promise<T>): Promise<T> {
    let batch = this.#running.get(key);
    if (!batch) {
      const shared = new Scope();
      shared.signal.addEventListener("abort", () => this.#running.delete(key));
      batch = { scope: shared, callerCount: 0, result: shared.run(async () => query(shared)) };
      this.#running.set(key, batch);
    }
    return joinBatch(scope, batch);
  }
}

/** A call joins only a query that has not started, so its answer is never older than the call. */
export class QueryBatcher<T> {
  #next: Batch<T> | undefined;
  readonly #pending = new Set<Batch<T>>();

  /** A query starts when the preceding one ends, or after a delay that doubles with each pending query, up to `maxDelayMs`. */
  constructor(private readonly maxDelayMs: number) {}

  /** Returns the result of the `query` of the batch's first call. */
  async runQuery(scope: Scope, query: (scope: Scope) => Promise<T>): Promise<T> {
    return joinBatch(scope, (this.#next ??= this.#createBatch(query)));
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

/** Has a `QueryBatcher` for each key that has a caller. */
export class KeyedQueryBatcher<T> {
  readonly #entries = new Map<string | number, { batcher: QueryBatcher<T>; callerCount: number }>();

  constructor(private readonly maxDelayMs: number) {}

  async runQuery(scope: Scope, key: string | number, query: (scope: Scope) => Promise<T>): Promise<T> {
    const entry = this.#entries.get(key) ?? { batcher: new QueryBatcher<T>(this.maxDelayMs), callerCount: 0 };
    this.#entries.set(key, entry);
    entry.callerCount++;
    try {
      return await entry.batcher.runQuery(scope, query);
    } finally {
      if (--entry.callerCount === 0) this.#entries.delete(key);
    }
  }
}
