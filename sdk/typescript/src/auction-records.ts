// The excerpts of the auction log that show one auction. The Go package internal/protocol/auction defines their encoding.
import { equalBytes } from "@noble/curves/utils.js";
import { type Chain, verifyVotes } from "./chain.js";
import { type Bytes, Digest, encodeHex, G1_SIZE, HASH_SIZE } from "./digest.js";
import { VerificationError } from "./errors.js";
import type { Vote } from "./generated/tuvalo/v1/network_pb.js";
import { computeRosterHash } from "./roster.js";

const [FORMAT_VERSION, SUBSTITUTED_VERSION] = [1, 2];
const SIGNATURE_SIZE = 64;
const [CHANGE_KIND, LOCK_KIND, OMISSION_KIND] = [1, 2, 4];
const ACTIONS = [undefined, "create", "postpone", "halt", "resume", "cancel"] as const;

export interface AuctionPermissions {
  postpone: boolean;
  halt: boolean;
  cancel: boolean;
}

/** What the exchange can do with an auction. The keypers enforce it, and a key that is released under other terms opens no bid. */
export interface AuctionTerms {
  earliestRound: number;
  latestRound: number;
  beforeClose: AuctionPermissions;
  afterClose: AuctionPermissions;
}

/** `cancelled` and `locked` are final. A locked auction opens at its opening round. */
export type AuctionStatus = "scheduled" | "halted" | "cancelled" | "locked";

/** An auction as its final records show it. One that is scheduled or halted may have changed since. */
export interface Auction {
  name: string;
  /** Its bids and receipts have it as their `epoch`. */
  number: number;
  /** The digest of the market, the name, the key and the terms, to which bids are sealed. */
  identity: string;
  publicKey: string;
  terms: AuctionTerms;
  version: number;
  status: AuctionStatus;
  /** The last change is a halt, so the auction takes no bids. Unlike the status, this outlasts the lock. */
  halted: boolean;
  /** Ascending. New bids name the last, and the bids of all of them count. */
  closingRounds: number[];
  /** For a halted auction, the latest round. */
  openingRound: number;
  /** One gateway's unsigned list of the closing rounds that may have lost bids in a recovery. Submit your bids again if it is not empty. */
  incompleteClosingRounds?: number[];
  /** One gateway's word that an earlier command of the exchange may still change the auction, once enough keypers are up. */
  undecided?: boolean;
  /** One gateway's word that the auction takes no bids and cannot open, because its committee or its release was lost. */
  keyLost?: boolean;
  /** Set once the auction is locked. */
  lockNumber?: number;
}

class Reader {
  offset = 0;

  constructor(readonly bytes: Uint8Array) {}

  readBytes(size: number): Uint8Array {
    if ((this.offset += size) > this.bytes.length) throw new VerificationError("an auction record is truncated");
    return this.bytes.subarray(this.offset - size, this.offset);
  }

  /** A value above 2^53 is rounded, which changes no digest: those are computed from the bytes. */
  readInteger(size = 8): number {
    return this.readBytes(size).reduce((value, byte) => value * 256 + byte, 0);
  }

  readList<T>(readItem: () => T): T[] {
    return Array.from({ length: this.readInteger(2) }, readItem);
  }

  readVotes(): Vote[] {
    return this.readList(() => ({ $typeName: "tuvalo.v1.Vote", index: this.readInteger(2), signature: this.readBytes(SIGNATURE_SIZE) }));
  }

  /** Returns the bytes that have been read since `start`. */
  getBytesFrom(start: number): Uint8Array {
    return this.bytes.subarray(start, this.offset);
  }
}

function readPermissions(reader: Reader): AuctionPermissions {
  const bits = reader.readInteger(1);
  return { postpone: (bits & 1) !== 0, halt: (bits & 2) !== 0, cancel: (bits & 4) !== 0 };
}

/** Returns the auction after one command. */
function applyChange(chain: Chain, reader: Reader, current: Auction | undefined): Auction {
  const [number, start] = [reader.readInteger(), reader.offset];
  const [marketId, name] = [reader.readBytes(HASH_SIZE), new TextDecoder().decode(reader.readBytes(reader.readInteger(2)))];
  const [publicKey, earliestRound, latestRound] = [encodeHex(reader.readBytes(G1_SIZE)), reader.readInteger(), reader.readInteger()];
  const terms = { earliestRound, latestRound, beforeClose: readPermissions(reader), afterClose: readPermissions(reader) };
  const identity = encodeHex(chain.startDigest("tuvalo/auction/v1").addVariable(reader.getBytesFrom(start)).sum());
  const [version, action, closingRound, openingRound] = [reader.readInteger(), ACTIONS[reader.readInteger(1)], reader.readInteger(), reader.readInteger()];
  reader.readInteger(); // The command's last round.
  reader.readBytes(reader.readInteger(2) + SIGNATURE_SIZE);
  if (!equalBytes(marketId, chain.getMarketId())) throw new VerificationError(`auction "${name}" belongs to another market`);
  if (version !== (current?.version ?? 0) + 1 || identity !== (current?.identity ?? identity)) {
    throw new VerificationError(`version ${version} of auction "${name}" does not follow the preceding excerpt`);
  }
  const { closingRounds = [], openingRound: previousRound = 0 } = current ?? {};
  const next = { name, number, identity, publicKey, terms, version, closingRounds, halted: action === "halt" };
  if (action === "halt") return { ...next, status: "halted", openingRound: latestRound };
  if (action === "cancel") return { ...next, status: "cancelled", openingRound: previousRound };
  if (!action) throw new VerificationError(`version ${version} of auction "${name}" has an unknown action`);
  return { ...next, status: "scheduled", closingRounds: [...new Set([...closingRounds, closingRound])], openingRound };
}

