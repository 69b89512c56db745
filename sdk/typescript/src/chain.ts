// The verified roster versions, and the verification of epochs and assignments against them.
import { equalBytes } from "@noble/curves/utils.js";
import { type Bytes, Digest, G1_SIZE } from "./digest.js";
import { hasSmallOrder, verifySignature } from "./ed25519.js";
import { UnknownRosterError, VerificationError } from "./errors.js";
import type { EndorsedEpoch, Member, Roster, RosterChange, SignedAssignment, Vote } from "./generated/tuvalo/v1/network_pb.js";
import type { Genesis } from "./genesis.js";
import { computeRosterHash, countNewVoters, haveSameMembers, isZero, validateRoster } from "./roster.js";

/** A verified assignment of rounds to a verified epoch. */
export interface ScheduleEntry {
  firstRound: number;
  lastRound: number;
  epoch: number;
  epochHash: Uint8Array;
  publicKey: Uint8Array;
  assignment: SignedAssignment;
  record: EndorsedEpoch;
  keypers: Member[];
}

/** Requires at least `minimum` votes on `digest`, all valid and by distinct members. */
export async function verifyVotes(subject: string, members: Member[], votes: Vote[], digest: Bytes, minimum: number): Promise<void> {
  if (votes.length < minimum) throw new VerificationError(`${subject}: ${votes.length} signatures, expected at least ${minimum}`);
  if (new Set(votes.map((vote) => vote.index)).size < votes.length || votes.some((vote) => vote.index >= members.length)) {
    throw new VerificationError(`${subject}: a signer index is repeated or not below the member count ${members.length}`);
  }
  const validity = await Promise.all(votes.map((vote) => verifySignature(members[vote.index].identity, digest, vote.signature)));
  if (validity.includes(false)) {
    throw new VerificationError(`${subject}: invalid signature of ${members[votes[validity.indexOf(false)].index].name}`);
  }
}

export class Chain {
  readonly #versions: { roster: Roster; hash: Bytes; change?: RosterChange }[];

  constructor(readonly genesis: Genesis) {
    this.#versions = [{ roster: genesis.roster, hash: computeRosterHash(genesis.roster) }];
  }

  /** Starts a digest that binds the network ID. */
  startDigest(domain: string): Digest {
    return new Digest(domain).addFixed(this.genesis.networkId);
  }

  getLatestRoster(): Roster {
    return this.#versions[this.#versions.length - 1].roster;
  }

  listChanges(): RosterChange[] {
    return this.#versions.flatMap(({ change }) => change ?? []);
  }

  getRoster(version: number | bigint): Roster {
    const known = this.#versions[Number(version)];
    if (!known) throw new UnknownRosterError(`unknown roster version ${version}`);
    return known.roster;
  }

  /** Verifies the successor of roster `version` and appends it, unless a concurrent call has done so. */
  async extend(version: number, change: RosterChange): Promise<void> {
    const { roster: next, approvals, exchangeApproval } = change;
    const { roster: current, hash: currentHash } = this.#versions[version];
    const subject = `roster version ${version + 1}`;
    if (next?.version !== current.version + 1n || !equalBytes(next.previous, currentHash)) {
      throw new VerificationError(`${subject} does not follow version ${version}`);
    }
    validateRoster(next);
    for (const role of ["registries", "gateways"] as const) {
      if (countNewVoters(current[role], next[role]) > 1 || countNewVoters(next[role], current[role]) > 1) {
        throw new VerificationError(`${subject} adds or removes more than 1 of the voting ${role}`);
      }
    }
    const hash = computeRosterHash(next);
    const digest = this.startDigest("tuvalo/roster-approval/v1").addFixed(hash).sum();
    const changesGateways = !haveSameMembers(current, next, "gateways");
    const keepsTheRest = current.threshold === next.threshold && haveSameMembers(current, next, "keypers") && haveSameMembers(current, next, "registries");
    const getExchange = (roster: Roster) => (isZero(roster.exchange) ? this.genesis.exchange : roster.exchange);
    const replacesExchange = isZero(current.exchange) !== isZero(next.exchange) || !equalBytes(getExchange(current), getExchange(next));
    const isFormerKey = this.#versions.slice(0, version + 1).some(({ roster }) => equalBytes(getExchange(roster), getExchange(next)));
    if (replacesExchange && (changesGateways || !keepsTheRest || isFormerKey || hasSmallOrder(next.exchange))) {
      throw new VerificationError(`${subject} must replace the exchange's key with a valid, new one and change nothing else`);
    }
    // The exchange's key is replaced by that key or by a threshold of the keypers.
    const needsExchange = changesGateways || (replacesExchange && !isZero(exchangeApproval));
    await verifyVotes(subject, current.keypers, approvals, digest, needsExchange && keepsTheRest ? 0 : current.threshold);
    if (needsExchange && !(await verifySignature(getExchange(current), digest, exchangeApproval))) {
      throw new VerificationError(`${subject} lacks a valid approval of the exchange`);
    }
    this.#versions[version + 1] ??= { roster: next, hash, change };
  }

  /** Checks that a threshold of the committee endorsed the epoch, and returns its hash. */
  async #verifyEpoch(record: EndorsedEpoch): Promise<Bytes> {
    const roster = this.getRoster(record.rosterVersion);
    const subject = `epoch ${record.epoch}`;
    if (!equalBytes(record.rosterHash, this.#versions[Number(record.rosterVersion)].hash) || record.verificationKeys.length !== roster.keypers.length) {
      throw new VerificationError(`${subject}: the committee is not that of roster version ${record.rosterVersion}`);
    }
    const digest = this.startDigest("tuvalo/epoch/v1").addUint64(record.epoch).addUint64(record.rosterVersion).addFixed(record.rosterHash);
    digest.addFixed(record.publicKey, G1_SIZE).addUint64(record.verificationKeys.length);
    for (const key of record.verificationKeys) digest.addFixed(key, G1_SIZE);
    const hash = digest.sum();
    await verifyVotes(subject, roster.keypers, record.endorsements, hash, roster.threshold);
    return hash;
  }

  /** Checks the epoch, and that a registry majority assigned `round` to it. */
  async verifyEntry(round: number, assignment: SignedAssignment | undefined, record: EndorsedEpoch | undefined): Promise<ScheduleEntry> {
    if (!assignment || !record || round < assignment.firstRound || round > assignment.lastRound) {
      throw new VerificationError(`the answer has no assignment and epoch for round ${round}`);
    }
    const subject = `assignment ${assignment.index}`;
    const { registries } = this.getRoster(assignment.rosterVersion);
    const epochHash = await this.#verifyEpoch(record);
    if (assignment.epoch !== record.epoch || !equalBytes(assignment.epochHash, epochHash)) {
      throw new VerificationError(`${subject} does not name the record of epoch ${record.epoch}`);
    }
    const digest = this.startDigest("tuvalo/assignment/v1").addUint64(assignment.index).addUint64(assignment.firstRound).addUint64(assignment.lastRound);
    digest.addUint64(assignment.epoch).addFixed(epochHash).addUint64(assignment.rosterVersion);
    await verifyVotes(subject, registries, assignment.signatures, digest.sum(), Math.floor(registries.length / 2) + 1);
    const rounds = { firstRound: Number(assignment.firstRound), lastRound: Number(assignment.lastRound) };
    const { keypers } = this.getRoster(record.rosterVersion);
    return { ...rounds, epoch: Number(record.epoch), epochHash, publicKey: record.publicKey, assignment, record, keypers };
  }
}
