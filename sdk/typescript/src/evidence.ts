// Saved evidence: receipts in the forms of the other clients, and the records that make an inclusion proof verifiable offline.
import { type JsonObject, toJson } from "@bufbuild/protobuf";
import { base64Decode } from "@bufbuild/protobuf/wire";
import type { Chain, ScheduleEntry } from "./chain.js";
import { encodeHex } from "./digest.js";
import { EndorsedEpochSchema, RosterChangeSchema, SignedAssignmentSchema } from "./generated/tuvalo/v1/network_pb.js";
import type { Receipt } from "./statements.js";

const INTEGER_FIELDS = new Set(["round", "epoch", "rosterVersion"]);
const REQUIRED_FIELDS = ["round", "epoch", "trader", "bidId", "bidHash", "gateway", "signature"];

interface ReceiptHolder {
  receipt?: object;
  verdicts?: ReceiptHolder[];
}

/**
 * Reads a receipt as this SDK, the Go SDK, the CLI or the HTTP API gives it, as JSON text or parsed: alone, or within
 * the result of a submission, a lookup or `tuvalo bid check`. It does not verify the receipt.
 */
export function parseReceipt(saved: string | object): Receipt {
  const holder: ReceiptHolder | null = typeof saved === "string" ? JSON.parse(saved.trim()) : saved;
  const receipts = holder?.verdicts?.flatMap((verdict) => verdict.receipt ?? []) ?? [holder?.receipt ?? holder ?? {}];
  if (receipts.length !== 1) throw new TypeError(`found ${receipts.length} receipts, expected 1`);
  // The HTTP API omits a zero.
  const receipt: Record<string, unknown> = { rosterVersion: 0 };
  for (const [key, value] of Object.entries(receipts[0])) {
    const name = key.replaceAll(/_([a-z])/g, (_, letter: string) => letter.toUpperCase());
    if (INTEGER_FIELDS.has(name)) {
      receipt[name] = typeof value === "string" ? Number(value) : value;
    } else if (name !== "triggerTime") {
      receipt[name] = typeof value !== "string" || /^[0-9a-f]*$/i.test(value.trim()) ? value : encodeHex(base64Decode(value));
    }
  }
  const missing = REQUIRED_FIELDS.find((name) => !(name in receipt));
  if (missing) throw new TypeError(`the value is not a receipt: it has no field ${missing}`);
  return receipt as unknown as Receipt;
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
