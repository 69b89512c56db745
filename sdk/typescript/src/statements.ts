// Verification of what nodes state about a round: releases, receipts and inclusion proofs. Bytes become hexadecimal here.
import type { Timestamp } from "@bufbuild/protobuf/wkt";
import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { BID_ID_SIZE } from "./bid.js";
import type { Chain, ScheduleEntry } from "./chain.js";
import { KeyBatch, prepareKeyCheck } from "./curve.js";
import { decodeHex, type Digest, encodeHex, G2_SIZE, HASH_SIZE, IDENTITY_SIZE } from "./digest.js";
import { verifySignature } from "./ed25519.js";
import { getMessage, VerificationError } from "./errors.js";
import type * as wire from "./generated/tuvalo/v1/gateway_pb.js";
import type { Release as WireRelease } from "./generated/tuvalo/v1/network_pb.js";

/** A verified round key with its threshold signature. */
export interface Release {
  round: number;
  epoch: number;
  triggerTime: Date;
  key: string;
  signature: string;
}

export interface GatewaySignature {
  gateway: string;
  /** A roster version that lists `gateway`. */
  rosterVersion: number;
  signature: string;
}

/** A gateway's statement that a bid is stored durably and will be in its round. */
export interface Receipt extends GatewaySignature {
  /** Set for the bid of an auction. `round` is then a closing round, and `epoch` is the auction's number. */
  auctionIdentity?: string;
  round: number;
  epoch: number;
  trader: string;
  bidId: string;
  bidHash: string;
  /**
   * When the stored copy arrived, by the clock of the gateway that admitted it, in RFC 3339 with microseconds.
   * The first hash of `path` covers it. A bid that was stored before data format 5 has none.
   */
  receivedAt?: string;
  /** Set if the gateway signed a time or several receipts together: the sibling hashes up to the signed root. */
  path?: string;
}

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

/** `anchored` and `unanchored` are final. `undecided` means that neither is shown yet, so ask again. */
export type AnchorStatus = "anchored" | "unanchored" | "undecided";

/** A verified proof that a bid is, or is not, in a closed round. `tuvalo verify` checks its JSON offline. */
export interface Inclusion extends MerkleProof {
  /** Set if the round is a closing round of an auction. */
  auctionIdentity?: string;
  bidHash: string;
  /** True if `anchor` shows that the round's bids were fixed before its trigger time. */
  anchored: boolean;
  /** It is enumerable, and so part of the JSON, only with `includeDenials`. */
  anchorStatus: AnchorStatus;
  anchor: Anchor | undefined;
  /** With `includeDenials`, the registry's signatures that show an unanchored round to be so. */
  denials?: Anchor["signatures"];
  /** The signatures of a registry majority on other bids than the gateways have. Only an incomplete round can have them. */
  lostAnchor?: Anchor;
  /** For an absence, all bid hashes of the round, unless `leaves` has them. They show that the leaves are sorted. */
  bidHashes?: readonly string[];
  /** The signed records between the network file and the round. */
  schedule: object;
}

export interface MerkleProof {
  included: boolean;
  /**
   * `root` is the RFC 6962 Merkle root of the round's bid hashes in ascending order. `mayBeIncomplete` means that
   * the gateways were recovered from a lost majority, so the round may lack acknowledged bids.
   */
  root: GatewaySignature & { round: number; bidCount: number; root: string; mayBeIncomplete: boolean };
  /** The bid's own leaf or, if it is absent, its at most two neighbours. */
  leaves: { index: number; bidHash: string; path: string[] }[];
}

