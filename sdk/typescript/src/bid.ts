// Sealed bids. The Go package bid draws their layout.
import { equalBytes } from "@noble/curves/utils.js";
import { hkdf } from "@noble/hashes/hkdf.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import type { Chain, ScheduleEntry } from "./chain.js";
import { decapsulate, type Encapsulation, isAuctionKey } from "./curve.js";
import { type Bytes, decodeHex, encodeHex, encodeText, encodeUint64, G1_SIZE } from "./digest.js";
import { getSubtleCrypto, type TraderKey, verifySignature } from "./ed25519.js";
import { RefusalError, VerificationError } from "./errors.js";
import type { SealedBid } from "./sealed.js";

/** The largest payload, in bytes. */
export const MAX_PAYLOAD_SIZE = 16384;
export const BID_ID_SIZE = 16;

const [ROUND_FORMAT, AUCTION_FORMAT] = [1, 2];
const MIN_SIZE_CLASS = 256;
const [ROUND_OFFSET, EPOCH_OFFSET, TRADER_OFFSET, ID_OFFSET, POINT_OFFSET] = [1, 9, 17, 49, 65];
const NONCE_SIZE = 12;
const LENGTH_SIZE = 2;
const HEADER_SIZE = POINT_OFFSET + G1_SIZE + NONCE_SIZE;
const [TAG_SIZE, SIGNATURE_SIZE] = [16, 64];
const OVERHEAD = HEADER_SIZE + LENGTH_SIZE + TAG_SIZE + SIGNATURE_SIZE;

export interface OpenedBid {
  /** A bid is invalid if its trader sealed it wrongly. */
  status: "ok" | "invalid";
  /** In hexadecimal. It is empty for an invalid bid. */
  payload: string;
}

/** A string is encoded as UTF-8. */
export type Payload = Uint8Array | string;

/** The part of sealing that needs no payload. It seals any number of one trader's bids for one round. */
export interface PreparedSeal {
  readonly round: number;
  /** Each call returns other bytes, so a retry must submit the same `SealedBid` again. `id` is 32 hexadecimal digits; the default is time-ordered. */
  seal(payload: Payload, id?: string): Promise<SealedBid>;
}

/** Returns the length to which a payload is padded: a power of two, at least 256. */
function getSizeClass(payloadSize: number): number {
  return 2 ** (32 - Math.clz32(Math.max(payloadSize, MIN_SIZE_CLASS) - 1));
}

async function computeHash(data: Bytes): Promise<Bytes> {
  return new Uint8Array(await getSubtleCrypto().digest("SHA-256", data));
}

/** Restores a sealed bid from its `bytes`. It checks the layout, but not the signature. */
export async function parseBid(data: Uint8Array): Promise<SealedBid> {
  const bytes = new Uint8Array(data);
  const sizeClass = bytes.length - OVERHEAD;
  if ((bytes[0] !== ROUND_FORMAT && bytes[0] !== AUCTION_FORMAT) || sizeClass !== getSizeClass(sizeClass) || sizeClass > MAX_PAYLOAD_SIZE) {
    const expected = `version ${ROUND_FORMAT} or ${AUCTION_FORMAT}, and ${OVERHEAD} bytes plus a power of two from ${MIN_SIZE_CLASS} to ${MAX_PAYLOAD_SIZE}`;
    throw new RefusalError("malformed", `sealed bid has format version ${bytes[0]} and ${bytes.length} bytes, expected ${expected}`);
  }
  const view = new DataView(bytes.buffer);
  return {
    round: Number(view.getBigUint64(ROUND_OFFSET)),
    epoch: Number(view.getBigUint64(EPOCH_OFFSET)),
    ...(bytes[0] === AUCTION_FORMAT && { isAuction: true }),
    trader: encodeHex(bytes.subarray(TRADER_OFFSET, ID_OFFSET)),
    id: encodeHex(bytes.subarray(ID_OFFSET, POINT_OFFSET)),
    hash: encodeHex(await computeHash(bytes)),
    bytes,
  };
}

/** Returns the plaintext: the payload's length, the payload and zeros up to its size class. */
export function padPayload(payload: Payload): Bytes {
  const bytes = typeof payload === "string" ? encodeText(payload) : payload;
  // Unlike instanceof, the tag also matches an array of another realm.
  if (Object.prototype.toString.call(bytes) !== "[object Uint8Array]") {
    throw new TypeError(`payload is of type ${typeof payload}, expected a Uint8Array or a string`);
  }
  if (bytes.length > MAX_PAYLOAD_SIZE) {
    throw new RefusalError("oversized", `payload has ${bytes.length} bytes, expected at most ${MAX_PAYLOAD_SIZE}`);
  }
  const plaintext = new Uint8Array(LENGTH_SIZE + getSizeClass(bytes.length));
  new DataView(plaintext.buffer).setUint16(0, bytes.length);
  plaintext.set(bytes, LENGTH_SIZE);
  return plaintext;
}

