// Refusals and empty answers have no signature, and a reused address can lead to a node of another network. The Go SDK has the same rule.
import type { Chain } from "./chain.js";
import { encodeHex } from "./digest.js";
import { VerificationError } from "./errors.js";

/** Throws if `response` names another network than that of `chain`. A node of wire level 5 names none. */
export function checkNetwork(response: Response, chain: Chain): void {
  const actualId = response.headers.get("Tuvalo-Network");
  if (!actualId || actualId === encodeHex(chain.genesis.networkId)) return;
  response.body?.cancel().catch(() => undefined);
  throw new VerificationError(`the node belongs to network ${actualId.slice(0, 64)}, but the network file defines ${encodeHex(chain.genesis.networkId)}`);
}
