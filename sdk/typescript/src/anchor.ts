// Anchors: the registry's signatures that a round's bids were fixed before its trigger time.
import { create, equals } from "@bufbuild/protobuf";
import { type Chain, type ScheduleEntry, verifyVotes } from "./chain.js";
import { Scope } from "./deadline.js";
import { type Bytes, encodeHex } from "./digest.js";
import { verifySignature } from "./ed25519.js";
import { VerificationError } from "./errors.js";
import { AnchorSchema, type BidSet, BidSetSchema, type Anchor as WireAnchor } from "./generated/tuvalo/v1/network_pb.js";
import type { NodePool } from "./nodes.js";

/** How long a silent registry node can delay the answer about an unanchored round. */
const REGISTRY_TIMEOUT_MS = 1000;

/** It holds against the exchange, all gateways and a minority of the registry nodes. */
export interface Anchor {
  round: number;
  bidCount: number;
  root: string;
  /** The SHA-256 of the concatenated bid hashes in commit order. */
  orderHash: string;
  /** Indexed by the registry nodes of the roster in the round's epoch record. */
  signatures: { index: number; signature: string }[];
}

/** Any two anchors share a correct signer: 4 of 5 nodes, or 3 of 3. */
function getAnchorThreshold(nodeCount: number): number {
  const majority = Math.floor(nodeCount / 2) + 1;
  return nodeCount - majority + Math.floor(majority / 2) + 1;
}

function computeAnchorDigest(chain: Chain, set: BidSet): Bytes {
  return chain.startDigest("tuvalo/anchor/v1").addUint64(set.round).addUint64(set.bidCount).addFixed(set.root).addFixed(set.orderHash).sum();
}

/** Checks that the anchor is for exactly `expected`, whose round `entry` covers. */
export async function verifyAnchor(
  chain: Chain, entry: ScheduleEntry, expected: Pick<Anchor, "round" | "bidCount" | "root">, { bidSet, signatures }: WireAnchor,
): Promise<Anchor> {
  const { round, bidCount, root } = expected;
  if (bidSet?.round !== BigInt(round) || bidSet.bidCount !== BigInt(bidCount) || encodeHex(bidSet.root) !== root) {
    throw new VerificationError(`round ${round} has ${bidCount} bids with the root ${root}, but its anchor states other bids`);
  }
  const { registries } = chain.getRoster(entry.record.rosterVersion);
  await verifyVotes(`anchor of round ${round}`, registries, signatures, computeAnchorDigest(chain, bidSet), getAnchorThreshold(registries.length));
  const votes = signatures.map(({ index, signature }) => ({ index, signature: encodeHex(signature) }));
  return { round, bidCount, root, orderHash: encodeHex(bidSet.orderHash), signatures: votes };
}

/** Assembles the anchor of a recent round from the registry nodes, without the gateways, which could withhold it. */
export async function fetchAnchor(nodes: NodePool, signal: AbortSignal, entry: ScheduleEntry, round: number): Promise<WireAnchor | undefined> {
  const { registries } = nodes.chain.getRoster(entry.record.rosterVersion);
  const outcomes = await Promise.allSettled(registries.map((member, index) =>
    new Scope(signal).setTimeout(REGISTRY_TIMEOUT_MS).run(async (scope) => {
      const { offer, signature } = await nodes.getEndpoint(member).anchors.getCountersignature({ round: BigInt(round) }, { signal: scope.signal });
      const bidSet = offer?.bidSet;
      const isValid = bidSet?.round === BigInt(round) && (await verifySignature(member.identity, computeAnchorDigest(nodes.chain, bidSet), signature));
      return isValid ? [{ bidSet, vote: { index, signature } }] : [];
    }),
  ));
  const answers = outcomes.flatMap((outcome) => (outcome.status === "fulfilled" ? outcome.value : []));
  for (const { bidSet } of answers) {
    const signatures = answers.filter((other) => equals(BidSetSchema, other.bidSet, bidSet)).map(({ vote }) => vote);
    if (signatures.length >= getAnchorThreshold(registries.length)) return create(AnchorSchema, { bidSet, signatures });
  }
  return undefined;
}