/** The Unix time in milliseconds (6 bytes), then random bytes. Gateways check such IDs for reuse most cheaply. */
function createBidId(): Uint8Array {
  const time = encodeUint64(Date.now()).subarray(2);
  return concatBytes(time, randomBytes(BID_ID_SIZE - time.length));
}

/** The epoch of a round, or what stands for it in the bids of an auction. */
export type KeySource = Pick<ScheduleEntry, "epoch" | "epochHash" | "publicKey">;

export function getAuctionKeySource({ number, identity, publicKey }: NonNullable<Chain["auction"]>): KeySource {
  return { epoch: number, epochHash: hexToBytes(identity), publicKey: hexToBytes(publicKey) };
}

/** Only test vectors pass `nonce`. */
export type SealPlaintext = (plaintext: Bytes, id?: string, nonce?: Bytes) => Promise<SealedBid>;

async function deriveKey(chain: Chain, entry: KeySource, round: number, trader: Uint8Array, { point, pairingValue }: Encapsulation) {
  const info = chain.startDigest("tuvalo/bid-key/v1").addFixed(entry.epochHash).addUint64(round).addFixed(trader).addFixed(point, G1_SIZE);
  return getSubtleCrypto().importKey("raw", hkdf(sha256, pairingValue, undefined, info.sum(), 32), "AES-GCM", false, ["encrypt", "decrypt"]);
}

async function computeSignedDigest(chain: Chain, unsigned: Bytes): Promise<Bytes> {
  return chain.startMarketDigest("tuvalo/bid/v1").addFixed(await computeHash(unsigned)).sum();
}

export async function isSignedForMarket(chain: Chain, bid: SealedBid): Promise<boolean> {
  const digest = await computeSignedDigest(chain, new Uint8Array(bid.bytes.subarray(0, -SIGNATURE_SIZE)));
  return verifySignature(hexToBytes(bid.trader), digest, bid.bytes.slice(-SIGNATURE_SIZE));
}

/** Opens `bid` as the exchange does, with the verified key of its round. `entry` covers that round. */
export async function openBid(chain: Chain, entry: KeySource, bid: SealedBid, roundKey: string): Promise<OpenedBid> {
  const [unsigned, trader] = [new Uint8Array(bid.bytes.subarray(0, -SIGNATURE_SIZE)), hexToBytes(bid.trader)];
  if (!(await isSignedForMarket(chain, bid)) || bid.epoch !== entry.epoch) {
    throw new VerificationError(`bid ${bid.id} is not signed by its trader for this market and for epoch ${entry.epoch}`);
  }
  const invalid: OpenedBid = { status: "invalid", payload: "" };
  const [header, point] = [unsigned.subarray(0, HEADER_SIZE), unsigned.subarray(POINT_OFFSET, POINT_OFFSET + G1_SIZE)];
  const pairingValue = decapsulate(point, hexToBytes(roundKey));
  if (!pairingValue) return invalid;
  const key = await deriveKey(chain, entry, bid.round, trader, { point, pairingValue });
  const parameters = { name: "AES-GCM", iv: header.subarray(-NONCE_SIZE), additionalData: header };
  const plaintext = await crypto.subtle.decrypt(parameters, key, unsigned.subarray(HEADER_SIZE)).catch(() => undefined);
  if (!plaintext) return invalid;
  const payload = new Uint8Array(plaintext).subarray(LENGTH_SIZE, LENGTH_SIZE + new DataView(plaintext).getUint16(0));
  return equalBytes(padPayload(payload), new Uint8Array(plaintext)) ? { status: "ok", payload: encodeHex(payload) } : invalid;
}

/** Throws unless `key` is the released key of `auction`. `openBid` then opens that auction's bids with it. */
export function checkAuctionKey(auction: NonNullable<Chain["auction"]>, key: Uint8Array): void {
  const { publicKey, epochHash } = getAuctionKeySource(auction);
  if (!isAuctionKey(publicKey, epochHash, key)) throw new VerificationError(`the key is not that of auction "${auction.name}"`);
}

/** Derives the key of `encapsulation` for `trader`, and returns a function that encrypts and signs with it. */
export async function createSealFunction(
  chain: Chain, entry: KeySource, round: number, trader: TraderKey, encapsulation: Encapsulation,
): Promise<SealPlaintext> {
  const [identity, { point }] = [hexToBytes(trader.identity), encapsulation];
  const key = await deriveKey(chain, entry, round, identity, encapsulation);
  const prefix = concatBytes(Uint8Array.of(chain.auction ? AUCTION_FORMAT : ROUND_FORMAT), encodeUint64(round), encodeUint64(entry.epoch), identity);
  return async (plaintext, id, nonce = randomBytes(NONCE_SIZE)) => {
    const header = concatBytes(prefix, id === undefined ? createBidId() : decodeHex("bid ID", id, BID_ID_SIZE), point, nonce);
    const ciphertext = await crypto.subtle.encrypt({ name: "AES-GCM", iv: nonce, additionalData: header }, key, plaintext);
    const unsigned = concatBytes(header, new Uint8Array(ciphertext));
    const signature = await trader.sign(await computeSignedDigest(chain, unsigned));
    return parseBid(concatBytes(unsigned, signature));
  };
}
