// Rosters: their hash and the rules of a valid one, as in the Go package network.
import { equalBytes } from "@noble/curves/utils.js";
import { type Bytes, Digest, encodeHex, G1_SIZE, HASH_SIZE, IDENTITY_SIZE } from "./digest.js";
import { hasSmallOrder } from "./ed25519.js";
import { VerificationError } from "./errors.js";
import type { Market, Member, Roster } from "./generated/tuvalo/v1/network_pb.js";
import { findMarketProblem, listMarkets, MAX_GATEWAYS } from "./markets.js";

export type Role = "registries" | "keypers" | "gateways";

/** In the order in which they are hashed. */
const ROLES: readonly Role[] = ["registries", "keypers", "gateways"];
const MAX_MEMBER_COUNTS: Record<Role, number> = { registries: 15, keypers: 1024, gateways: MAX_GATEWAYS };
const NAME_PATTERN = /^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$/;
const LOOPBACK_PATTERN = /^(localhost|127(\.\d+){3}|\[::1\])$/;

/** An absent field is hashed as zeros. */
function fillAbsent(field: Uint8Array, size: number): Uint8Array {
  return field.length === 0 ? new Uint8Array(size) : field;
}

export function isZero(field: Uint8Array): boolean {
  return field.every((byte) => byte === 0);
}

function addMembers(digest: Digest, members: Member[]): Digest {
  digest.addUint64(members.length);
  for (const member of members) {
    digest.addText(member.name).addFixed(member.identity, IDENTITY_SIZE).addFixed(fillAbsent(member.encryptionKey, G1_SIZE), G1_SIZE);
    digest.addText(member.peerAddress).addText(member.url).addUint64(member.nonVoting ? 1 : 0);
  }
  return digest;
}

function addMarkets(digest: Digest, markets: Market[]): Digest {
  digest.addUint64(markets.length);
  for (const { name, createdVersion, retiring, gateways } of markets) {
    addMembers(digest.addText(name).addUint64(createdVersion).addUint64(retiring ? 1 : 0), gateways);
  }
  return digest;
}

export function computeRosterHash(roster: Roster): Bytes {
  const digest = new Digest("tuvalo/roster/v1").addUint64(roster.version).addFixed(fillAbsent(roster.previous, HASH_SIZE)).addUint64(roster.threshold);
  for (const role of ROLES) {
    addMembers(digest, roster[role]);
  }
  const listsMarkets = roster.markets.length > 0 || roster.proofVersion !== 0;
  if (listsMarkets || !isZero(roster.exchange)) digest.addFixed(fillAbsent(roster.exchange, IDENTITY_SIZE), IDENTITY_SIZE);
  if (listsMarkets) addMarkets(digest, roster.markets);
  if (roster.proofVersion !== 0) digest.addUint64(roster.proofVersion);
  return digest.sum();
}

export function haveSameMembers(before: Roster, after: Roster, role: Role): boolean {
  const hashMembers = (roster: Roster) => addMembers(new Digest(role), roster[role]).sum();
  return equalBytes(hashMembers(before), hashMembers(after));
}

export function haveSameMarkets(before: Roster, after: Roster): boolean {
  const hashMarkets = (roster: Roster) => addMarkets(new Digest("markets"), listMarkets(roster)).sum();
  return equalBytes(hashMarkets(before), hashMarkets(after));
}

function findMemberProblem(member: Member, role: Role): string | undefined {
  if (!NAME_PATTERN.test(member.name)) return `name must match ${NAME_PATTERN.source}`;
  if (isZero(member.identity)) return "identity is missing";
  if (hasSmallOrder(member.identity)) return "identity is a point of small order, for which anyone can sign";
  if (isZero(member.encryptionKey) === (role === "keypers")) return "encryption_key is required for keypers and not allowed for other roles";
  if (member.nonVoting && role !== "gateways") return "non_voting is allowed only for gateways";
  if (!member.peerAddress.includes(":")) return "peer_address has no port";
  if (!/^https?:\/\//i.test(member.url) || !URL.canParse(member.url)) return `url "${member.url}" must start with https:// or http:// and name a host`;
  const { protocol, hostname } = new URL(member.url);
  if (protocol === "http:" && !LOOPBACK_PATTERN.test(hostname)) return `url "${member.url}" uses plain HTTP, which is allowed only on loopback`;
  return undefined;
}

export function validateRoster(roster: Roster): void {
  const fail = (problem: string) => new VerificationError(`roster version ${roster.version}: ${problem}`);
  const marketProblem = findMarketProblem(roster);
  if (marketProblem) throw fail(marketProblem);
  if (roster.proofVersion !== 0 && roster.proofVersion !== 2) throw fail(`proof_version is ${roster.proofVersion}, expected 2 or none`);
  const owners = new Map<string, string>();
  for (const role of ROLES) {
    const members = roster[role];
    if (members.length === 0 || members.length > MAX_MEMBER_COUNTS[role]) {
      throw fail(`${members.length} ${role}, expected 1 to ${MAX_MEMBER_COUNTS[role]}`);
    }
    for (const member of role === "gateways" ? listMarkets(roster).flatMap(({ gateways }) => gateways) : members) {
      const problem = findMemberProblem(member, role);
      if (problem) throw fail(`"${member.name}": ${problem}`);
      const values = [member.name, encodeHex(member.identity), member.peerAddress];
      for (const value of role === "keypers" ? [...values, encodeHex(member.encryptionKey)] : values) {
        if (owners.has(value)) throw fail(`"${member.name}": ${value} is also used by "${owners.get(value)}"`);
        owners.set(value, member.name);
      }
    }
  }
  const keyperCount = roster.keypers.length;
  if (2 * roster.threshold <= keyperCount || roster.threshold > keyperCount) {
    throw fail(`threshold is ${roster.threshold}, expected a majority of the ${keyperCount} keypers`);
  }
  if (roster.gateways.every((gateway) => gateway.nonVoting)) throw fail("no voting gateway");
}
