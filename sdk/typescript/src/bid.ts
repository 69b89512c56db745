// Sealed bids. The Go package bid draws their layout.
import { hkdf } from "@noble/hashes/hkdf.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import type { ScheduleEntry } from "./chain.js";
import { type Bytes, decodeHex, Digest, encodeHex, encodeText, encodeUint64, G1_SIZE } from "./digest.js";
import { getSubtleCrypto, type TraderKey } from "./ed25519.js";
import { RefusalError } from "./errors.js";
import type { SealedBid } from "./sealed.js";

/** The largest payload, in bytes. */
export const MAX_PAYLOAD_SIZE = 16384;
export const BID_ID_SIZE = 16;

const FORMAT_VERSION = 1;
const MIN_SIZE_CLASS = 256;
const [ROUND_OFFSET, EPOCH_OFFSET, TRADER_OFFSET, ID_OFFSET, POINT_OFFSET] = [1, 9, 17, 49, 65];
const NONCE_SIZE = 12;
const LENGTH_SIZE = 2;
/** The header, the payload's length, the GCM tag and the signature. */
const OVERHEAD = POINT_OFFSET + G1_SIZE + NONCE_SIZE + LENGTH_SIZE + 16 + 64;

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
  if (bytes[0] !== FORMAT_VERSION || sizeClass !== getSizeClass(sizeClass) || sizeClass > MAX_PAYLOAD_SIZE) {
    const expected = `version ${FORMAT_VERSION} and ${OVERHEAD} bytes plus a power of two from ${MIN_SIZE_CLASS} to ${MAX_PAYLOAD_SIZE}`;
    throw new RefusalError("malformed", `sealed bid has format version ${bytes[0]} and ${bytes.length} bytes, expected ${expected}`);
  }
  const view = new DataView(bytes.buffer);
  return {
    round: Number(view.getBigUint64(ROUND_OFFSET)),
    epoch: Number(view.getBigUint64(EPOCH_OFFSET)),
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

/** Only test vectors pass `nonce`. */
export type SealPlaintext = (plaintext: Bytes, id?: string, nonce?: Bytes) => Promise<SealedBid>;

/** Derives the key of `encapsulation` for `trader`, and returns a function that encrypts and signs with it. */
export async function createSealFunction(
  networkId: Uint8Array,
  entry: ScheduleEntry,
  round: number,
  trader: TraderKey,
  { point, pairingValue }: { point: Uint8Array; pairingValue: Uint8Array },
): Promise<SealPlaintext> {
  const identity = hexToBytes(trader.identity);
  const info = new Digest("tuvalo/bid-key/v1").addFixed(networkId).addFixed(entry.epochHash).addUint64(round).addFixed(identity).addFixed(point, G1_SIZE);
  const key = await getSubtleCrypto().importKey("raw", hkdf(sha256, pairingValue, undefined, info.sum(), 32), "AES-GCM", false, ["encrypt"]);
  const prefix = concatBytes(Uint8Array.of(FORMAT_VERSION), encodeUint64(round), encodeUint64(entry.epoch), identity);
  return async (plaintext, id, nonce = randomBytes(NONCE_SIZE)) => {
    const header = concatBytes(prefix, id === undefined ? createBidId() : decodeHex("bid ID", id, BID_ID_SIZE), point, nonce);
    const ciphertext = await crypto.subtle.encrypt({ name: "AES-GCM", iv: nonce, additionalData: header }, key, plaintext);
    const unsigned = concatBytes(header, new Uint8Array(ciphertext));
    const signature = await trader.sign(new Digest("tuvalo/bid/v1").addFixed(networkId).addFixed(await computeHash(unsigned)).sum());
    return parseBid(concatBytes(unsigned, signature));
  };
}
