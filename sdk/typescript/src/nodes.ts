// The nodes of the latest roster, and calls that retry, hedge and fail over among them.
import { type Client, Code, ConnectError, createClient } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { defaultFetch } from "#fetch";
import type { Chain } from "./chain.js";
import { getBackoffMs, isUnavailableAnswer, Scope } from "./deadline.js";
import { encodeHex } from "./digest.js";
import { UnknownRosterError, VerificationError } from "./errors.js";
import { AnchorService } from "./generated/tuvalo/v1/anchor_pb.js";
import { AuctionService } from "./generated/tuvalo/v1/auction_pb.js";
import { AuctionProofService } from "./generated/tuvalo/v1/auction_proof_pb.js";
import { BidService, ProofService } from "./generated/tuvalo/v1/gateway_pb.js";
import type { Member } from "./generated/tuvalo/v1/network_pb.js";
import { NodeService, RoundService, ScheduleService } from "./generated/tuvalo/v1/node_pb.js";
import { checkNetwork } from "./network-mark.js";
import { PollScheduler } from "./polls.js";
import { filterResponse } from "./proxy-errors.js";
import type { Role } from "./roster.js";

/** How long all asked nodes may be silent before another one is asked too. */
export const HEDGE_DELAY_MS = 150;
/** Bounds how long a wrong local clock can postpone a hedge. */
export const MAX_HEDGE_WAIT_MS = 2000;
/** Applies until an answer is due. */
export const MAX_ACTIVE_ATTEMPTS = 8;
/** Above the 26 nodes that may be silent while rounds are released: 5 gateways and 21 keypers. */
export const MAX_OVERDUE_ATTEMPTS = 32;
/** Above the longest back-off, so a node that goes on refusing renews its refusal in time. */
export const REFUSAL_LIFETIME_MS = 1000;
export const ATTEMPT_TIMEOUT_MS = 10_000;
/** How long a node may be silent, once all have been asked, before its request is repeated beside the first one. */
const REPEAT_DELAY_MS = 500;
/** Each repetition replaces the one before it and gets this much more time, because it may need a handshake. */
const REPEAT_TIMEOUT_STEP_MS = 250;
const MAX_LONG_POLL_MS = 60_000;
const ROSTER_REFRESH_INTERVAL_MS = 1000;
const RECENT_ROSTER_COUNT = 4;
const SIGNER_CHECK_INTERVAL_MS = 5000;
const SIGNER_CHECK_TIMEOUT_MS = 1000;
/** The codes with which a node rejects the request itself. */
const REFUSAL_CODES = new Set([
  Code.InvalidArgument, Code.NotFound, Code.OutOfRange, Code.FailedPrecondition,
  Code.Unauthenticated, Code.PermissionDenied, Code.Unimplemented,
]);

export const ALL_ROLES: Role[] = ["gateways", "registries", "keypers"];
/** Stands for all roles, followed by the gateways of the other markets. */
const ROSTER_ROLES = [...ALL_ROLES];
export const RELEASE_ROLES: Role[] = ["gateways", "keypers"];

export interface Endpoint {
  name: string;
  url: string;
  node: Client<typeof NodeService>;
  schedule: Client<typeof ScheduleService>;
  rounds: Client<typeof RoundService>;
  bids: Client<typeof BidService>;
  proofs: Client<typeof ProofService>;
  anchors: Client<typeof AnchorService>;
  auctions: Client<typeof AuctionService>;
  auctionProofs: Client<typeof AuctionProofService>;
  /** A fixed random rank, so that clients spread over the nodes while each keeps to one warm connection. */
  rank: number;
  /** The sequence number of the node's last failure, or 0 while it is healthy. */
  lastFailure: number;
}

export interface CallPlan {
  roles: Role[];
  /** The keypers of the round that the call is about. */
  committee?: Member[];
  /** The Unix time in milliseconds before which a long poll is expected to be silent. */
  dueAtMs?: number;
  /** Replaces `HEDGE_DELAY_MS`. */
  baseHedgeDelayMs?: number;
  extraHedgeDelayMs?: number;
  /** Makes further nodes join a silent one singly, for a call whose copies add to an overload. */
  hedgesSingly?: boolean;
  /**
   * Marks an upload, and returns how long one copy of the bytes under way may take. A node's
   * timeout then doubles each time that it expires, because a repeated request starts from its first byte.
   */
  getUploadTimeMs?: () => number;
  /** Is asked before a further node joins a silent one, unless another call has seen all the silent ones fail since this one began. */
  tryAddHedge?: () => boolean;
  excluded?: Endpoint[];
  /** Is asked before the others, whatever its health. */
  first?: Endpoint;
  /** Makes the first "unavailable" that a node sends the call's error. */
  endsIfUnavailable?: boolean;
  /** The number of distinct nodes whose equal refusals end the call. The default is a majority. The call also ends once all have refused. */
  refusalCount?: number;
}

