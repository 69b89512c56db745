// Saved evidence: receipts in the forms of every client, with whatever was saved around them.
import { type JsonObject, toJson } from "@bufbuild/protobuf";
import { needsBidHashes } from "./absence.js";
import { getAnchorStatus, verifyAnchor, verifyDenials, verifyLostAnchor } from "./anchor.js";
import { type OpenedBid, openBid, parseBid } from "./bid.js";
import type { Chain, ScheduleEntry } from "./chain.js";
import { encodeHex } from "./digest.js";
import { VerificationError } from "./errors.js";
import { GetInclusionResponseSchema, ReceiptSchema } from "./generated/tuvalo/v1/gateway_pb.js";
import { AnchorSchema, EndorsedEpochSchema, ReleaseSchema, RosterChangeSchema, SignedAssignmentSchema, VoteSchema } from "./generated/tuvalo/v1/network_pb.js";
import { RFC_3339_PATTERN } from "./genesis.js";
import { type Fields, parseJson, readBytes, readFields, readList, readMessage, refuseUnknownFields } from "./json-forms.js";
import { checkLeaves, decodeReceipt, type Inclusion, prepareVerifier, type Receipt, type Release, verifyInclusion } from "./statements.js";

const REQUIRED_FIELDS = ["round", "epoch", "trader", "bidId", "bidHash", "gateway", "signature"];

/** Shows one bid's payload and status without any other bid of its round. `tuvalo verify` checks its JSON offline. */
export interface BidEvidence extends Inclusion, OpenedBid {
  /** The bid's bytes. Whoever has them can read it. */
  sealed: string;
  release: Release;
}

/** An unverified receipt, and the rest of the value that held it. */
export interface SavedReceipt {
  receipt: Receipt;
  triggerTime: unknown;
  surroundings: Fields;
}

export function readSavedReceipt(saved: string | object): SavedReceipt {
  let holder = readFields((typeof saved === "string" ? parseJson(saved) : saved) ?? {});
  if ("verdicts" in holder) {
    // Nobody signs the warning of incomplete rounds.
    const { verdicts, incompleteRounds: _incomplete, incompleteAuctionVerdicts: _incompleteVerdicts, ...remaining } = holder;
    refuseUnknownFields(remaining);
    const holders = readList("verdicts", verdicts).map((verdict) => readFields(verdict)).filter((verdict) => "receipt" in verdict);
    if (holders.length !== 1) throw new TypeError(`found ${holders.length} receipts, expected 1`);
    [holder] = holders;
  } else if (!("receipt" in holder)) {
    const { sealed, ...receipt } = holder;
    holder = readFields({ receipt, sealed });
  }
  const { receipt, ...surroundings } = holder;
  if ("auctionIdentity" in surroundings) surroundings.auctionIdentity = encodeHex(readBytes("auctionIdentity", surroundings.auctionIdentity));
  // Nobody signs the client ID of `tuvalo bid stream`.
  const { triggerTime, clientId: _clientId, auctionIdentity = surroundings.auctionIdentity, ...fields } = readFields(receipt);
  const missing = REQUIRED_FIELDS.find((name) => !(name in fields));
  if (missing) throw new TypeError(`the value is not a receipt: it has no field ${missing}`);
  const named = auctionIdentity === undefined ? {} : { auctionIdentity: encodeHex(readBytes("auctionIdentity", auctionIdentity)) };
  return { receipt: { ...named, ...decodeReceipt(readMessage(ReceiptSchema, fields)) }, triggerTime, surroundings };
}

/**
 * Reads a receipt as this SDK, the Go SDK, the CLI or the HTTP API gives it, as JSON text or parsed: alone, or within the
 * result of a submission, a lookup or `tuvalo bid check`. It verifies nothing, and returns only the signed fields.
 */
export function parseReceipt(saved: string | object): Receipt {
  return readSavedReceipt(saved).receipt;
}

function checkTriggerTime(chain: Chain, round: number, claimed: unknown): void {
  const [expected, text] = [new Date(chain.genesis.getTriggerTimeMs(round)), claimed instanceof Date ? claimed.toJSON() : claimed];
  if (text !== undefined && !(typeof text === "string" && RFC_3339_PATTERN.test(text) && Date.parse(text) === expected.getTime())) {
    throw new VerificationError(`the trigger time is given as ${String(text)}, but round ${round} is due at ${expected.toISOString()}`);
  }
}

