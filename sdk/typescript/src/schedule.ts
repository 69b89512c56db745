// Fetches, verifies and caches the schedule's entries, which never change.
import { Code } from "@connectrpc/connect";
import { equalBytes } from "@noble/curves/utils.js";
import type { ScheduleEntry } from "./chain.js";
import { getBackoffMs, Scope } from "./deadline.js";
import { encodeHex } from "./digest.js";
import { RefusalError, VerificationError } from "./errors.js";
import type { NodeStatus } from "./generated/tuvalo/v1/node_pb.js";
import { ALL_ROLES, type Endpoint, hasCode, type NodePool } from "./nodes.js";

const MAX_CACHED_ENTRIES = 64;
/** This many nodes must lack a round before it counts as unscheduled, because a single one may lag. */
const REFUSAL_COUNT = 3;
/** Bounds the wait for another call's fetch, which may be stuck on another round. */
const SHARED_FETCH_TIMEOUT_MS = 1000;
const READY_NODE_TIMEOUT_MS = 500;
const CONFIRMATION_TIMEOUT_MS = 500;
/** A firewall may hide the registry nodes, so their silence delays only one call in this time. */
const CONFIRMATION_RETRY_MS = 10_000;

export interface TimedStatus {
  status: NodeStatus;
  latencyMs: number;
  /** The value of `performance.now()` at which the trigger's age arrived. */
  receivedAtMs: number;
}

/** The refusal of a round that is invalid or before the schedule. */
export class NeverScheduledError extends RefusalError {}

export class Schedule {
  readonly #entries: ScheduleEntry[] = [];
  /** Lets one call fetch while the many that need the same entry at a key change wait for its result. */
  #fetching: Promise<unknown> | undefined;
  /** The latest pending fetch for each round. A call for the same round waits for it without a timeout. */
  readonly #roundFetches = new Map<number, Promise<unknown>>();
  #nextConfirmationMs = 0;

  constructor(private readonly nodes: NodePool) {}

