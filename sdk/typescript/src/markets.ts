// Markets: independent groups of gateways that share the keypers, the registry and each round's key. As in the Go package network.
import { create } from "@bufbuild/protobuf";
import { Digest, encodeHex } from "./digest.js";
import { type Market, MarketSchema, type Member, type Roster } from "./generated/tuvalo/v1/network_pb.js";

export const DEFAULT_MARKET_NAME = "default";
export const MAX_GATEWAYS = 64;
const MAX_MARKETS = 64;
const MAX_MARKET_GATEWAYS = 512;
/** A name is shorter than a market ID in hexadecimal, so one string can select a market by either. */
const MARKET_NAME_PATTERN = /^[A-Za-z0-9][A-Za-z0-9._-]{0,31}$/;

/** Returns the default market, whose name is empty, and then the named ones. */
export function listMarkets(roster: Roster): Market[] {
  return [create(MarketSchema, { gateways: roster.gateways }), ...roster.markets];
}

/** Returns, in hexadecimal, the ID that binds the market's bids, receipts, bid roots and anchors. */
export function computeMarketId(networkId: Uint8Array, { name, createdVersion }: Market): string {
  return encodeHex(name === "" ? networkId : new Digest("tuvalo/market/v1").addFixed(networkId).addText(name).addUint64(createdVersion).sum());
}

/** Checks everything about the named markets except their members' fields. */
export function findMarketProblem({ markets, version }: Roster): string | undefined {
  if (markets.length > MAX_MARKETS || markets.flatMap(({ gateways }) => gateways).length > MAX_MARKET_GATEWAYS) {
    return `more than ${MAX_MARKETS} named markets, or more than ${MAX_MARKET_GATEWAYS} gateways in them`;
  }
  const usedNames = new Set([DEFAULT_MARKET_NAME]);
  for (const { name, createdVersion, gateways } of markets) {
    if (!MARKET_NAME_PATTERN.test(name)) return `market name "${name}" must match ${MARKET_NAME_PATTERN.source}`;
    if (usedNames.has(name.toLowerCase())) return `market name "${name}" is reserved or repeated`;
    if (createdVersion > version) return `market "${name}" has the created_version ${createdVersion}`;
    if (gateways.length > MAX_GATEWAYS) return `market "${name}" has more than ${MAX_GATEWAYS} gateways`;
    if (gateways.every(({ nonVoting }) => nonVoting)) return `market "${name}" has no voting gateway`;
    usedNames.add(name.toLowerCase());
  }
  return undefined;
}

/** Reports whether at most one voter is added, and at most one is removed. */
export function isSmallVoterChange(before: Member[], after: Member[]): boolean {
  const listVoters = (members: Member[]) => members.filter(({ nonVoting }) => !nonVoting).map(({ identity }) => encodeHex(identity));
  const [formerVoters, voters] = [listVoters(before), listVoters(after)];
  const keptCount = voters.filter((voter) => formerVoters.includes(voter)).length;
  return Math.max(formerVoters.length, voters.length) - keptCount <= 1;
}

/** Checks how each market of `current` continues in `next`. */
export function findMarketChangeProblem(current: Roster, next: Roster): string | undefined {
  const removed = current.markets.find(({ name, retiring }) => !retiring && !next.markets.some((market) => market.name === name));
  if (removed) return `removes market "${removed.name}", which is not retiring`;
  for (const { name, createdVersion, gateways } of listMarkets(next)) {
    const before = listMarkets(current).find((market) => market.name === name);
    if (before && !isSmallVoterChange(before.gateways, gateways)) return "adds or removes more than 1 of the voting gateways of a market";
    if (createdVersion !== (before?.createdVersion ?? next.version)) return `gives market "${name}" the wrong created_version ${createdVersion}`;
  }
  return undefined;
}