/** Checks all of a release but its key and signature, and returns the digest that it signs. */
function parseRelease(chain: Chain, entry: ScheduleEntry, round: number, release: WireRelease | undefined) {
  if (release?.round !== BigInt(round) || release.epoch !== BigInt(entry.epoch)) {
    throw new VerificationError(`release is for round ${release?.round} of epoch ${release?.epoch}, expected round ${round} of epoch ${entry.epoch}`);
  }
  const { key, signature } = release;
  const triggerTimeMs = chain.genesis.getTriggerTimeMs(round);
  const digest = chain.startDigest("tuvalo/release/v1").addUint64(entry.epoch).addUint64(round).addUint64(triggerTimeMs).addFixed(key, G2_SIZE).sum();
  const decoded: Release = { round, epoch: entry.epoch, triggerTime: new Date(triggerTimeMs), key: encodeHex(key), signature: encodeHex(signature) };
  return { decoded, key, digest, signature };
}

/** Returns the function that verifies the release of `round`. Call it before the wait for that round: it does a quarter of the work. */
export function prepareVerifier(chain: Chain, entry: ScheduleEntry, round: number): (release: WireRelease | undefined) => Release {
  const checkKey = prepareKeyCheck(entry.publicKey, round);
  return (release) => {
    const { decoded, key, digest, signature } = parseRelease(chain, entry, round, release);
    if (!checkKey(key, digest, signature)) {
      throw new VerificationError(`round ${round}: the key or the signature does not verify under the public key of epoch ${entry.epoch}`);
    }
    return decoded;
  };
}

/**
 * Verifies the releases of consecutive rounds from `firstRound`, up to the end of that round's epoch, and returns those.
 * `getEntry` is called before the work on each release, so that it can also let the event loop run.
 */
export async function verifyReleases(chain: Chain, getEntry: (round: number) => Promise<ScheduleEntry>, firstRound: number, releases: WireRelease[]): Promise<Release[]> {
  const [batch, firstEntry, verified] = [new KeyBatch(), await getEntry(firstRound), [] as Release[]];
  for (const [index, release] of releases.entries()) {
    const round = firstRound + index;
    if (index > 0 && (release.epoch !== releases[0].epoch || (await getEntry(round)).epoch !== firstEntry.epoch)) break;
    const { decoded, key, digest, signature } = parseRelease(chain, firstEntry, round, release);
    batch.addRelease(round, key, digest, signature);
    verified.push(decoded);
  }
  if (!batch.isValid(firstEntry.publicKey)) {
    throw new VerificationError(`${verified.length} rounds from ${firstRound}: a key or a signature does not verify under the public key of epoch ${firstEntry.epoch}`);
  }
  return verified;
}

function decodeGatewaySignature({ gateway, rosterVersion, signature }: wire.Receipt | wire.BidRoot): GatewaySignature {
  return { gateway: encodeHex(gateway), rosterVersion: Number(rosterVersion), signature: encodeHex(signature) };
}

async function verifyGatewaySignature(chain: Chain, subject: string, statement: Digest, signed: GatewaySignature): Promise<void> {
  const identity = decodeHex("gateway", signed.gateway, IDENTITY_SIZE);
  const member = chain.getGateways(chain.getRoster(signed.rosterVersion)).find((gateway) => equalBytes(gateway.identity, identity));
  if (!member) throw new VerificationError(`${subject}: signer ${signed.gateway} is not a gateway of this market in roster version ${signed.rosterVersion}`);
  if (!(await verifySignature(identity, statement.addFixed(identity).addUint64(signed.rosterVersion).sum(), decodeHex("signature", signed.signature, 64)))) {
    throw new VerificationError(`${subject}: invalid signature of ${member.name}`);
  }
}

/** Keeps any digits beyond microseconds, which the verification then refuses. */
function formatReceiptTime({ seconds, nanos }: Timestamp): string {
  const fraction = String(nanos).padStart(9, "0").replace(/000$/, "");
  return `${new Date(Number(seconds) * 1000).toJSON()?.slice(0, -5)}.${fraction}Z`;
}

