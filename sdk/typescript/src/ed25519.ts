// Ed25519 through Web Crypto, which is constant time and keeps private keys out of JavaScript memory.
import { base64Decode } from "@bufbuild/protobuf/wire";
import { ed25519 } from "@noble/curves/ed25519.js";
import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { type Bytes, encodeHex, IDENTITY_SIZE } from "./digest.js";
import { getMessage } from "./errors.js";

/** The DER prefix that makes a seed a PKCS #8 key (RFC 8410). */
const PKCS8_PREFIX = "302e020100300506032b657004220420";
const SEED_SIZE = 32;
const SIGNATURE_SIZE = 64;
/** Without the sign bit, every encoding of the eight points of small order: y = 0, 1, p − 1, p and p + 1, and the two y of order 8. */
const SMALL_ORDER_KEYS = new Set([
  ...["00", "01"].map((low) => low + "00".repeat(31)),
  ...["ec", "ed", "ee"].map((low) => `${low}${"ff".repeat(30)}7f`),
  "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
  "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
]);
const PEM_PATTERN = /-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----/;

export function getSubtleCrypto(): SubtleCrypto {
  if (!crypto.subtle) {
    throw new Error("Web Crypto is unavailable: serve the page over HTTPS or from localhost");
  }
  return crypto.subtle;
}

/** Reports whether `identity` encodes a point whose order divides 8. Anyone can sign for such a key. */
export function hasSmallOrder(identity: Uint8Array): boolean {
  return SMALL_ORDER_KEYS.has(encodeHex(identity.map((byte, index) => (index === 31 ? byte & 0x7f : byte))));
}

/**
 * Applies the rule of the Go code: ZIP 215, except that an identity of small order signs nothing. Web Crypto is faster, but
 * each runtime refuses a different part of the signatures that ZIP 215 accepts, so only its acceptance is final.
 */
export async function verifySignature(identity: Uint8Array, digest: Bytes, signature: Uint8Array): Promise<boolean> {
  if (identity.length !== IDENTITY_SIZE || signature.length !== SIGNATURE_SIZE || hasSmallOrder(identity)) return false;
  const isAccepted = await getSubtleCrypto()
    .importKey("raw", identity.slice(), "Ed25519", false, ["verify"])
    .then((key) => crypto.subtle.verify("Ed25519", key, signature.slice(), digest))
    .catch(() => false);
  return isAccepted || ed25519.verify(signature, digest, identity, { zip215: true });
}

/** A trader's Ed25519 key. The private key cannot be read back from it. */
export class TraderKey {
  readonly #privateKey: CryptoKey;

  private constructor(
    /** The public key in hexadecimal, which the exchange enrols. */
    readonly identity: string,
    privateKey: CryptoKey,
  ) {
    this.#privateKey = privateKey;
  }

  /** Reads the contents of a key file (PEM, PKCS #8), as `tuvalo key generate` writes it. */
  static async fromPem(text: string): Promise<TraderKey> {
    const body = PEM_PATTERN.exec(text)?.[1];
    if (body === undefined) {
      throw new TypeError('trader key has no PEM block "PRIVATE KEY"; pass the contents of the key file');
    }
    return TraderKey.#importPkcs8(() => base64Decode(body).slice());
  }

  /** Derives the key from a secret 32-byte seed. */
  static async fromSeed(seed: Uint8Array): Promise<TraderKey> {
    if (seed.length !== SEED_SIZE) {
      throw new TypeError(`seed has ${seed.length} bytes, expected ${SEED_SIZE}`);
    }
    return TraderKey.#importPkcs8(() => concatBytes(hexToBytes(PKCS8_PREFIX), seed));
  }

  /** Uses a Web Crypto key pair, for example a non-extractable one that is kept in IndexedDB. */
  static async fromKeyPair({ publicKey, privateKey }: CryptoKeyPair): Promise<TraderKey> {
    if (privateKey.algorithm.name !== "Ed25519") {
      throw new TypeError(`key pair has the algorithm ${privateKey.algorithm.name}, expected Ed25519`);
    }
    return new TraderKey(encodeHex(new Uint8Array(await crypto.subtle.exportKey("raw", publicKey))), privateKey);
  }

  static async #importPkcs8(getEncoding: () => Bytes): Promise<TraderKey> {
    const subtle = getSubtleCrypto();
    const importKey = (extractable: boolean) => subtle.importKey("pkcs8", getEncoding(), "Ed25519", extractable, ["sign"]);
    try {
      // Only the JWK export yields the public key of a private key.
      const { x = "" } = await subtle.exportKey("jwk", await importKey(true));
      return new TraderKey(encodeHex(base64Decode(x)), await importKey(false));
    } catch (cause) {
      throw new TypeError(`import the trader key as Ed25519: ${getMessage(cause)}`, { cause });
    }
  }

  /** @internal */
  async sign(digest: Bytes): Promise<Bytes> {
    return new Uint8Array(await crypto.subtle.sign("Ed25519", this.#privateKey, digest));
  }
}
