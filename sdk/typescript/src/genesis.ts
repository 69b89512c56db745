// The network file, which is the only root of trust, and the mapping between rounds and times.
import { create } from "@bufbuild/protobuf";
import { type Bytes, decodeHex, Digest, G1_SIZE, IDENTITY_SIZE } from "./digest.js";
import { hasSmallOrder } from "./ed25519.js";
import { getMessage } from "./errors.js";
import { type Market, MarketSchema, type Member, MemberSchema, type Roster, RosterSchema } from "./generated/tuvalo/v1/network_pb.js";
import { parseJson, readList } from "./json-forms.js";
import { computeRosterHash, type Role, validateRoster } from "./roster.js";

const FORMAT_VERSION = 1;
/** The last millisecond of the year 2200. No round is due later, so every round is a safe integer. */
const MAX_UNIX_MS = 7_289_654_399_999;
export const RFC_3339_PATTERN = /^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d{1,3}0*)?(Z|[+-]\d\d:\d\d)$/;

function readObject(name: string, value: unknown, fieldNames: string[]): Record<string, unknown> {
  if (typeof value !== "object" || value === null || Array.isArray(value)) throw new TypeError(`${name} is not an object`);
  const unknownName = Object.keys(value).find((key) => !fieldNames.includes(key));
  if (unknownName !== undefined) throw new TypeError(`${name} has the unknown field "${unknownName}"`);
  return value as Record<string, unknown>;
}

export function readInteger(name: string, value: unknown, minimum: number, maximum: number): number {
  if (typeof value !== "number" || !Number.isInteger(value) || value < minimum || value > maximum) {
    throw new RangeError(`${name} is ${typeof value === "number" ? value : `of type ${typeof value}`}, expected an integer from ${minimum} to ${maximum}`);
  }
  return value;
}

function readText(name: string, value: unknown): string {
  if (typeof value !== "string") throw new TypeError(`${name} is not a string`);
  return value;
}

function readMembers(role: Role, value: unknown): Member[] {
  if (!Array.isArray(value)) throw new TypeError(`${role} is not a list`);
  return value.map((element, index) => {
    const name = `${role}[${index}]`;
    const fields = readObject(name, element, ["name", "identity", "encryption_key", "peer_address", "url", "non_voting"]);
    if (typeof (fields.non_voting ?? false) !== "boolean") throw new TypeError(`${name}.non_voting is not a boolean`);
    return create(MemberSchema, {
      name: readText(`${name}.name`, fields.name),
      identity: decodeHex(`${name}.identity`, fields.identity, IDENTITY_SIZE),
      encryptionKey: fields.encryption_key === undefined ? undefined : decodeHex(`${name}.encryption_key`, fields.encryption_key, G1_SIZE),
      peerAddress: readText(`${name}.peer_address`, fields.peer_address),
      url: readText(`${name}.url`, fields.url),
      nonVoting: fields.non_voting === true,
    });
  });
}

function readMarket(value: unknown): Market {
  const fields = readObject("market", value, ["name", "created_version", "gateways", "retiring"]);
  if (typeof (fields.retiring ?? false) !== "boolean") throw new TypeError("market.retiring is not a boolean");
  return create(MarketSchema, {
    name: readText("market.name", fields.name),
    createdVersion: BigInt(readInteger("market.created_version", fields.created_version ?? 0, 0, 0)),
    gateways: readMembers("gateways", fields.gateways),
    retiring: fields.retiring === true,
  });
}

function readRoster(value: unknown): Roster {
  const fields = readObject("roster", value, ["version", "threshold", "keypers", "registries", "gateways", "markets"]);
  const keypers = readMembers("keypers", fields.keypers);
  const roster = create(RosterSchema, {
    version: BigInt(readInteger("roster.version", fields.version, 0, 0)),
    threshold: readInteger("roster.threshold", fields.threshold, 0, keypers.length),
    keypers,
    registries: readMembers("registries", fields.registries),
    gateways: readMembers("gateways", fields.gateways),
    markets: readList("markets", fields.markets ?? []).map((market) => readMarket(market)),
  });
  validateRoster(roster);
  return roster;
}

