// Anchors: the registry's signatures that a round's bids were fixed before its trigger time.
import { create, equals } from "@bufbuild/protobuf";
import { type Chain, type ScheduleEntry, verifyVotes } from "./chain.js";
import { Scope } from "./deadline.js";
import { type Bytes, encodeHex, HASH_SIZE } from "./digest.js";
import { verifySignature } from "./ed25519.js";
import { VerificationError } from "./errors.js";
import { AnchorSchema, type BidSet, BidSetSchema, type Vote, VoteSchema, type Anchor as WireAnchor } from "./generated/tuvalo/v1/network_pb.js";
import type { NodePool } from "./nodes.js";
import { type Anchor, type AnchorStatus, type Inclusion, type MerkleProof, verifyBidRoot } from "./statements.js";

/** How long a silent registry node, or another gateway, can delay the answer about an undecided round. */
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

/** So many denials leave too few nodes for an anchor: 2 of 5, or 1 of 3. */
function getDenialThreshold(nodeCount: number): number {
  return nodeCount - getAnchorThreshold(nodeCount) + 1;
}

function computeDenialDigest(chain: Chain, round: number): Bytes {
  return chain.startMarketDigest("tuvalo/anchor-denial/v1").addUint64(BigInt(round)).sum();
}

function encodeVotes(votes: Vote[]): Anchor["signatures"] {
  return votes.map(({ index, signature }) => ({ index, signature: encodeHex(signature) }));
}

/** Checks that `denials` rule out an anchor of `round`, which `entry` covers. */
export async function verifyDenials(chain: Chain, entry: ScheduleEntry, round: number, denials: Vote[]): Promise<void> {
  const { registries } = chain.getRoster(entry.record.rosterVersion);
  await verifyVotes(`denials of round ${round}`, registries, denials, computeDenialDigest(chain, round), getDenialThreshold(registries.length));
}

/** Takes a verified anchor and verified denials. Both exist only if a registry node has lied, and the anchor then prevails. */
export function getAnchorStatus({ anchor, denials }: { anchor?: unknown; denials?: unknown }): AnchorStatus {
  if (anchor !== undefined) return "anchored";
  return denials === undefined ? "undecided" : "unanchored";
}

/** Returns a copy of `evidence` whose JSON has neither `denials` nor `anchorStatus`, which earlier verifiers refuse. */
export function omitDenials<T extends Inclusion>(evidence: T): T {
  const copy = Object.defineProperty({ ...evidence }, "anchorStatus", { enumerable: false });
  delete copy.denials;
  return copy;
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
  return { round, bidCount: Number(bidSet.bidCount), root: encodeHex(bidSet.root), orderHash: encodeHex(bidSet.orderHash), signatures: encodeVotes(signatures) };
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

interface RegistryAnswer {
  /** The bid set that a majority has countersigned, which may be too few for an anchor. */
  majoritySet?: WireAnchor;
  /** Set only if they rule out an anchor. */
  denials?: Vote[];
}

/** Returns the registry's verified signatures on a recent round, without the gateways, which could withhold them. */
async function askRegistry(nodes: NodePool, chain: Chain, signal: AbortSignal, entry: ScheduleEntry, round: number): Promise<RegistryAnswer> {
  const { registries } = chain.getRoster(entry.record.rosterVersion);
  const request = { round: BigInt(round), marketId: chain.getBidDomain() };
  const outcomes = await Promise.allSettled(registries.map((member, index) =>
    new Scope(signal).setTimeout(WITNESS_TIMEOUT_MS).run(async (scope) => {
      const { offer, signature, denial } = await nodes.getEndpoint(member).anchors.getCountersignature(request, { signal: scope.signal });
      const bidSet = offer?.bidSet?.round === BigInt(round) ? offer.bidSet : undefined;
      const vote = create(VoteSchema, { index, signature: bidSet ? signature : denial });
      const digest = bidSet ? computeAnchorDigest(chain, bidSet) : computeDenialDigest(chain, round);
      return (await verifySignature(member.identity, digest, vote.signature)) ? [{ bidSet, vote }] : [];
    }),
  ));
  signal.throwIfAborted();
  const answers = outcomes.flatMap((outcome) => (outcome.status === "fulfilled" ? outcome.value : []));
  const denials = answers.filter(({ bidSet }) => !bidSet).map(({ vote }) => vote);
  const result: RegistryAnswer = denials.length >= getDenialThreshold(registries.length) ? { denials } : {};
  for (const { bidSet } of answers) {
    const signatures = answers.filter((other) => bidSet && other.bidSet && equals(BidSetSchema, other.bidSet, bidSet)).map(({ vote }) => vote);
    if (signatures.length >= getMajority(registries.length)) result.majoritySet = create(AnchorSchema, { bidSet, signatures });
  }
  return result;
}

/** Throws if any gateway still serves the bids of `lost`. One gateway's mark must not outweigh them. */
async function confirmLoss(nodes: NodePool, chain: Chain, signal: AbortSignal, lost: Anchor): Promise<void> {
  const request = { round: BigInt(lost.round), bidHash: new Uint8Array(HASH_SIZE), auction: chain.auction?.name };
  const holder = await new Scope(signal).setTimeout(WITNESS_TIMEOUT_MS).run((scope) =>
    Promise.any(nodes.listCandidates(["gateways"]).map(async (gateway) => {
      const answer = await gateway.bids.getInclusion(request, { signal: scope.signal, headers: ACCEPT_INCOMPLETE_HEADERS });
      const root = await verifyBidRoot(chain, lost.round, answer.root);
      if (!haveSameBids(root, lost)) throw new Error("the gateway lacks the bids too");
      return gateway;
    })).catch(() => undefined),
  );
  signal.throwIfAborted();
  if (holder) throw new VerificationError(`round ${lost.round} is said to have lost bids, but ${holder.name} has those of its anchor`);
}

/** Compares a gateway's verified `root` with what the registry has signed. `served` is what the gateway has sent. */
export async function reconcileAnchor(
  nodes: NodePool, chain: Chain, signal: AbortSignal, entry: ScheduleEntry, root: MerkleProof["root"], served: { anchor?: WireAnchor | undefined; denials: Vote[] },
): Promise<Pick<Inclusion, "anchor" | "lostAnchor" | "denials">> {
  if (served.denials.length > 0) await verifyDenials(chain, entry, root.round, served.denials);
  // A gateway that has changed the round would withhold its anchor, and lying registry nodes could give it denials.
  const answer: RegistryAnswer = served.anchor ? { majoritySet: served.anchor } : await askRegistry(nodes, chain, signal, entry, root.round);
  const denials = answer.denials ?? served.denials;
  const withoutAnchor = { anchor: undefined, ...(denials.length > 0 && { denials: encodeVotes(denials) }) };
  if (!answer.majoritySet) return withoutAnchor;
  const signed = await verifyCountersignatures(chain, entry, root.round, answer.majoritySet, served.anchor ? getAnchorThreshold : getMajority);
  if (haveSameBids(signed, root)) {
    const threshold = getAnchorThreshold(chain.getRoster(entry.record.rosterVersion).registries.length);
    return signed.signatures.length >= threshold ? { anchor: signed } : withoutAnchor;
  }
  if (!root.mayBeIncomplete) throw createContradictionError(root);
  await confirmLoss(nodes, chain, signal, signed);
  return { ...withoutAnchor, lostAnchor: signed };
}
