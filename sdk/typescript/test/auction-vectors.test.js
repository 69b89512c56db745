import assert from "node:assert/strict";
import { test } from "node:test";
import { verifyHistory } from "../dist/auction-records.js";
import { checkAuctionKey, createSealFunction, getAuctionKeySource, openBid, padPayload } from "../dist/bid.js";
import { Chain } from "../dist/chain.js";
import { Encapsulator } from "../dist/curve.js";
import { RosterChangeSchema } from "../dist/generated/tuvalo/v1/network_pb.js";
import { Genesis } from "../dist/genesis.js";
import { TraderKey, VerificationError } from "../dist/index.js";
import { convertMessage, decodeHex, readVectors } from "./support/vectors.js";

const vectors = readVectors("auction_records");
const chain = new Chain(new Genesis(vectors.genesis));
await chain.extend(0, convertMessage(RosterChangeSchema, vectors.roster_change));
const [tender, dropped] = [vectors.tender.excerpts.map(decodeHex), vectors.dropped.excerpts.map(decodeHex)];

test("the records of the Go code give each state of an auction", async () => {
  const states = await Promise.all(tender.map((_, index) => verifyHistory(chain, "tender", tender.slice(0, index + 1))));
  assert.deepEqual(states.map(({ version, status, closingRounds, openingRound }) => [version, status, closingRounds, openingRound]), [
    [1, "scheduled", [20], 30], [2, "scheduled", [20, 40], 50], [3, "halted", [20, 40], 1030], [4, "scheduled", [20, 40], 60], [4, "locked", [20, 40], 60],
  ]);
  assert.deepEqual(states.map(({ halted }) => halted), [false, false, true, false, false]);
  const { number, identity, publicKey, terms, lockNumber } = states.at(-1);
  assert.deepEqual([number, identity, publicKey, lockNumber], [1, vectors.tender.identity, vectors.tender.public_key, 1]);
  assert.deepEqual(terms, {
    earliestRound: 30, latestRound: 1030, beforeClose: { postpone: true, halt: true, cancel: true }, afterClose: { postpone: false, halt: true, cancel: false },
  });
  assert.equal((await verifyHistory(chain, "dropped", dropped)).status, "cancelled");
});

test("a history with a gap, a repetition or another auction's record does not verify", async () => {
  const histories = [[], tender.slice(1), tender.toSpliced(1, 1), tender.toSpliced(3, 1), [...tender, tender[4]], [tender[0], dropped[1]], dropped];
  for (const excerpts of histories) await assert.rejects(verifyHistory(chain, "tender", excerpts), VerificationError);
});

test("no changed, truncated or extended record verifies", async () => {
  // The creation has an omission, and the lock has the votes of two committees.
  for (const prefix of [[], tender.slice(0, 4)]) {
    const record = tender[prefix.length];
    const changed = Array.from(record, (byte, index) => record.with(index, byte ^ 1)).filter((_, index) => prefix.length === 0 || index % 5 === 0);
    for (const mutated of [...changed, record.slice(0, -1), Uint8Array.of(...record, 0)]) {
      await assert.rejects(verifyHistory(chain, "tender", [...prefix, mutated]), VerificationError);
    }
  }
});

test("an auction's bid has the bytes of the Go code, and opens only with the auction's key", async () => {
  const bids = readVectors("auction_bid");
  const auction = { name: "vector", number: bids.epoch, identity: bids.epoch_hash, publicKey: bids.public_key };
  const selected = new Chain(new Genesis(readVectors("genesis"))).selectAuction(auction);
  const [source, trader] = [getAuctionKeySource(auction), await TraderKey.fromSeed(decodeHex(bids.trader_seed))];
  const encapsulator = new Encapsulator(source.publicKey, source.epochHash);
  for (const vector of bids.valid) {
    const seal = await createSealFunction(selected, source, bids.round, trader, encapsulator.encapsulate(BigInt(`0x${vector.scalar}`)));
    const bid = await seal(padPayload(decodeHex(vector.payload)), vector.bid_id, decodeHex(vector.nonce));
    assert.deepEqual([bid.isAuction, bid.bytes], [true, decodeHex(vector.sealed)]);
    checkAuctionKey(selected.auction, decodeHex(bids.round_key));
    assert.deepEqual(await openBid(selected, getAuctionKeySource(selected.auction), bid, bids.round_key), { status: "ok", payload: vector.payload });
    assert.throws(() => checkAuctionKey(selected.auction, decodeHex(readVectors("bid").round_key)), VerificationError);
  }
});

test("a lock with substitute votes needs the approvals of a takeover", async () => {
  const [commands, lock] = [tender.slice(0, -1), decodeHex(vectors.substituted_lock)];
  assert.equal((await verifyHistory(chain, "tender", [...commands, lock])).status, "locked");
  lock[lock.length - 40] ^= 1;
  await assert.rejects(verifyHistory(chain, "tender", [...commands, lock]), { name: "VerificationError" });
});