/** Returns the hash that starts the path of a receipt with `receivedAt`, or undefined if that is malformed. */
function computeTimeHash(chain: Chain, bidHash: string, receivedAt: string): string | undefined {
  const [, wholeSeconds, fraction] = /^(\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d)\.(\d{6})Z$/.exec(receivedAt) ?? [];
  const microseconds = Date.parse(`${wholeSeconds}Z`) * 1000 + Number(fraction);
  if (!Number.isSafeInteger(microseconds) || microseconds <= 0) return undefined;
  const statement = chain.startMarketDigest("tuvalo/receipt-times/v1").addUint64(1);
  return encodeHex(statement.addFixed(decodeHex("bidHash", bidHash, HASH_SIZE)).addUint64(microseconds).sum());
}

/** The result is unverified. */
export function decodeReceipt(message: wire.Receipt, auction?: Chain["auction"]): Receipt {
  return {
    ...(auction && { auctionIdentity: auction.identity }),
    round: Number(message.round),
    epoch: Number(message.epoch),
    trader: encodeHex(message.trader),
    bidId: encodeHex(message.bidId),
    bidHash: encodeHex(message.bidHash),
    ...(message.receivedAt && { receivedAt: formatReceiptTime(message.receivedAt) }),
    ...decodeGatewaySignature(message),
    ...(message.path.length > 0 && { path: encodeHex(message.path) }),
  };
}

export async function verifyReceipt(chain: Chain, receipt: Receipt): Promise<void> {
  chain.getRoster(receipt.rosterVersion); // An unknown roster may be what creates the market.
  if (receipt.auctionIdentity?.toLowerCase() !== chain.auction?.identity) {
    throw new VerificationError(`receipt for bid ${receipt.bidId}: it names another auction than number ${receipt.epoch}`);
  }
  const statement = chain.startMarketDigest("tuvalo/receipt/v1");
  try {
    statement.addUint64(chain.genesis.checkRound(receipt.round)).addUint64(receipt.epoch);
    statement.addFixed(decodeHex("trader", receipt.trader, IDENTITY_SIZE)).addFixed(decodeHex("bidId", receipt.bidId, BID_ID_SIZE), BID_ID_SIZE);
    statement.addFixed(decodeHex("bidHash", receipt.bidHash, HASH_SIZE));
    decodeHex("gateway", receipt.gateway, IDENTITY_SIZE);
    decodeHex("signature", receipt.signature, 64);
  } catch (cause) {
    throw new VerificationError(`receipt for bid ${receipt.bidId}: ${getMessage(cause)}`, { cause });
  }
  const [subject, path] = [`receipt for bid ${receipt.bidId}`, receipt.path?.trim().toLowerCase() ?? ""];
  if (!/^([0-9a-f]{64}){0,6}$/.test(path)) throw new VerificationError(`${subject}: path is not up to 6 hashes in hexadecimal`);
  let node = path === "" ? undefined : statement.sum();
  for (const [sibling] of path.matchAll(/.{64}/g)) node &&= sha256(hexToBytes(`01${[encodeHex(node), sibling].toSorted().join("")}`));
  await verifyGatewaySignature(chain, subject, node ? chain.startMarketDigest("tuvalo/receipt-root/v1").addFixed(node) : statement, receipt);
  // This comes last, because it also fails for the receipt of another market.
  if (receipt.receivedAt !== undefined && path.slice(0, 64) !== computeTimeHash(chain, receipt.bidHash, receipt.receivedAt)) {
    throw new VerificationError(`${subject}: receivedAt is ${receipt.receivedAt}, but the gateway has not signed that time`);
  }
}

/** Returns the root of the subtree of `size` leaves that holds leaf `index`, or undefined if `path` has another length. */
function computeMerkleRoot(bidHash: Uint8Array, index: bigint, size: bigint, path: Uint8Array[]): Uint8Array | undefined {
  const sibling = path.at(-1);
  if (size === 1n || sibling?.length !== HASH_SIZE) {
    return size === 1n && !sibling ? sha256(concatBytes(Uint8Array.of(0), bidHash)) : undefined;
  }
  const leftSize = 1n << BigInt((size - 1n).toString(2).length - 1);
  const isLeft = index < leftSize;
  const child = computeMerkleRoot(bidHash, isLeft ? index : index - leftSize, isLeft ? leftSize : size - leftSize, path.slice(0, -1));
  return child && sha256(concatBytes(Uint8Array.of(1), isLeft ? child : sibling, isLeft ? sibling : child));
}

