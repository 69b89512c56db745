// Decides whether a closed round holds a bid, for any number of concurrent submissions.
import { fetchBidHashes } from "./absence.js";
import { Scope } from "./deadline.js";
import type { NodePool } from "./nodes.js";
import type { SealedBid } from "./sealed.js";
import type { MerkleProof } from "./statements.js";

/** More concurrent queries would delay each other until they are hedged, which multiplies them. */
const MAX_ACTIVE_QUERIES = 16;
/** Fetching and verifying this many hashes costs about as much as one inclusion proof. */
const HASHES_PER_QUERY = 256;
/** After this time, the waiting bids ask for their own proofs. */
const HASH_FETCH_TIMEOUT_MS = 4000;

interface PendingRound {
  auction: string | undefined;
  bidCount: number;
  /** Ends with the round's last query. */
  scope: Scope;
  /** All bid hashes of the round, or undefined if they could not be fetched. */
  hashes?: Promise<Set<string> | undefined>;
}

export class MembershipChecker {
  readonly #rounds = new Map<string, PendingRound>();
  /** The functions that start the waiting queries, in the order of their arrival. */
  readonly #queue = new Set<() => void>();
  #activeCount = 0;

  constructor(
    private readonly nodes: NodePool,
    private readonly fetchInclusion: (scope: Scope, bid: SealedBid, auction?: string) => Promise<MerkleProof>,
  ) {}

  /** Waits until the round of `bid` has closed. The queries have only its hash. A marked round proves no absence. */
  async isIncluded(scope: Scope, bid: SealedBid, auction?: string): Promise<boolean> {
    const key = `${bid.round} ${auction ?? ""}`;
    const round = this.#rounds.get(key) ?? { auction, bidCount: 0, scope: new Scope() };
    this.#rounds.set(key, round);
    round.bidCount++;
    try {
      return await this.#runInTurn(scope, () => this.#queryRound(scope, bid, round));
    } finally {
      if (--round.bidCount === 0 && this.#rounds.delete(key)) round.scope.end();
    }
  }

  async #runInTurn<T>(scope: Scope, query: () => Promise<T>): Promise<T> {
    while (this.#activeCount >= MAX_ACTIVE_QUERIES) {
      let start = () => {};
      const turn = new Promise<void>((resolve) => this.#queue.add((start = resolve)));
      await scope.sleep(Infinity, turn).catch((error: unknown) => {
        // A turn that was granted in the same instant passes to the next query.
        if (!this.#queue.delete(start)) this.#startNextQuery();
        throw error;
      });
    }
    this.#activeCount++;
    try {
      return await query();
    } finally {
      this.#activeCount--;
      this.#startNextQuery();
    }
  }

  #startNextQuery(): void {
    const [start] = this.#queue;
    if (this.#queue.delete(start)) start();
  }

  async #queryRound(scope: Scope, bid: SealedBid, round: PendingRound): Promise<boolean> {
    if (round.hashes) {
      await scope.sleep(Infinity, round.hashes);
      const hashes = await round.hashes;
      if (hashes) return hashes.has(bid.hash);
    }
    const { included, root } = await this.fetchInclusion(scope, bid, round.auction);
    if (root.mayBeIncomplete) {
      if (included) return true;
      throw new Error(`round ${bid.round} is marked as incomplete and lacks the bid, but may have opened with it before a recovery`);
    }
    if (round.bidCount > Math.max(MAX_ACTIVE_QUERIES, root.bidCount / HASHES_PER_QUERY)) {
      round.hashes ??= round.scope.setTimeout(HASH_FETCH_TIMEOUT_MS).run((query) => fetchBidHashes(this.nodes, query, root, round.auction)).then((hashes) => new Set(hashes)).catch(() => undefined);
    }
    return included;
  }
}
