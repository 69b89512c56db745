// Reads the file of "tuvalo committee export". It needs no trust, because every change carries its approvals.
import type { Chain } from "./chain.js";
import { encodeHex } from "./digest.js";
import { RosterChangeSchema } from "./generated/tuvalo/v1/network_pb.js";
import { parseJson, readBytes, readFields, readList, readMessage, refuseUnknownFields } from "./json-forms.js";

const FORMAT_VERSION = 1;

/** Verifies the changes in `file` and appends them to `chain`, which holds only the genesis. */
export async function extendChainFromFile(chain: Chain, file: string | object): Promise<void> {
  const { formatVersion, networkId, rosterChanges = [], ...others } = readFields(typeof file === "string" ? parseJson(file) : file);
  refuseUnknownFields(others);
  if (formatVersion !== FORMAT_VERSION) throw new TypeError(`rosters: format_version is ${String(formatVersion)}, expected ${FORMAT_VERSION}`);
  const [actualId, expectedId] = [readBytes("networkId", networkId), chain.genesis.networkId].map(encodeHex);
  if (actualId !== expectedId) throw new TypeError(`rosters: network_id is ${actualId}, but the network file has ID ${expectedId}`);
  for (const [version, change] of readList("rosterChanges", rosterChanges).entries()) await chain.extend(version, readMessage(RosterChangeSchema, change));
}