  /** Returns the unsigned report of a node of this network that sees current triggers. */
  fetchStatus(scope: Scope): Promise<TimedStatus> {
    return this.nodes.call(scope, { roles: ALL_ROLES }, (endpoint, signal) => this.#fetchReadyStatus(endpoint, signal));
  }

  /** Is `fetchStatus` with the cutoff, which only gateways know. It waits until one answers, and for up to `waitMs` until a ready one does. */
  async fetchStatusWithCutoff(scope: Scope, waitMs: number): Promise<TimedStatus> {
    for (let failureCount = 0; ; failureCount++) {
      const answer = await this.#askGatewaysForCutoff(scope, waitMs);
      if (answer) return answer;
      this.nodes.refreshRoster(scope.signal);
      await scope.sleep(getBackoffMs(failureCount));
    }
  }

  /** Returns undefined once all gateways have failed or `waitMs` has passed, unless one has given its cutoff. */
  async #askGatewaysForCutoff(scope: Scope, waitMs: number): Promise<TimedStatus | undefined> {
    const [gatewayScope, failed] = [new Scope(scope.signal).setTimeout(waitMs), new Set<Endpoint>()];
    // A gateway that is not ready still takes bids while keypers are down, but its trigger may be stale.
    let unready: NodeStatus | undefined;
    const requireReady = (answer: TimedStatus) => {
      if (answer.status.problems.length === 0) return answer;
      // A gateway that has not caught up since its start may have an old margin, or none.
      if (answer.status.raftState !== "recovering" && answer.status.cutoffRound >= (unready?.cutoffRound ?? 0n)) unready = answer.status;
      throw new Error(`the node is not ready: ${answer.status.problems.join("; ")}`);
    };
    const askGateway = (gateway: Endpoint, signal: AbortSignal) =>
      this.#fetchReadyStatus(gateway, signal, true).then(requireReady).catch((error: unknown) => {
        if (!signal.aborted) scope.recordFailure(gateway.name, error);
        if (failed.add(gateway).size >= this.nodes.chain.getGateways().length) gatewayScope.end(error);
        throw error;
      });
    return gatewayScope.run(() => this.nodes.call(gatewayScope, { roles: ["gateways"] }, askGateway)).catch(async () => {
      if (!unready) return undefined;
      const [answer, { genesis }] = [await this.fetchTrigger(scope), this.nodes.chain];
      const { triggeredRound, triggerAgeMs = 0n } = answer.status;
      const impliedCutoff = genesis.getDueRound(genesis.getTriggerTimeMs(Number(triggeredRound)) + Number(triggerAgeMs) + unready.cutoffMarginMs);
      return { ...answer, status: { ...answer.status, cutoffMarginMs: unready.cutoffMarginMs, cutoffRound: BigInt(Math.max(Number(unready.cutoffRound), impliedCutoff)) } };
    });
  }

  /** Returns the highest round that is past its cutoff in `delayMs`. The gateway may lag, and the queries that followed its answer took time. */
  estimateCutoffRound({ status, receivedAtMs }: TimedStatus, sendMarginMs: number, delayMs: number): number {
    const [{ genesis }, { triggeredRound, triggerAgeMs, cutoffRound, cutoffMarginMs }] = [this.nodes.chain, status];
    if (triggeredRound === 0n || triggerAgeMs === undefined) return Number(cutoffRound) + Math.ceil(delayMs / genesis.periodMs);
    const networkTimeMs = genesis.getTriggerTimeMs(Number(triggeredRound)) + Number(triggerAgeMs) + performance.now() - receivedAtMs;
    return Math.max(Number(cutoffRound), genesis.getDueRound(networkTimeMs + delayMs + Math.max(cutoffMarginMs, sendMarginMs)));
  }

  /** An unready follower may have an old margin. The leader's is current whatever else fails, such as the keypers. */
  fetchCutoffMarginMs(scope: Scope): Promise<number> {
    return this.nodes.call(scope, { roles: ["gateways"] }, async (gateway, signal) => {
      const { status } = await this.#fetchReadyStatus(gateway, signal, true);
      if (status.problems.length > 0 && status.raftState !== "leader") throw new Error(`the node is not ready: ${status.problems.join("; ")}`);
      return status.cutoffMarginMs;
    });
  }

  /** Is `fetchStatus` for the trigger alone. It falls back on a node that is not ready, because bids are accepted while keypers are down. */
  async fetchTrigger(scope: Scope): Promise<TimedStatus> {
    const askAnyNode = () => this.nodes.call(scope, { roles: ALL_ROLES }, (endpoint, signal) => this.#fetchReadyStatus(endpoint, signal, true));
    const answer = await new Scope(scope.signal).setTimeout(READY_NODE_TIMEOUT_MS).run((query) => this.fetchStatus(query)).catch(askAnyNode);
    return this.confirmTrigger(scope, answer);
  }

  /** Adds a registry node's trigger to an answer that is behind the local clock, because all gateways may lag together. */
  async confirmTrigger(scope: Scope, answer: TimedStatus): Promise<TimedStatus> {
    const { status } = answer;
    const registries = this.nodes.listCandidates(["registries"]);
    const isBehind = Number(status.triggeredRound) < this.nodes.chain.genesis.getDueRound(Date.now() - answer.latencyMs);
    if (!isBehind || performance.now() < this.#nextConfirmationMs) return answer;
    const startMs = performance.now();
    const other = await new Scope(scope.signal)
      .setTimeout(CONFIRMATION_TIMEOUT_MS)
      .run((query) => Promise.any(registries.map((registry) => this.#fetchReadyStatus(registry, query.signal))))
      .catch(() => undefined);
    scope.signal.throwIfAborted();
    if (!other) this.#nextConfirmationMs = performance.now() + CONFIRMATION_RETRY_MS;
    if (!other || other.status.triggeredRound <= status.triggeredRound) return { ...answer, latencyMs: answer.latencyMs + performance.now() - startMs };
    return { ...other, status: { ...status, triggeredRound: other.status.triggeredRound, triggerAgeMs: other.status.triggerAgeMs } };
  }

  async #fetchReadyStatus(endpoint: Endpoint, signal: AbortSignal, needsOnlyTrigger = false): Promise<TimedStatus> {
    const [{ networkId }, sentAtMs] = [this.nodes.chain.genesis, performance.now()];
    const { status } = await endpoint.node.getStatus({}, { signal });
    if (!status || !equalBytes(status.networkId, networkId)) {
      throw new VerificationError(`the node does not belong to network ${encodeHex(networkId)}, which the network file defines`);
    }
    if (status.problems.length > 0 && !(needsOnlyTrigger && status.triggeredRound > 0n)) throw new Error(`the node is not ready: ${status.problems.join("; ")}`);
    const receivedAtMs = performance.now();
    return { status, latencyMs: receivedAtMs - sentAtMs, receivedAtMs };
  }

  #findEntry(round: number): ScheduleEntry | undefined {
    return this.#entries.findLast((entry) => entry.firstRound <= round && round <= entry.lastRound);
  }

  /** Asks one node, unless the entry is cached. */
  async getEntryFrom(endpoint: Endpoint, signal: AbortSignal, round: number): Promise<ScheduleEntry> {
    const cached = this.#findEntry(round);
    if (cached) return cached;
    const { assignment, epoch } = await endpoint.schedule.getAssignment({ round: BigInt(round) }, { signal });
    const entry = await this.nodes.verifyAnswer(endpoint, signal, () => this.nodes.chain.verifyEntry(round, assignment, epoch));
    if (!this.#findEntry(round) && this.#entries.push(entry) > MAX_CACHED_ENTRIES) this.#entries.shift();
    return entry;
  }

  /** Returns undefined for a round beyond the schedule. */
  async #fetchEntry(scope: Scope, round: number, refusalCount = REFUSAL_COUNT): Promise<ScheduleEntry | undefined> {
    if (this.#fetching && !this.#findEntry(round)) await scope.sleep(SHARED_FETCH_TIMEOUT_MS, this.#fetching);
    const shared = this.#roundFetches.get(round);
    if (shared && !this.#findEntry(round)) await scope.sleep(Infinity, shared);
    const cached = this.#findEntry(round);
    if (cached) return cached;
    const fetching = this.nodes.call(scope, { roles: ALL_ROLES, refusalCount }, (endpoint, signal) => this.getEntryFrom(endpoint, signal, round));
    this.#fetching = fetching;
    this.#roundFetches.set(round, fetching);
    try {
      return await fetching;
    } catch (error) {
      if (hasCode(error, Code.OutOfRange)) return undefined;
      throw hasCode(error, Code.NotFound) ? new NeverScheduledError("unscheduled", error.rawMessage) : error;
    } finally {
      if (this.#fetching === fetching) this.#fetching = undefined;
      if (this.#roundFetches.get(round) === fetching) this.#roundFetches.delete(round);
    }
  }

  /** Refuses a round before or beyond the schedule. */
  async getEntry(scope: Scope, round: number): Promise<ScheduleEntry> {
    const entry = await this.#fetchEntry(scope, round);
    if (entry) return entry;
    const { status } = await this.fetchStatus(scope);
    const lastRound = Number(status.lastScheduledRound);
    // If the refusals were outdated, only those of all nodes end the call.
    const repeated = round <= lastRound && (await this.#fetchEntry(scope, round, Infinity));
    if (repeated) return repeated;
    const retryAt = new Date(this.nodes.chain.genesis.estimateSchedulingTimeMs(round, lastRound, Number(status.triggeredRound)));
    const advice = `retry at ${retryAt.toISOString()}, or ask the exchange to raise the registry's epochs_ahead`;
    const message = `round ${round} is beyond the schedule, whose last round is ${lastRound}; ${advice}`;
    throw Object.assign(new RefusalError("unscheduled", message, lastRound), { retryAt });
  }

  /** Waits until the schedule reaches `round`. */
  async waitEntry(scope: Scope, round: number): Promise<ScheduleEntry> {
    for (let failureCount = 0; ; failureCount++) {
      const entry = await this.#fetchEntry(scope, round);
      if (entry) return entry;
      await scope.sleep(getBackoffMs(failureCount));
    }
  }
}
