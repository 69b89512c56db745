// Two neighbouring leaves prove an absence only if all leaves are sorted, which a lying gateway can violate even in an anchored round.
import { ACCEPT_INCOMPLETE_HEADERS } from "./anchor.js";
import type { Scope } from "./deadline.js";
import { encodeHex } from "./digest.js";
import type { NodePool } from "./nodes.js";
import { checkLeaves, type Inclusion, type MerkleProof } from "./statements.js";

export function needsBidHashes({ included, root, leaves }: MerkleProof): boolean {
  return !included && root.bidCount > leaves.length;
}

/** Returns the verified, sorted leaves of `root`. */
export function fetchBidHashes(nodes: NodePool, scope: Scope, root: MerkleProof["root"], auction?: string): Promise<string[]> {
  // A gateway keeps its progress across attempts, because a large round may take longer than one.
  const progress = new Map<object, Uint8Array[]>();
  return nodes.call(scope, { roles: ["gateways"], hedgesSingly: true }, async (gateway, signal) => {
    const hashes = progress.get(gateway) ?? [];
    progress.delete(gateway);
    while (hashes.length < root.bidCount) {
      const request = { round: BigInt(root.round), firstIndex: BigInt(hashes.length), auction };
      const { bidHashes } = await gateway.bids.getBidHashes(request, { signal, headers: ACCEPT_INCOMPLETE_HEADERS }).catch((error: unknown) => {
        progress.set(gateway, hashes);
        throw error;
      });
      if (bidHashes.length === 0) break;
      for (const hash of bidHashes) hashes.push(hash);
    }
    checkLeaves(root, hashes);
    return hashes.map((hash) => encodeHex(hash));
  });
}

/** Keeps the bid hashes of the last round with an absence, so that many checks of one round fetch them once. */
export class AbsenceProver {
  #last: { key: string; hashes: Promise<string[] | undefined> } | undefined;

  constructor(private readonly nodes: NodePool) {}

  async addBidHashes(scope: Scope, inclusion: Inclusion, auction?: string): Promise<Inclusion> {
    if (!needsBidHashes(inclusion)) return inclusion;
    const key = `${inclusion.root.root}/${inclusion.root.bidCount}`;
    // A fetch ends with the call that started it. One of the waiting calls then starts the next.
    for (let shared = this.#last; shared?.key === key; shared = this.#last) {
      await scope.sleep(Infinity, shared.hashes);
      const bidHashes = await shared.hashes;
      if (bidHashes) return { ...inclusion, bidHashes };
      if (this.#last === shared) break;
    }
    const hashes = fetchBidHashes(this.nodes, scope, inclusion.root, auction);
    this.#last = { key, hashes: hashes.catch(() => undefined) };
    return { ...inclusion, bidHashes: await hashes };
  }
}
