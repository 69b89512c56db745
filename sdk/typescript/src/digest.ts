// Domain-separated SHA-256 values, encoded as in the Go package internal/crypto/digest.
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { VerificationError } from "./errors.js";

/** Bytes that Web Crypto accepts, which excludes shared memory. */
export type Bytes = Uint8Array<ArrayBuffer>;

export const HASH_SIZE = 32;
export const IDENTITY_SIZE = 32;
export const G1_SIZE = 48;
export const G2_SIZE = 96;

export function encodeUint64(value: number | bigint): Bytes {
  const bytes = new Uint8Array(8);
  new DataView(bytes.buffer).setBigUint64(0, BigInt(value));
  return bytes;
}

export function encodeText(text: string): Bytes {
  return new TextEncoder().encode(text);
}

/** Decodes hexadecimal text of exactly `size` bytes. `name` describes the value in errors. */
export function decodeHex(name: string, text: unknown, size: number): Bytes {
  if (typeof text !== "string" || !new RegExp(`^[0-9a-f]{${2 * size}}$`, "i").test(text.trim())) {
    throw new TypeError(`${name} is not a string of ${2 * size} hexadecimal digits`);
  }
  return hexToBytes(text.trim());
}

export { bytesToHex as encodeHex };

export class Digest {
  readonly #hash = sha256.create();

  constructor(private readonly domain: string) {
    this.addText(domain);
  }

  addUint64(value: number | bigint): this {
    this.#hash.update(encodeUint64(value));
    return this;
  }

  /** Protobuf does not fix a field's length, and only this check keeps the encoding injective. */
  addFixed(field: Uint8Array, size = HASH_SIZE): this {
    if (field.length !== size) {
      throw new VerificationError(`${this.domain}: a field has ${field.length} bytes, expected ${size}`);
    }
    this.#hash.update(field);
    return this;
  }

  addVariable(field: Uint8Array): this {
    return this.addUint64(field.length).addFixed(field, field.length);
  }

  addText(text: string): this {
    return this.addVariable(encodeText(text));
  }

  sum(): Bytes {
    return this.#hash.digest();
  }
}