function computeTreeRoot(bidHashes: Uint8Array[]): Uint8Array {
  if (bidHashes.length <= 1) return sha256(bidHashes.length === 0 ? new Uint8Array() : concatBytes(Uint8Array.of(0), bidHashes[0]));
  const leftSize = 2 ** (31 - Math.clz32(bidHashes.length - 1));
  return sha256(concatBytes(Uint8Array.of(1), computeTreeRoot(bidHashes.slice(0, leftSize)), computeTreeRoot(bidHashes.slice(leftSize))));
}

/** Checks that `bidHashes` are ascending, and are all leaves of `root`. */
export function checkLeaves(root: MerkleProof["root"], bidHashes: Uint8Array[]): void {
  const isSorted = bidHashes.every((hash, index) => hash.length === HASH_SIZE && (index === 0 || encodeHex(bidHashes[index - 1]) <= encodeHex(hash)));
  if (!isSorted || bidHashes.length !== root.bidCount || encodeHex(computeTreeRoot(bidHashes)) !== root.root) {
    throw new VerificationError(`round ${root.round}: bidHashes are not the sorted leaves of its root`);
  }
}

export async function verifyBidRoot(chain: Chain, round: number, root: wire.BidRoot | undefined): Promise<MerkleProof["root"]> {
  const subject = `bid root of round ${round}`;
  if (root?.round !== BigInt(round)) throw new VerificationError(`${subject} is missing`);
  const signed = { round, bidCount: Number(root.bidCount), root: encodeHex(root.root), mayBeIncomplete: root.mayBeIncomplete, ...decodeGatewaySignature(root) };
  const domain = root.mayBeIncomplete ? "tuvalo/incomplete-bid-root/v1" : "tuvalo/bid-root/v1";
  await verifyGatewaySignature(chain, subject, chain.startMarketDigest(domain).addUint64(round).addUint64(root.bidCount).addFixed(root.root), signed);
  return signed;
}

export async function verifyInclusion(chain: Chain, round: number, bidHash: string, { root, leaves }: wire.GetInclusionResponse): Promise<MerkleProof> {
  const subject = `bid root of round ${round}`;
  if (!root || leaves.length > 2) throw new VerificationError(`${subject} is missing or has more than 2 leaves`);
  // This SDK never asks for such a root, and its results could not show the label.
  if (root.isUnwitnessed) throw new VerificationError(`${subject} is labelled as unwitnessed, so a restore may still change its bids; ask for the proof again`);
  const signed = await verifyBidRoot(chain, round, root);
  if (root.bidCount === 0n && !equalBytes(root.root, computeTreeRoot([]))) throw new VerificationError(`${subject} has 0 bids, but is not that of an empty tree`);
  const decoded = leaves.map((leaf) => {
    const computed = leaf.index < root.bidCount && leaf.bidHash.length === HASH_SIZE && computeMerkleRoot(leaf.bidHash, leaf.index, root.bidCount, leaf.path);
    if (!computed || !equalBytes(computed, root.root)) throw new VerificationError(`${subject}: the path of leaf ${leaf.index} does not lead to it`);
    return { index: Number(leaf.index), bidHash: encodeHex(leaf.bidHash), path: leaf.path.map((node) => encodeHex(node)) };
  });
  const included = decoded.length === 1 && decoded[0].bidHash === bidHash;
  // Hexadecimal strings of one length sort as their bytes do.
  const smaller = decoded.findLast((leaf) => leaf.bidHash < bidHash);
  const larger = decoded.find((leaf) => leaf.bidHash > bidHash);
  if (!included && (smaller?.index ?? -1) + 1 !== (larger?.index ?? signed.bidCount)) {
    throw new VerificationError(`${subject}: the leaves are neither bid hash ${bidHash} nor its neighbours`);
  }
  return { included, root: signed, leaves: decoded };
}
