// The batched verification of a backlog of releases.
import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { bls12_381 as bls } from "@noble/curves/bls12-381.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { Chain } from "../dist/chain.js";
import { Scope } from "../dist/deadline.js";
import { encodeUint64 } from "../dist/digest.js";
import { ReleaseSchema } from "../dist/generated/tuvalo/v1/network_pb.js";
import { Genesis } from "../dist/genesis.js";
import { streamReleases } from "../dist/releases.js";
import { verifyReleases } from "../dist/statements.js";
import { encodeHex, readVectors } from "./support/vectors.js";

const chain = new Chain(new Genesis(readVectors("genesis")));
const { longSignatures } = bls;
const SECOND_EPOCH_ROUND = 12;
const epochs = [1, 2].map((epoch) => ({ epoch, ...longSignatures.keygen() }));
const findEpoch = (round) => epochs[round < SECOND_EPOCH_ROUND ? 0 : 1];
const getEntry = async (round) => ({ epoch: findEpoch(round).epoch, publicKey: findEpoch(round).publicKey.toBytes() });

/** `keyError` and `signatureError` are points that are added to the valid values. */
function createRelease(round, { epoch, secretKey } = findEpoch(round), keyError = bls.G2.Point.ZERO, signatureError = bls.G2.Point.ZERO) {
  const signMessage = (message, tag, error) => longSignatures.sign(longSignatures.hash(message, tag), secretKey).add(error).toBytes();
  const key = signMessage(sha256(encodeUint64(round)), "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_NUL_", keyError);
  const digest = chain.startDigest("tuvalo/release/v1").addUint64(epoch).addUint64(round).addUint64(chain.genesis.getTriggerTimeMs(round)).addFixed(key, key.length);
  const signature = signMessage(digest.sum(), "TUVALO_RELEASE_V1_BLS12381G2_XMD:SHA-256_SSWU_RO_", signatureError);
  return create(ReleaseSchema, { round: BigInt(round), epoch: BigInt(epoch), key, signature });
}

test("a backlog of single messages is verified in batches, also across a key change", async () => {
  const releases = Array.from({ length: 14 }, (_, index) => createRelease(index + 1));
  const watchRounds = async function* () {
    for (const release of releases) yield { releases: [release] };
    await new Promise(() => {});
  };
  // Each pairing equation reads the public key once. No poll is answered.
  let keyReadCount = 0;
  const waitEntry = async (_, round) => {
    const { epoch, publicKey } = await getEntry(round);
    return Object.defineProperty({ epoch }, "publicKey", { get: () => (keyReadCount++, publicKey) });
  };
  const nodes = { chain, listCandidates: () => [{ rounds: { watchRounds } }], releasePolls: { run: () => new Promise(() => {}) } };
  const [scope, keys] = [new Scope(), []];
  for await (const { key } of streamReleases(nodes, { waitEntry }, scope, 1)) if (keys.push(key) === releases.length) break;
  scope.end();
  assert.deepEqual(keys, releases.map(({ key }) => encodeHex(key)));
  assert.ok(keyReadCount < releases.length, `${keyReadCount} pairing equations`);
});

test("a batch refuses errors that would cancel each other in a sum", async () => {
  const [error, zero] = [bls.G2.Point.BASE, bls.G2.Point.ZERO];
  for (const errors of [[error, zero, error.negate(), zero], [zero, error, zero, error.negate()], [error, error.negate(), zero, zero]]) {
    const releases = [createRelease(1, epochs[0], errors[0], errors[1]), createRelease(2, epochs[0], errors[2], errors[3])];
    await assert.rejects(verifyReleases(chain, getEntry, 1, releases), /does not verify/);
  }
});

test("a batch has only consecutive rounds, and none that the schedule gives to another epoch", async () => {
  await assert.rejects(verifyReleases(chain, getEntry, 1, [createRelease(1), createRelease(3)]), /expected round 2/);
  const releases = [SECOND_EPOCH_ROUND - 1, SECOND_EPOCH_ROUND].map((round) => createRelease(round, epochs[0]));
  assert.equal((await verifyReleases(chain, getEntry, SECOND_EPOCH_ROUND - 1, releases)).length, 1);
  await assert.rejects(verifyReleases(chain, getEntry, SECOND_EPOCH_ROUND, releases.slice(1)), /expected round 12 of epoch 2/);
});