/** Checks everything that was saved with a verified receipt. A reader sees those conclusions first, so they must be right. */
export async function verifySurroundings(chain: Chain, { receipt, triggerTime, surroundings }: SavedReceipt, assumeSortedLeaves = false): Promise<void> {
  const { round, epoch, bidId, bidHash } = receipt;
  checkTriggerTime(chain, round, triggerTime);
  // Nobody signs the two round numbers of a lookup.
  const { closedRound: _closed, expiredRound: _expired, inclusion, sealed, release, auction, ...flat } = surroundings;
  if (auction !== undefined) throw new TypeError('field "auction" is not checked by this SDK; use "tuvalo verify"');
  const { root, leaves, bidHashes, anchor, denials, lostAnchor, schedule, ...claims } = flat;
  const flatInclusion = readFields({ root, leaves, bidHashes, anchor, denials, lostAnchor, schedule });
  const hasFlatInclusion = Object.keys(flatInclusion).length > 0;
  if (inclusion !== undefined && hasFlatInclusion) throw new TypeError("found two inclusion proofs, expected 1");

  const proven = inclusion !== undefined || hasFlatInclusion ? await verifySavedInclusion(chain, receipt, inclusion ?? flatInclusion) : undefined;
  if (proven?.isUnprovenAbsence && !assumeSortedLeaves) {
    throw new VerificationError(`round ${round}: an absence is unproven without bidHashes, which show that the leaves are sorted; save the proof again, or set assumeSortedLeaves`);
  }
  const shown = new Map<string, unknown>(Object.entries({ round, epoch, bidId, bidHash, auctionIdentity: chain.auction?.identity, ...proven?.conclusions }));
  const bid = sealed === undefined ? undefined : await parseBid(readBytes("sealed", sealed));
  if (bid && bid.hash !== bidHash) throw new VerificationError(`the sealed bid has the hash ${bid.hash}, but the receipt states ${bidHash}`);
  if (release !== undefined) {
    if (!bid || !proven) throw new VerificationError("a release needs the sealed bid and an inclusion proof");
    const { triggerTime: releaseTime, ...releaseFields } = readFields(release);
    checkTriggerTime(chain, round, releaseTime);
    const { key } = prepareVerifier(chain, proven.entry, round)(readMessage(ReleaseSchema, releaseFields));
    const { status, payload } = await openBid(chain, proven.entry, bid, key);
    shown.set("status", status).set("payload", payload);
  }
  for (const [name, claimed] of Object.entries(claims)) {
    if ((typeof claimed === "string" ? claimed.toLowerCase() : claimed) !== shown.get(name)) {
      throw new VerificationError(`field "${name}" is ${String(claimed)}, but the signed data shows ${String(shown.get(name) ?? "no such value")}`);
    }
  }
}

export function readAnchor(saved: unknown) {
  const { signatures, ...bidSet } = readFields(saved);
  return readMessage(AnchorSchema, { bidSet, signatures });
}

async function verifySavedInclusion(expectedChain: Chain, { round, bidHash, auctionIdentity }: Receipt, saved: unknown) {
  const { anchor, denials, lostAnchor, schedule, bidHashes, bidHash: namedHash = bidHash, auctionIdentity: namedIdentity = auctionIdentity, ...response } = readFields(saved);
  if (namedIdentity !== auctionIdentity) throw new VerificationError("the inclusion proof and the receipt name different auctions");
  if (String(namedHash).toLowerCase() !== bidHash) throw new VerificationError(`the inclusion proof is not for bid hash ${bidHash}`);
  if (schedule === undefined) throw new TypeError("the inclusion proof has no schedule records");
  const { rosterChanges = [], epoch, assignment, ...otherRecords } = readFields(schedule);
  const { record, endorsements, ...otherFields } = readFields(epoch);
  refuseUnknownFields({ ...otherRecords, ...otherFields, ...readFields({ endorsements: readFields(record).endorsements }) });

  // The file's rosters must not change which nodes the client contacts.
  const chain = expectedChain.rewind();
  for (const [version, change] of readList("rosterChanges", rosterChanges).entries()) await chain.extend(version, readMessage(RosterChangeSchema, change));
  const endorsed = readMessage(EndorsedEpochSchema, { ...readFields(record), endorsements });
  const entry = await chain.verifyEntry(round, readMessage(SignedAssignmentSchema, assignment), endorsed);
  const proof = await verifyInclusion(chain, round, bidHash, readMessage(GetInclusionResponseSchema, response));
  const { included, root } = proof;
  if (bidHashes !== undefined) checkLeaves(root, readList("bidHashes", bidHashes).map((hash) => readBytes("bidHashes", hash)));
  if (anchor !== undefined) await verifyAnchor(chain, entry, root, readAnchor(anchor));
  if (lostAnchor !== undefined) await verifyLostAnchor(chain, entry, root, readAnchor(lostAnchor));
  if (denials !== undefined) await verifyDenials(chain, entry, round, readList("denials", denials).map((vote) => readMessage(VoteSchema, readFields(vote))));
  const conclusions = { included, anchored: anchor !== undefined, anchorStatus: getAnchorStatus({ anchor, denials }) };
  return { entry, isUnprovenAbsence: bidHashes === undefined && needsBidHashes(proof), conclusions };
}

/** Returns the signed records between the network file and the rounds of `entry`, as `tuvalo verify` reads them. */
export function encodeScheduleRecords(chain: Chain, entry: ScheduleEntry): JsonObject {
  const { endorsements, ...record } = toJson(EndorsedEpochSchema, entry.record) as JsonObject;
  return {
    rosterChanges: chain.listChanges().map((change) => toJson(RosterChangeSchema, change)),
    epoch: { record, endorsements },
    assignment: toJson(SignedAssignmentSchema, entry.assignment),
  };
}