interface Refusal {
  error: ConnectError;
  receivedAtMs: number;
}

interface ActiveAttempt {
  scope: Scope;
  startedAtMs: number;
  repeatCount: number;
  isRepeating: boolean;
}

/** Must be idempotent and verify its own answer. */
type Attempt<T> = (endpoint: Endpoint, signal: AbortSignal) => Promise<T>;

export function hasCode(error: unknown, code: Code): error is ConnectError {
  return error instanceof ConnectError && error.code === code;
}

export function clampTimeUntil(timeMs: number, maximumMs: number): number {
  return Math.min(Math.max(timeMs - Date.now(), 0), maximumMs);
}

/**
 * Returns the most frequent refusal once `requiredCount` nodes have given its code, or all `nodeCount` nodes have refused.
 * Nothing authenticates a refusal, so that of a single proxy or faulty node must not decide a call.
 * Only recent refusals count: in a long call, the passing faults of one node after another would add up to a majority.
 */
function findDecision(received: Refusal[], nodeCount: number, requiredCount = Math.floor(nodeCount / 2) + 1): ConnectError | undefined {
  const refusals = received.filter(({ receivedAtMs }) => Date.now() - receivedAtMs <= REFUSAL_LIFETIME_MS).map(({ error }) => error);
  const groups = refusals.map((refusal) => refusals.filter(({ code }) => code === refusal.code));
  const [largest = []] = groups.toSorted((a, b) => b.length - a.length);
  return largest.length >= requiredCount || refusals.length >= nodeCount ? largest.at(-1) : undefined;
}

export class NodePool {
  readonly inclusionPolls = new PollScheduler(() => this.chain.genesis.getDueRound(Date.now()));
  readonly releasePolls = new PollScheduler(() => this.chain.genesis.getDueRound(Date.now()));
  readonly #endpoints = new Map<string, Endpoint>();
  readonly #fetch: typeof defaultFetch;
  /** A browser opens only 6 HTTP/1.1 connections to a node, so the long polls of an outage take turns with their repetitions. */
  readonly #repeatedPolls = new Set<Endpoint>();
  #failureCount = 0;
  #nextRefreshMs = 0;
  #nextSignerCheckMs = 0;
  #signerCheck: Promise<void> | undefined;
  #marketLookup: Promise<void> | undefined;
  #isMarketResolved = false;

