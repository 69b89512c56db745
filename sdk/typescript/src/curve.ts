// The BLS12-381 operations of sealing and of verifying a release.
import { mulAddUnsafe } from "@noble/curves/abstract/curve.js";
import type { Fp12 as GT } from "@noble/curves/abstract/tower.js";
import { bls12_381 as bls } from "@noble/curves/bls12-381.js";
import { bytesToNumberBE, concatBytes, equalBytes, randomBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { encodeUint64, G1_SIZE, G2_SIZE } from "./digest.js";
import { getMessage, VerificationError } from "./errors.js";

const { Fp, Fp12, Fr } = bls.fields;

type G1 = typeof bls.G1.Point.BASE;
type G2 = typeof bls.G2.Point.BASE;

/** The RFC 9380 domain separation tags. The first is that of drand's scheme pedersen-bls-unchained. */
const ROUND_TAG = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_NUL_";
const AUCTION_TAG = "TUVALO_AUCTION_V1_BLS12381G2_XMD:SHA-256_SSWU_RO_";
const RELEASE_TAG = "TUVALO_RELEASE_V1_BLS12381G2_XMD:SHA-256_SSWU_RO_";

/** The library's decoder checks the encoding, the curve and the subgroup, but accepts the identity. */
function parsePoint<Point extends G1 | G2>(name: string, encoded: Uint8Array, size: number, decode: (bytes: Uint8Array) => Point): Point {
  try {
    if (encoded.length !== size) throw new Error(`${encoded.length} bytes, expected ${size}`);
    const point = decode(encoded);
    if (point.is0()) throw new Error("point is the identity");
    if (!equalBytes(point.toBytes(), encoded)) throw new Error("the encoding is not canonical");
    return point;
  } catch (cause) {
    throw new VerificationError(`${name}: ${getMessage(cause)}`, { cause });
  }
}

function parsePublicKey(encoded: Uint8Array): G1 {
  return parsePoint("epoch public key", encoded, G1_SIZE, (bytes) => bls.G1.Point.fromBytes(bytes));
}

function parseSignature(name: string, encoded: Uint8Array): G2 {
  return parsePoint(name, encoded, G2_SIZE, (bytes) => bls.G2.Point.fromBytes(bytes));
}

function hashRound(round: number): G2 {
  return bls.longSignatures.hash(sha256(encodeUint64(round)), ROUND_TAG);
}

function hashAuction(identity: Uint8Array): G2 {
  return bls.longSignatures.hash(identity, AUCTION_TAG);
}

export function isAuctionKey(publicKey: Uint8Array, identity: Uint8Array, key: Uint8Array): boolean {
  return bls.longSignatures.verify(parseSignature("auction key", key), hashAuction(identity), parsePublicKey(publicKey));
}

function drawCoefficient(): bigint {
  return bytesToNumberBE(randomBytes(16)) + 1n;
}

/**
 * Returns a function that checks a round key and the signature on `releaseDigest` with one pairing equation, on a random
 * combination of the two. The work that needs no release is done here, so it can precede the trigger.
 */
export function prepareKeyCheck(publicKey: Uint8Array, round: number): (key: Uint8Array, releaseDigest: Uint8Array, signature: Uint8Array) => boolean {
  const coefficient = drawCoefficient();
  const [parsedKey, roundTerm] = [parsePublicKey(publicKey), hashRound(round).multiplyUnsafe(coefficient)];
  return (key, releaseDigest, signature) => {
    const signatures = parseSignature("round key", key).multiplyUnsafe(coefficient).add(parseSignature("signature", signature));
    return bls.longSignatures.verify(signatures, roundTerm.add(bls.longSignatures.hash(releaseDigest, RELEASE_TAG)), parsedKey);
  };
}

/** Checks the keys and signatures of several releases of one epoch with one pairing equation. Each has its own random coefficient. */
export class KeyBatch {
  readonly #signatures: G2[] = [];
  readonly #messages: G2[] = [];

  addRelease(round: number, key: Uint8Array, releaseDigest: Uint8Array, signature: Uint8Array): void {
    this.#signatures.push(parseSignature("round key", key), parseSignature("signature", signature));
    this.#messages.push(hashRound(round), bls.longSignatures.hash(releaseDigest, RELEASE_TAG));
  }

  isValid(publicKey: Uint8Array): boolean {
    const coefficients = this.#messages.map(drawCoefficient);
    const [signature, message] = [this.#signatures, this.#messages].map((points) => mulAddUnsafe(bls.G2.Point, points, coefficients));
    return bls.longSignatures.verify(signature, message, parsePublicKey(publicKey));
  }
}

// The comb of the Go package internal/crypto/curve. Let z be the absolute value of the curve parameter. Every scalar is a sum of
// ±2^column·z^row over 64 columns and 4 rows, and the Frobenius map raises an element of GT to the power −z. So a power
// costs 64 squarings and 64 multiplications, in the same sequence for every scalar.
const CURVE_PARAMETER = 0xd201000000010000n;
const ROW_WEIGHTS = [0n, 1n, 2n, 3n].map((row) => CURVE_PARAMETER ** row);
const COLUMN_COUNT = 64n;
/** The scalar whose terms are all positive. */
const COMB_OFFSET = ROW_WEIGHTS.reduce((sum, weight) => sum + weight * (2n ** COLUMN_COUNT - 1n), 0n);

/** Returns the 16 products of the base to the powers ±z^row. Bit `row` of the index is 1 for a positive sign. */
function buildCombTable(base: GT): GT[] {
  let table = [Fp12.conjugate(base), base];
  for (let factor = base; table.length < 2 ** ROW_WEIGHTS.length; ) {
    factor = Fp12.conjugate(Fp12.frobeniusMap(factor, 1));
    const positive = table.map((entry) => Fp12.mul(entry, factor));
    table = [...positive.map((entry) => Fp12.conjugate(entry)).toReversed(), ...positive];
  }
  return table;
}

function raiseWithComb(table: GT[], scalar: bigint): GT {
  // A bit b stands for the sign 2b − 1.
  const recoded = Fr.div(Fr.create(scalar + COMB_OFFSET), 2n);
  const digits = ROW_WEIGHTS.map((weight) => (recoded / weight) % CURVE_PARAMETER);
  let power = Fp12.ONE;
  for (let column = COLUMN_COUNT - 1n; column >= 0n; column--) {
    const index = digits.reduce((bits, digit, row) => bits | (Number((digit >> column) & 1n) << row), 0);
    power = Fp12.mul(Fp12._cyclotomicSquare(power), table[index]);
  }
  return power;
}

/** gnark-crypto's encoding, which starts with the highest coefficient. */
function encodePairingValue(value: GT): Uint8Array {
  const coefficients = [value.c1, value.c0].flatMap(({ c0, c1, c2 }) => [c2, c1, c0]).flatMap(({ c0, c1 }) => [c1, c0]);
  return concatBytes(...coefficients.map((coefficient) => Fp.toBytes(coefficient)));
}

export interface Encapsulation {
  point: Uint8Array;
  pairingValue: Uint8Array;
}

/** Returns the pairing value of an encapsulation under a verified round key, or undefined if `point` is invalid. */
export function decapsulate(point: Uint8Array, roundKey: Uint8Array): Uint8Array | undefined {
  const key = parseSignature("round key", roundKey);
  try {
    return encodePairingValue(bls.pairing(parsePoint("encapsulation", point, G1_SIZE, (bytes) => bls.G1.Point.fromBytes(bytes)), key));
  } catch (error) {
    if (error instanceof VerificationError) return undefined;
    throw error;
  }
}

/** Makes Boneh-Franklin encapsulations for one round or auction. It holds no secret. */
export class Encapsulator {
  readonly #table: GT[];

  /** Computes the one pairing that all encapsulations for `target` share. It is a round, or an auction's identity. */
  constructor(publicKey: Uint8Array, target: number | Uint8Array) {
    this.#table = buildCombTable(bls.pairing(parsePublicKey(publicKey), typeof target === "number" ? hashRound(target) : hashAuction(target)));
  }

  /** Only test vectors pass `scalar`. */
  encapsulate(scalar = bytesToNumberBE(bls.utils.randomSecretKey())): Encapsulation {
    return { point: bls.G1.Point.BASE.multiply(scalar).toBytes(), pairingValue: encodePairingValue(raiseWithComb(this.#table, scalar)) };
  }
}
