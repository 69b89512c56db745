// Anchors: the registry's signatures that a round's bids were fixed before its trigger time.
import { create, equals } from "@bufbuild/protobuf";
import { type Chain, type ScheduleEntry, verifyVotes } from "./chain.js";
import { Scope } from "./deadline.js";
import { type Bytes, encodeHex, HASH_SIZE } from "./digest.js";
import { verifySignature } from "./ed25519.js";
import { VerificationError } from "./errors.js";
import { AnchorSchema, type BidSet, BidSetSchema, type Anchor as WireAnchor } from "./generated/tuvalo/v1/network_pb.js";
import type { NodePool } from "./nodes.js";
import { type Anchor, type MerkleProof, verifyBidRoot } from "./statements.js";

/** How long a silent registry node, or another gateway, can delay the answer about an unanchored round. */
const WITNESS_TIMEOUT_MS = 1000;

export const ACCEPT_INCOMPLETE_HEADERS = { "Tuvalo-Accept-Incomplete": "true" };

function getMajority(nodeCount: number): number {
  return Math.floor(nodeCount / 2) + 1;
}

/** Any two anchors share a correct signer: 4 of 5 nodes, or 3 of 3. */
function getAnchorThreshold(nodeCount: number): number {
  const majority = getMajority(nodeCount);
  return nodeCount - majority + getMajority(majority);
}

function computeAnchorDigest(chain: Chain, set: BidSet): Bytes {
  return chain.startMarketDigest("tuvalo/anchor/v1").addUint64(set.round).addUint64(set.bidCount).addFixed(set.root).addFixed(set.orderHash).sum();
}

type StatedBids = Pick<Anchor, "round" | "bidCount" | "root">;

function haveSameBids(first: StatedBids, second: StatedBids): boolean {
  return first.round === second.round && first.bidCount === second.bidCount && first.root === second.root;
}

async function verifyCountersignatures(
  chain: Chain, entry: ScheduleEntry, round: number, { bidSet, signatures }: WireAnchor, getMinimum: (nodeCount: number) => number,
): Promise<Anchor> {
  if (bidSet?.round !== BigInt(round)) throw new VerificationError(`the anchor is for round ${bidSet?.round}, expected ${round}`);
  const { registries } = chain.getRoster(entry.record.rosterVersion);
  await verifyVotes(`anchor of round ${round}`, registries, signatures, computeAnchorDigest(chain, bidSet), getMinimum(registries.length));
  const votes = signatures.map(({ index, signature }) => ({ index, signature: encodeHex(signature) }));
  return { round, bidCount: Number(bidSet.bidCount), root: encodeHex(bidSet.root), orderHash: encodeHex(bidSet.orderHash), signatures: votes };
}

function createContradictionError({ round, bidCount, root }: StatedBids): VerificationError {
  return new VerificationError(`round ${round} has ${bidCount} bids with the root ${root}, but its anchor states other bids`);
}

/** Checks that the anchor is for exactly `expected`, whose round `entry` covers. */
export async function verifyAnchor(chain: Chain, entry: ScheduleEntry, expected: StatedBids, message: WireAnchor): Promise<Anchor> {
  const anchor = await verifyCountersignatures(chain, entry, expected.round, message, getAnchorThreshold);
  if (!haveSameBids(anchor, expected)) throw createContradictionError(expected);
  return anchor;
}

/** Checks that a registry majority countersigned other bids than those of `root`, which must be marked as incomplete. */
export async function verifyLostAnchor(chain: Chain, entry: ScheduleEntry, root: MerkleProof["root"], message: WireAnchor): Promise<Anchor> {
  const lost = await verifyCountersignatures(chain, entry, root.round, message, getMajority);
  if (haveSameBids(lost, root)) throw new VerificationError(`the lost anchor of round ${root.round} states the bids that the round has`);
  if (!root.mayBeIncomplete) throw createContradictionError(root);
  return lost;
}

/** Returns the bid set of a recent round that a registry majority has countersigned, without the gateways, which could withhold it. */
async function fetchCountersignatures(nodes: NodePool, signal: AbortSignal, entry: ScheduleEntry, round: number): Promise<WireAnchor | undefined> {
  const { registries } = nodes.chain.getRoster(entry.record.rosterVersion);
  const request = { round: BigInt(round), marketId: nodes.chain.getMarketId() };
  const outcomes = await Promise.allSettled(registries.map((member, index) =>
    new Scope(signal).setTimeout(WITNESS_TIMEOUT_MS).run(async (scope) => {
      const { offer, signature } = await nodes.getEndpoint(member).anchors.getCountersignature(request, { signal: scope.signal });
      const bidSet = offer?.bidSet;
      const isValid = bidSet?.round === BigInt(round) && (await verifySignature(member.identity, computeAnchorDigest(nodes.chain, bidSet), signature));
      return isValid ? [{ bidSet, vote: { index, signature } }] : [];
    }),
  ));
  signal.throwIfAborted();
  const answers = outcomes.flatMap((outcome) => (outcome.status === "fulfilled" ? outcome.value : []));
  for (const { bidSet } of answers) {
    const signatures = answers.filter((other) => equals(BidSetSchema, other.bidSet, bidSet)).map(({ vote }) => vote);
    if (signatures.length >= getMajority(registries.length)) return create(AnchorSchema, { bidSet, signatures });
  }
  return undefined;
}

/** Throws if any gateway still serves the bids of `lost`. One gateway's mark must not outweigh them. */
async function confirmLoss(nodes: NodePool, signal: AbortSignal, lost: Anchor): Promise<void> {
  const request = { round: BigInt(lost.round), bidHash: new Uint8Array(HASH_SIZE) };
  const holder = await new Scope(signal).setTimeout(WITNESS_TIMEOUT_MS).run((scope) =>
    Promise.any(nodes.listCandidates(["gateways"]).map(async (gateway) => {
      const answer = await gateway.bids.getInclusion(request, { signal: scope.signal, headers: ACCEPT_INCOMPLETE_HEADERS });
      const root = await verifyBidRoot(nodes.chain, lost.round, answer.root);
      if (!haveSameBids(root, lost)) throw new Error("the gateway lacks the bids too");
      return gateway;
    })).catch(() => undefined),
  );
  signal.throwIfAborted();
  if (holder) throw new VerificationError(`round ${lost.round} is said to have lost bids, but ${holder.name} has those of its anchor`);
}

/** Compares a gateway's verified `root` with what the registry has countersigned. `served` is the anchor that the gateway has sent. */
export async function reconcileAnchor(
  nodes: NodePool, signal: AbortSignal, entry: ScheduleEntry, root: MerkleProof["root"], served: WireAnchor | undefined,
): Promise<{ anchor: Anchor | undefined; lostAnchor?: Anchor }> {
  const { chain } = nodes;
  // A gateway that has changed the round would call it unanchored.
  const message = served ?? (await fetchCountersignatures(nodes, signal, entry, root.round));
  if (!message) return { anchor: undefined };
  const signed = await verifyCountersignatures(chain, entry, root.round, message, served ? getAnchorThreshold : getMajority);
  if (haveSameBids(signed, root)) {
    const threshold = getAnchorThreshold(chain.getRoster(entry.record.rosterVersion).registries.length);
    return { anchor: signed.signatures.length >= threshold ? signed : undefined };
  }
  if (!root.mayBeIncomplete) throw createContradictionError(root);
  await confirmLoss(nodes, signal, signed);
  return { anchor: undefined, lostAnchor: signed };
}