function applyLock(reader: Reader, current: Auction | undefined): Auction {
  const [number, , identity, version] = [reader.readInteger(), reader.readInteger(), encodeHex(reader.readBytes(HASH_SIZE)), reader.readInteger()];
  const [openingRound, closingRounds] = [reader.readInteger(), reader.readList(() => reader.readInteger())];
  reader.readBytes(8 + HASH_SIZE); // The sharing. An auction's key verifies without it.
  if (identity !== current?.identity || version !== current.version) throw new VerificationError(`lock ${number} does not follow the preceding excerpt`);
  return { ...current, status: "locked", closingRounds, openingRound, lockNumber: number };
}

async function verifyRecordVotes(chain: Chain, reader: Reader, subject: string, hash: Bytes, [recordVersion, committeeVersion, successorVersion]: number[]): Promise<void> {
  const [probeVotes, registryVersion, registryVotes] = [reader.readVotes(), reader.readInteger(), reader.readVotes()];
  const [committeeVotes, successorVotes] = [reader.readVotes(), reader.readVotes()];
  const takeover = reader.bytes[0] === SUBSTITUTED_VERSION && { version: reader.readInteger(), approvals: reader.readVotes() };
  if (reader.offset < reader.bytes.length || committeeVersion > successorVersion || successorVersion > recordVersion || recordVersion > registryVersion) {
    throw new VerificationError(`${subject} has trailing bytes or decreasing roster versions`);
  }
  const verifyRegistry = async (version: number, votes: Vote[], digest: Digest) => {
    const { registries } = chain.getRoster(version);
    await verifyVotes(subject, registries, votes, digest.sum(), Math.floor(registries.length / 2) + 1);
  };
  const verifyCommittee = async (version: number, votes: Vote[], message = hash) => {
    const { keypers, threshold } = chain.getRoster(version);
    await verifyVotes(subject, keypers, votes, message, threshold);
  };
  const verifyKeypers = async () => {
    if (!takeover) return Promise.all([verifyCommittee(committeeVersion, committeeVotes), successorVersion === committeeVersion || verifyCommittee(successorVersion, successorVotes)]);
    // The keypers of the registry's roster have voted in place of a committee that was lost.
    if (takeover.version < successorVersion || takeover.version > registryVersion) throw new VerificationError(`${subject} has a takeover by roster version ${takeover.version}`);
    const approval = chain.startDigest("tuvalo/auction-takeover/v1").addFixed(computeRosterHash(chain.getRoster(takeover.version))).sum();
    return Promise.all([verifyCommittee(registryVersion, takeover.approvals, approval), verifyCommittee(registryVersion, committeeVotes)]);
  };
  await Promise.all([
    verifyRegistry(registryVersion, registryVotes, new Digest("tuvalo/auction-decision/v1").addFixed(hash).addUint64(registryVersion)),
    verifyRegistry(recordVersion, probeVotes, new Digest("tuvalo/auction-probe/v1").addFixed(hash)),
    verifyKeypers(),
  ]);
}

async function applyExcerpt(chain: Chain, excerpt: Uint8Array, previous: Auction | undefined): Promise<Auction | undefined> {
  const reader = new Reader(excerpt);
  if (![FORMAT_VERSION, SUBSTITUTED_VERSION].includes(reader.readInteger(1))) {
    throw new VerificationError(`an auction record has format version ${excerpt[0]}, expected ${FORMAT_VERSION} or ${SUBSTITUTED_VERSION}`);
  }
  const subject = `auction record ${reader.readInteger()}`;
  reader.readBytes(HASH_SIZE + 8); // The preceding record's hash, and the round.
  const rosterVersions = [reader.readInteger(), reader.readInteger(), reader.readInteger()];
  chain.getRoster(rosterVersions[0]); // An unknown roster may be what creates the market.
  const hash = chain.startDigest("tuvalo/auction-record/v1").addFixed(reader.getBytesFrom(1), reader.offset - 1);
  let current = previous;
  reader.readList(() => {
    const [start, kind] = [reader.offset, reader.readInteger(1)];
    if (kind === OMISSION_KIND) return hash.addFixed(reader.readBytes(HASH_SIZE));
    if (kind !== CHANGE_KIND && kind !== LOCK_KIND) throw new VerificationError(`${subject} shows an operation of kind ${kind}`);
    if (current?.status === "locked" || current?.status === "cancelled") throw new VerificationError(`${subject} continues an auction that is ${current.status}`);
    current = kind === CHANGE_KIND ? applyChange(chain, reader, current) : applyLock(reader, current);
    return hash.addFixed(new Digest("tuvalo/auction-operation/v1").addVariable(reader.getBytesFrom(start)).sum());
  });
  await verifyRecordVotes(chain, reader, subject, hash.sum(), rosterVersions);
  return current;
}

/**
 * Returns the auction `name` of the chain's market. It checks that each excerpt is final, and that no version is missing. Unlike the Go code, it leaves the
 * exchange's signatures and the rules of the terms to the threshold of keypers that has voted, which could open the bids in any case.
 */
export async function verifyHistory(chain: Chain, name: string, excerpts: Uint8Array[]): Promise<Auction> {
  let current: Auction | undefined;
  for (const excerpt of excerpts) current = await applyExcerpt(chain, excerpt, current);
  if (current?.name !== name) throw new VerificationError(`the records do not show auction "${name}"`);
  return current;
}