  constructor(
    readonly chain: Chain,
    customFetch?: typeof fetch,
    private readonly mapUrl = (url: string) => url,
  ) {
    this.#fetch = async (input, init, beforeUpload) => {
      // A node must not be able to send a request elsewhere. With "error", Node's own fetch ignores the abort of a response after a garbage collection.
      const options: RequestInit = { ...init, redirect: "manual" };
      if (customFetch) beforeUpload?.();
      const response = await (customFetch ? customFetch(input, options) : defaultFetch(input, options, beforeUpload));
      checkNetwork(response, chain);
      return filterResponse(response);
    };
  }

  getEndpoint({ name, url }: Member): Endpoint {
    let endpoint = this.#endpoints.get(url);
    if (!endpoint) {
      const transport = createConnectTransport({ baseUrl: this.mapUrl(url), useBinaryFormat: true, fetch: this.#fetch });
      const [node, schedule] = [createClient(NodeService, transport), createClient(ScheduleService, transport)];
      const [rounds, bids] = [createClient(RoundService, transport), createClient(BidService, transport)];
      const [proofs, anchors] = [createClient(ProofService, transport), createClient(AnchorService, transport)];
      const [auctions, auctionProofs] = [createClient(AuctionService, transport), createClient(AuctionProofService, transport)];
      endpoint = { name, url, node, schedule, rounds, bids, proofs, anchors, auctions, auctionProofs, rank: Math.random(), lastFailure: 0 };
      this.#endpoints.set(url, endpoint);
    }
    return endpoint;
  }

  /** Returns a client for one request, which calls `beforeUpload` as late as possible, and sends no body if that throws. */
  createUploadClient({ url }: Endpoint, beforeUpload: () => void): Client<typeof BidService> {
    const gatedFetch: typeof fetch = (input, init) => this.#fetch(input, init, beforeUpload);
    return createClient(BidService, createConnectTransport({ baseUrl: this.mapUrl(url), useBinaryFormat: true, fetch: gatedFetch }));
  }

  /** Lists healthy nodes by role and rank, then failed ones, the oldest failure first. `committee` precedes the other keypers. */
  listCandidates(roles: Role[], committee: Member[] = []): Endpoint[] {
    const roster = this.chain.getLatestRoster();
    const groups = roles.flatMap((role) => {
      if (role === "keypers") return [committee, this.#listRecentKeypers()];
      if (role === "registries") return [roster.registries];
      // A market that is newer than the genesis is found through other nodes, of which a firewall may expose only the gateways.
      const gateways = this.chain.getGateways();
      return [gateways.length > 0 || roles.length === 1 ? gateways : roster.gateways];
    });
    // Every node serves the rosters, and another market's gateway may be the last founder.
    if (roles === ROSTER_ROLES) groups.push([roster, ...roster.markets].flatMap(({ gateways }) => gateways));
    const endpoints = groups.flatMap((members) => members.map((member) => this.getEndpoint(member)).toSorted((a, b) => a.rank - b.rank));
    return [...new Set(endpoints)].toSorted((a, b) => a.lastFailure - b.lastFailure);
  }

  /** Removed keypers go on releasing their scheduled rounds, which their successors may not hold. */
  #listRecentKeypers(): Member[] {
    const latestVersion = Number(this.chain.getLatestRoster().version);
    const ages = Array.from({ length: Math.min(latestVersion + 1, RECENT_ROSTER_COUNT) }, (_, age) => age);
    return ages.flatMap((age) => this.chain.getRoster(latestVersion - age).keypers);
  }

  markFailed(endpoint: Endpoint): void {
    endpoint.lastFailure = ++this.#failureCount;
  }

  /**
   * Returns the first result of `attempt`. It moves to the next node at once after a failure, and asks further nodes whenever
   * all have been silent for the hedge delay. It throws the nodes' refusal, or the reason why `scope` ended.
   */
  call<T>(scope: Scope, plan: CallPlan, attempt: Attempt<T>): Promise<T> {
    const { roles, committee, dueAtMs = 0, baseHedgeDelayMs = HEDGE_DELAY_MS, extraHedgeDelayMs = 0, hedgesSingly, getUploadTimeMs, tryAddHedge, excluded, refusalCount } = plan;
    const listNodes = () => {
      const candidates = this.listCandidates(roles, committee).filter((endpoint) => !excluded?.includes(endpoint));
      return plan.first && candidates.includes(plan.first) ? [...new Set([plan.first, ...candidates])] : candidates;
    };
    const active = new Map<Endpoint, ActiveAttempt>();
    const [tried, refused] = [new Set<Endpoint>(), new Map<Endpoint, Refusal>()];
    const timeoutsMs = new Map<Endpoint, number>();
    let timer: ReturnType<typeof setTimeout> | undefined;
    let passCount = 0;
    const initialFailureCount = this.#failureCount;

    return new Promise<T>((resolve, reject) => {
      scope.signal.throwIfAborted();
      const call = new Scope(scope.signal);
      const { signal } = call;
      signal.addEventListener("abort", () => {
        clearTimeout(timer);
        reject(signal.reason);
      });

      const handleResult = (endpoint: Endpoint, startedAtMs: number, result: T) => {
        for (const [other, overtaken] of active) {
          if (overtaken.startedAtMs < startedAtMs && startedAtMs > dueAtMs) this.markFailed(other);
        }
        for (const [other, { error }] of refused) {
          if (error.code !== Code.OutOfRange) this.markFailed(other); // A schedule that lags is no fault.
        }
        endpoint.lastFailure = 0;
        resolve(result);
        call.end();
      };
      // A market serves while a majority of its voters runs.
      const findDecisionOfVoters = () => {
        if (refusalCount !== undefined) return undefined;
        const voters = listNodes().filter(({ url }) => !this.chain.getGateways().some((gateway) => gateway.nonVoting && gateway.url === url));
        return findDecision(voters.flatMap((voter) => refused.get(voter) ?? []), voters.length);
      };
      const handleError = (endpoint: Endpoint, error: unknown) => {
        if (signal.aborted) return;
        scope.recordFailure(endpoint.name, error);
        if (!(error instanceof ConnectError && REFUSAL_CODES.has(error.code))) {
          this.markFailed(endpoint);
          if (plan.endsIfUnavailable && isUnavailableAnswer(error)) return call.end(error);
        } else {
          refused.set(endpoint, { error, receivedAtMs: Date.now() });
          const decision = findDecision([...refused.values()], listNodes().length, refusalCount) ?? findDecisionOfVoters();
          if (decision) return call.end(decision);
        }
        startAttempts(1);
      };
      const startAttempt = (endpoint: Endpoint) => {
        const timeoutMs = timeoutsMs.get(endpoint) ?? ATTEMPT_TIMEOUT_MS;
        const current = { scope: new Scope(signal).setTimeout(timeoutMs + clampTimeUntil(dueAtMs, MAX_LONG_POLL_MS)), startedAtMs: Date.now(), repeatCount: 0, isRepeating: false };
        tried.add(endpoint);
        active.set(endpoint, current);
        void attempt(endpoint, current.scope.signal)
          .finally(() => {
            active.delete(endpoint);
            if (getUploadTimeMs && current.scope.signal.aborted) timeoutsMs.set(endpoint, 2 * timeoutMs);
          })
          .then((result) => handleResult(endpoint, current.startedAtMs, result), (error: unknown) => handleError(endpoint, error))
          .finally(() => current.scope.end());
      };
      // `fetch` cannot ping or close a pooled connection that was dropped silently, but a concurrent request gets another one.
      // The first request stays, so that a slow node still finishes.
      const repeatIfSilent = (endpoint: Endpoint, first: ActiveAttempt) => {
        const delayMs = REPEAT_DELAY_MS + extraHedgeDelayMs + active.size * (getUploadTimeMs?.() ?? 0);
        const isPoll = dueAtMs > 0;
        if (first.isRepeating || Date.now() < Math.max(first.startedAtMs, dueAtMs) + delayMs || (isPoll && this.#repeatedPolls.has(endpoint))) return;
        first.isRepeating = true;
        if (isPoll) this.#repeatedPolls.add(endpoint);
        const [repetition, startedAtMs] = [new Scope(first.scope.signal).setTimeout(delayMs + REPEAT_TIMEOUT_STEP_MS * first.repeatCount++), Date.now()];
        void attempt(endpoint, repetition.signal)
          .then((result) => handleResult(endpoint, startedAtMs, result), (error: unknown) => repetition.signal.aborted || handleError(endpoint, error))
          .finally(() => {
            repetition.end();
            first.isRepeating = false;
            if (isPoll) this.#repeatedPolls.delete(endpoint);
          });
      };
      const hedge = () => {
        // One further node per hedge delay would take 4 s to pass the nodes that may be silent.
        const isDoubling = !hedgesSingly && Date.now() > dueAtMs && active.size > 0;
        const width = isDoubling ? Math.min(2 * active.size, MAX_OVERDUE_ATTEMPTS) : Math.min(active.size + 1, MAX_ACTIVE_ATTEMPTS);
        const isFailover = [...active.keys()].every(({ lastFailure }) => lastFailure > initialFailureCount);
        const count = Math.min(width, listNodes().length) - active.size;
        startAttempts(count > 0 && !isFailover && tryAddHedge?.() === false ? 0 : Math.max(width - active.size, 0));
      };
      const startAttempts = (count: number) => {
        clearTimeout(timer);
        const untried = listNodes().filter((candidate) => !tried.has(candidate) && !active.has(candidate));
        if (untried.length > 0) {
          timer = setTimeout(hedge, baseHedgeDelayMs + extraHedgeDelayMs + clampTimeUntil(dueAtMs, MAX_HEDGE_WAIT_MS));
          for (const endpoint of untried.slice(0, count)) startAttempt(endpoint);
          return;
        }
        tried.clear();
        timer = setTimeout(hedge, getBackoffMs(passCount++));
        for (const [endpoint, first] of active) repeatIfSilent(endpoint, first);
        if (Date.now() > dueAtMs) this.refreshRoster(signal);
      };
      startAttempts(1);
    });
  }

  /** Looks for a newer roster in the background until `signal` aborts, because the known nodes may have been replaced. */
  refreshRoster(signal: AbortSignal): void {
    if (performance.now() < this.#nextRefreshMs) return;
    this.#nextRefreshMs = Infinity;
    void new Scope(signal)
      .setTimeout(ATTEMPT_TIMEOUT_MS)
      .run((scope) => this.#updateRoster(scope))
      .catch(() => {}) // The call that needs the roster reports its own errors.
      .finally(() => (this.#nextRefreshMs = performance.now() + ROSTER_REFRESH_INTERVAL_MS));
  }

  #updateRoster(scope: Scope, excluded?: Endpoint[], requireCurrent = false): Promise<Endpoint> {
    return this.call(scope, { roles: ROSTER_ROLES, excluded }, (endpoint, signal) => this.#fetchRosterChanges(endpoint, signal, requireCurrent).then(() => endpoint));
  }

  /** Looks up a named market once, and throws if the network lacks it or has retired it. */
  async resolveMarket(scope: Scope): Promise<void> {
    if (this.chain.isDefaultMarket()) return;
    if (this.#marketLookup && !this.#isMarketResolved) await scope.sleep(SIGNER_CHECK_TIMEOUT_MS, this.#marketLookup);
    if (!this.#isMarketResolved) await (this.#marketLookup = this.#lookUpMarket(scope));
    if (this.chain.getGateways().length === 0) throw new RangeError(`market ${encodeHex(this.chain.getMarketId())} has been retired`);
  }

  /** Asks two nodes, because one that lags or was removed may know only a former market of that name. */
  async #lookUpMarket(scope: Scope): Promise<void> {
    await this.#updateRosterFromOthers(await this.#updateRoster(scope), scope.signal, true);
    scope.signal.throwIfAborted();
    // Only a roster that a node has confirmed with the registry can deny a market.
    if (this.chain.getGateways().length === 0) await this.#updateRoster(scope, [], true);
    this.chain.pinMarket();
    this.#isMarketResolved = true;
  }

  async #updateRosterFromOthers(answering: Endpoint, signal: AbortSignal, requireCurrent = false): Promise<void> {
    await new Scope(signal)
      .setTimeout(SIGNER_CHECK_TIMEOUT_MS)
      .run((scope) => this.#updateRoster(scope, [answering], requireCurrent))
      .catch(() => {}); // The answering node may be the only reachable one.
  }

  async #fetchRosterChanges(endpoint: Endpoint, signal: AbortSignal, requireCurrent = false): Promise<void> {
    for (;;) {
      const { version } = this.chain.getLatestRoster();
      const { changes } = await endpoint.schedule.getRosterChanges({ afterVersion: version, requireCurrent }, { signal });
      if (changes.length === 0) return;
      for (const [offset, change] of changes.entries()) await this.chain.extend(Number(version) + offset, change);
    }
  }

  /**
   * Refuses a new statement by a removed gateway. Such a gateway can hide its removal, so the roster is regularly fetched from
   * another node than `answering`. Only the answer waits for that; no request does.
   */
  async requireCurrentGateway(answering: Endpoint, signal: AbortSignal, signer: string): Promise<void> {
    if (performance.now() >= this.#nextSignerCheckMs) {
      this.#nextSignerCheckMs = performance.now() + SIGNER_CHECK_INTERVAL_MS;
      this.#signerCheck = this.#updateRosterFromOthers(answering, signal);
    }
    await this.#signerCheck;
    if (!this.chain.getGateways().some(({ identity }) => encodeHex(identity) === signer)) {
      throw new VerificationError(`signer ${signer} is not a gateway of the latest roster`);
    }
  }

  /** Runs `verify` on an answer of `endpoint`. If it names an unknown roster version, fetches the changes from that node first. */
  async verifyAnswer<T>(endpoint: Endpoint, signal: AbortSignal, verify: () => Promise<T>): Promise<T> {
    try {
      return await verify();
    } catch (error) {
      if (!(error instanceof UnknownRosterError)) throw error;
      await this.#fetchRosterChanges(endpoint, signal);
      return verify();
    }
  }
}
