import assert from "node:assert/strict";
import { test } from "node:test";
import { verifySignature } from "../dist/ed25519.js";
import { Genesis } from "../dist/genesis.js";
import { decodeHex, readVectors } from "./support/vectors.js";

const vectors = readVectors("ed25519");

async function checkVectors() {
  for (const { name, identity, digest, signature, valid } of vectors) {
    assert.equal(await verifySignature(decodeHex(identity), decodeHex(digest), decodeHex(signature)), valid, name);
  }
}

test("signatures get the verdicts of the Go code", checkVectors);

test("the verdicts do not depend on how strict Web Crypto is", async (context) => {
  const verify = context.mock.method(crypto.subtle, "verify", async () => false);
  await checkVectors();
  verify.mock.restore();
  context.mock.method(crypto.subtle, "importKey", () => Promise.reject(new DOMException("invalid key", "DataError")));
  await checkVectors();
});

test("a network file with an identity of small order is refused, as in Go", () => {
  for (const { identity } of vectors.filter(({ name }) => name.startsWith("A of small order"))) {
    const file = readVectors("genesis");
    assert.throws(() => new Genesis({ ...file, exchange: identity }), /small order|missing/);
    file.roster.gateways[0].identity = identity;
    assert.throws(() => new Genesis(file), /small order|missing/);
  }
});