export class Genesis {
  readonly networkId: Bytes;
  readonly periodMs: number;
  readonly exchange: Bytes;
  readonly roster: Roster;
  readonly #timeMs: number;
  readonly #maxRound: number;
  readonly #epochRounds: number;

  /** `file` is the text of a network file, or its parsed JSON. */
  constructor(file: string | object) {
    try {
      const json: unknown = typeof file === "string" ? parseJson(file) : file;
      const fields = readObject("the document", json, ["format_version", "genesis_time", "period_ms", "epoch_rounds", "exchange", "roster"]);
      if (fields.format_version !== FORMAT_VERSION) {
        throw new TypeError(`format_version is ${String(fields.format_version)}, expected ${FORMAT_VERSION}`);
      }
      const time = readText("genesis_time", fields.genesis_time);
      this.#timeMs = RFC_3339_PATTERN.test(time) ? Date.parse(time) : NaN;
      if (!(this.#timeMs > 0 && this.#timeMs <= MAX_UNIX_MS)) {
        throw new RangeError(`genesis_time is "${time}", expected an RFC 3339 time in whole milliseconds in the years 1970 to 2200`);
      }
      this.periodMs = readInteger("period_ms", fields.period_ms, 10, 86_400_000);
      this.#maxRound = Math.floor((MAX_UNIX_MS - this.#timeMs) / this.periodMs) + 1;
      this.#epochRounds = readInteger("epoch_rounds", fields.epoch_rounds, 1, this.#maxRound);
      this.exchange = decodeHex("exchange", fields.exchange, IDENTITY_SIZE);
      if (hasSmallOrder(this.exchange)) throw new RangeError("exchange is a point of small order, for which anyone can sign");
      this.roster = readRoster(fields.roster);
      const digest = new Digest("tuvalo/genesis/v1").addUint64(this.#timeMs).addUint64(this.periodMs).addUint64(this.#epochRounds);
      this.networkId = digest.addFixed(this.exchange).addFixed(computeRosterHash(this.roster)).sum();
    } catch (cause) {
      throw new TypeError(`parse the contents of the network file: ${getMessage(cause)}`, { cause });
    }
  }

  checkRound(round: number): number {
    return readInteger("round", round, 1, this.#maxRound);
  }

  getTriggerTimeMs(round: number): number {
    return this.#timeMs + (this.checkRound(round) - 1) * this.periodMs;
  }

  /** Returns the highest round that is due at `timeMs`, or 0 before the genesis. */
  getDueRound(timeMs: number): number {
    return Math.min(Math.max(Math.floor((timeMs - this.#timeMs) / this.periodMs) + 1, 0), this.#maxRound);
  }

  /** Returns the time by which the schedule should reach `round`, if it gains one epoch per epoch duration. */
  estimateSchedulingTimeMs(round: number, lastScheduledRound: number, triggeredRound: number): number {
    const epochCount = Math.ceil(Math.max(round - lastScheduledRound, 0) / this.#epochRounds);
    return this.getTriggerTimeMs(Math.min(Math.max(triggeredRound + epochCount * this.#epochRounds, 1), round));
  }

  /** Returns the first round whose trigger time is not before `time`. */
  findRoundAt(time: Date): number {
    const lastMs = this.getTriggerTimeMs(this.#maxRound);
    if (!(time.getTime() >= this.#timeMs && time.getTime() <= lastMs)) {
      const range = `${new Date(this.#timeMs).toISOString()} to ${new Date(lastMs).toISOString()}`;
      throw new RangeError(`time ${time.toJSON() ?? "Invalid Date"} is outside the network's range ${range}`);
    }
    return Math.ceil((time.getTime() - this.#timeMs) / this.periodMs) + 1;
  }
}
