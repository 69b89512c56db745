// The verified roster versions, and the verification of epochs and assignments against them.
import { equalBytes } from "@noble/curves/utils.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import { type Bytes, Digest, encodeHex, G1_SIZE } from "./digest.js";
import { hasSmallOrder, verifySignature } from "./ed25519.js";
import { UnknownRosterError, VerificationError } from "./errors.js";
import type { EndorsedEpoch, Member, Roster, RosterChange, SignedAssignment, Vote } from "./generated/tuvalo/v1/network_pb.js";
import type { Genesis } from "./genesis.js";
import { computeMarketId, DEFAULT_MARKET_NAME, findMarketChangeProblem, isSmallVoterChange, listMarkets } from "./markets.js";
import { computeRosterHash, haveSameMarkets, haveSameMembers, isZero, validateRoster } from "./roster.js";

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

/** A chain is bound to one market: whatever is verified against it must belong to that market. */
export class Chain {
  #versions: { roster: Roster; hash: Bytes; change?: RosterChange }[] = [];
  /** Every market that a roster has listed, in the order of creation. */
  #markets: { id: string; name: string; createdVersion: bigint }[] = [];
  /** The market ID of every gateway identity that a roster has listed. */
  #gatewayMarkets = new Map<string, string>();
  #selector: string;

  /** `market` is a market ID, or a name, which means the newest market that has had it. */
  constructor(
    readonly genesis: Genesis,
    market = DEFAULT_MARKET_NAME,
    /** If it is set, bids and all statements about them are those of this auction. */
    readonly auction?: { name: string; number: number; identity: string; publicKey: string },
  ) {
    this.#selector = market === DEFAULT_MARKET_NAME ? "" : market;
    this.#appendRoster(genesis.roster, computeRosterHash(genesis.roster));
  }

  #appendRoster(roster: Roster, hash: Bytes, change?: RosterChange): void {
    this.#versions.push({ roster, hash, change });
    for (const market of listMarkets(roster)) {
      const id = computeMarketId(this.genesis.networkId, market);
      if (market.createdVersion === roster.version) this.#markets.push({ id, name: market.name, createdVersion: market.createdVersion });
      for (const { identity } of market.gateways) this.#gatewayMarkets.set(encodeHex(identity), id);
    }
  }

  #findMarket() {
    return this.#markets.findLast(({ id, name }) => name === this.#selector || id === this.#selector.toLowerCase());
  }

  isDefaultMarket(): boolean {
    return this.#findMarket()?.name === "";
  }

  /** Throws unless a roster of the chain lists the selected market. */
  getMarketId(): Bytes {
    const market = this.#findMarket();
    if (market) return hexToBytes(market.id);
    const names = listMarkets(this.getLatestRoster()).map(({ name }) => name || DEFAULT_MARKET_NAME);
    throw new RangeError(`unknown market "${this.#selector}": roster version ${this.#versions.length - 1} has the markets ${names.join(", ")}`);
  }

  /** Binds the chain to the market that its name means now, so that a later market of that name does not replace it. */
  pinMarket(): void {
    this.#selector = encodeHex(this.getMarketId());
  }

  /** Returns a chain of the same market that holds only the genesis. */
  rewind(): Chain {
    return new Chain(this.genesis, encodeHex(this.getMarketId()), this.auction);
  }

  /** Returns a view for the bids of `auction`, which shares the rosters of this chain. */
  selectAuction(auction: Chain["auction"]): Chain {
    if (!auction) return this;
    const view = new Chain(this.genesis, encodeHex(this.getMarketId()), auction);
    [view.#versions, view.#markets, view.#gatewayMarkets] = [this.#versions, this.#markets, this.#gatewayMarkets];
    return view;
  }

  /** Returns what every signature on bids binds: the market ID, or the identity of the selected auction. */
  getBidDomain(): Bytes {
    return this.auction ? hexToBytes(this.auction.identity) : this.getMarketId();
  }

  /** Returns the selected market's gateways in `roster`, which are none if it lacks that market. */
  getGateways(roster = this.getLatestRoster()): Member[] {
    const selected = this.#findMarket();
    if (selected?.name === "") return roster.gateways;
    return roster.markets.find(({ name, createdVersion }) => name === selected?.name && createdVersion === selected.createdVersion)?.gateways ?? [];
  }

  /** Starts a digest that binds `getBidDomain`. */
  startMarketDigest(domain: string): Digest {
    return new Digest(domain).addFixed(this.getBidDomain());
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
    const problem = this.#findChangeProblem(current, next);
    if (problem) throw new VerificationError(`${subject} ${problem}`);
    const hash = computeRosterHash(next);
    const digest = this.startDigest("tuvalo/roster-approval/v1").addFixed(hash).sum();
    const changesGateways = !haveSameMarkets(current, next);
    const keepsParameters = current.threshold === next.threshold && current.proofVersion === next.proofVersion;
    const keepsTheRest = keepsParameters && haveSameMembers(current, next, "keypers") && haveSameMembers(current, next, "registries");
    const getExchange = (roster: Roster) => (isZero(roster.exchange) ? this.genesis.exchange : roster.exchange);
    const replacesExchange = isZero(current.exchange) !== isZero(next.exchange) || !equalBytes(getExchange(current), getExchange(next));
    const isFormerKey = this.#versions.slice(0, version + 1).some(({ roster }) => equalBytes(getExchange(roster), getExchange(next)));
    if (replacesExchange && (changesGateways || !keepsTheRest || isFormerKey || hasSmallOrder(next.exchange))) {
      throw new VerificationError(`${subject} must replace the exchange's key with a valid, new one and change nothing else`);
    }
    // The exchange's key is replaced by that key or by a threshold of the keypers.
    const needsExchange = changesGateways || (replacesExchange && !isZero(exchangeApproval));
    const createsMarket = next.markets.some(({ createdVersion }) => createdVersion === next.version);
    await verifyVotes(subject, current.keypers, approvals, digest, needsExchange && keepsTheRest && !createsMarket ? 0 : current.threshold);
    if ((needsExchange || !isZero(exchangeApproval)) && !(await verifySignature(getExchange(current), digest, exchangeApproval))) {
      throw new VerificationError(`${subject} lacks a valid approval of the exchange`);
    }
    if (this.#versions.length === version + 1) this.#appendRoster(next, hash, change);
  }

  #findChangeProblem(current: Roster, next: Roster): string | undefined {
    if (!isSmallVoterChange(current.registries, next.registries)) return "adds or removes more than 1 of the voting registries";
    for (const market of listMarkets(next)) {
      const id = computeMarketId(this.genesis.networkId, market);
      const moved = market.gateways.find(({ identity }) => (this.#gatewayMarkets.get(encodeHex(identity)) ?? id) !== id);
      if (moved) return `lists gateway "${moved.name}", whose identity has served another market`;
    }
    return findMarketChangeProblem(current, next);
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
