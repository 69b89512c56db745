import { Code, ConnectError } from "@connectrpc/connect";
import { hexToBytes } from "@noble/hashes/utils.js";
import { AbsenceProver } from "./absence.js";
import { ACCEPT_INCOMPLETE_HEADERS, getAnchorStatus, omitDenials, reconcileAnchor } from "./anchor.js";
import type { Auction } from "./auction-records.js";
import { AuctionCache, isPending } from "./auctions.js";
import { BID_ID_SIZE, createSealFunction, getAuctionKeySource, isSignedForMarket, openBid, type OpenedBid, padPayload, type Payload, type PreparedSeal, type SealPlaintext } from "./bid.js";
import { type BidPage, fetchBidPage, type ListCursor, type ListEntry } from "./bid-list.js";
import { Chain } from "./chain.js";
import { Encapsulator } from "./curve.js";
import { Scope } from "./deadline.js";
import { decodeHex, encodeHex, HASH_SIZE } from "./digest.js";
import { checkSecrecy, createExposureError, deliveries, ExposureError, isUnsent, TriggerTracker } from "./due-rounds.js";
import { getSubtleCrypto, type TraderKey } from "./ed25519.js";
import { RefusalError, UnknownOutcomeError, UnknownRosterError, VerificationError } from "./errors.js";
import { type BidEvidence, encodeScheduleRecords, readAnchor, readSavedReceipt, verifySurroundings } from "./evidence.js";
import { Genesis, readInteger } from "./genesis.js";
import { MembershipChecker } from "./membership.js";
import { ALL_ROLES, clampTimeUntil, type Endpoint, hasCode, NodePool } from "./nodes.js";
import { QueryBatcher } from "./query-batches.js";
import { fetchLatestRelease, fetchRelease, streamReleases } from "./releases.js";
import { extendChainFromFile } from "./roster-file.js";
import { NeverScheduledError, Schedule, type TimedStatus } from "./schedule.js";
import type { SealedBid } from "./sealed.js";
import { type Anchor, decodeReceipt, type Inclusion, type Receipt, type Release, verifyInclusion, verifyReceipt } from "./statements.js";
import { isFinal, Submitter } from "./submit.js";

const DEFAULT_TIMEOUT_MS = 10_000;
/** Bounds how long silent gateways delay `findRoundAfter` while the others are not ready. */
const MAX_CUTOFF_WAIT_MS = 5000;
/** How long a call waits for a round before it asks whether the local clock is fast. */
const CLOCK_QUERY_DELAY_MS = 2500;
/** Covers the spacing of batches and short pauses. */
const NEXT_ROUND_SLACK_MS = 25;
/** That of four regions. A gateway's needed margin is a maximum, which one election inflates for a minute. */
const MAX_FIRST_LATENCY_MS = 200;
/** A client's first encapsulation also verifies the epoch and compiles the pairing code. */
const FIRST_ENCAPSULATION_MS = 400;
const MAX_CACHED_ROUNDS = 64;
const MAX_CACHED_ROUNDS_PER_TRADER = 8;

/** A round number, or a time that stands for the first round that is not due before it. */
export type RoundOrTime = number | Date;

/** A receipt, or the part of one that names a bid. */
type InclusionSubject = Pick<Receipt, "round" | "bidHash" | "auctionIdentity"> & Partial<Pick<Receipt, "epoch">>;

export interface CallOptions {
  /** The default is 10 s. For a call that waits for a round, the default counts from that round's trigger time. */
  timeoutMs?: number;
  signal?: AbortSignal;
}

export interface CheckOptions extends CallOptions {
  /** Also reads a round that may lack acknowledged bids after a recovery of the gateways. */
  acceptIncomplete?: boolean;
  /** Lets the saved result prove that its round is unanchored. Verifiers from before denials refuse such a result. */
  includeDenials?: boolean;
}

export interface AuctionOptions extends CallOptions {
  /** The name of the auction that the call is about. */
  auction?: string;
}

/** One bid of an opened auction. `tuvalo verify` checks the JSON of `{ receipt, ...inclusion }` offline. */
export interface CheckedAuctionBid extends OpenedBid {
  auctionKey: string;
  inclusion: Inclusion;
}

export interface ListOptions extends CallOptions {
  /** Yields each round's bids once that round has closed, without an end, and by default without a timeout. Otherwise the list includes the open rounds. */
  follow?: boolean;
}

export interface ClientOptions {
  /** The name or the ID of the market to use. Absent means the default market. The first call looks a name up, once. */
  market?: string;
  /** The file of `tuvalo committee export`, as text or parsed JSON. It is verified, and needed once no URL of the network file reaches a node. */
  rosters?: string | object;
  /** How long before a round's trigger time no more bids are sent. It should cover the program's longest pause and the network's delay. The default is 100. */
  sendMarginMs?: number;
  /** Replaces the default, which is the global `fetch`, or in Node the SDK's own, which follows HTTPS_PROXY and NO_PROXY. It must honour the request's `signal`. */
  fetch?: typeof fetch;
  /** Returns the base URL at which to reach the node that has `url` in the roster, such as one that offers only HTTP/1.1. */
  mapUrl?: (url: string) => string;
}

/** What the gateways know about one bid ID. A bid without a receipt is never stored if `expiredRound < round <= closedRound`. */
export interface Lookup {
  receipt: Receipt | undefined;
  /** Those of any other bids with the ID, by ascending round. An ID can be used again while no gateway has a copy of its round. */
  laterReceipts?: Receipt[];
  closedRound: number;
  expiredRound: number;
}

/** Reports whether an earlier copy may be stored, or be on its way into the log, despite `error`. A `RangeError` is about an argument, not the bid. */
function ignoresEarlierCopies(error: unknown): boolean {
  if (error instanceof NeverScheduledError) return false;
  return error instanceof RefusalError ? !isFinal(error) : !(error instanceof RangeError);
}

/**
 * A connection to one market of one network, for any number of traders. It verifies every signed value against the network file,
 * and treats a node whose answer does not verify as failed. Each call retries and fails over until its timeout.
 */
export class Client {
  /** In hexadecimal, like all public bytes of this API. */
  readonly networkId: string;
  readonly periodMs: number;
  readonly #genesis: Genesis;
  readonly #nodes: NodePool;
  readonly #rostersLoaded: Promise<void>;
  readonly #schedule: Schedule;
  readonly #auctions: AuctionCache;
  readonly #submitter: Submitter;
  readonly #membership: MembershipChecker;
  readonly #absences: AbsenceProver;
  readonly #triggers: TriggerTracker;
  readonly #statusBatchers = new Map<string, QueryBatcher<TimedStatus>>();
  readonly #encapsulators = new Map<number, Encapsulator>();
  readonly #auctionEncapsulators = new WeakMap<Auction, Encapsulator>();
  /** How long the latest first encapsulation for a round took. */
  #encapsulationMs = FIRST_ENCAPSULATION_MS;
  /** Their bid keys cannot be extracted from Web Crypto. */
  readonly #sealFunctions = new WeakMap<TraderKey, Map<number, SealPlaintext>>();

  /** `networkFile` is the text of network.json, or its parsed JSON. Obtain it from a source that you trust, not from a gateway. */
  constructor(networkFile: string | object, options: ClientOptions = {}) {
    getSubtleCrypto();
    if (options.market !== undefined && typeof options.market !== "string") throw new TypeError("market is not a string");
    if (options.mapUrl !== undefined && typeof options.mapUrl !== "function") throw new TypeError("mapUrl is not a function");
    if (options.sendMarginMs !== undefined) readInteger("sendMarginMs", options.sendMarginMs, 0, Number.MAX_SAFE_INTEGER);
    this.#genesis = new Genesis(networkFile);
    this.networkId = encodeHex(this.#genesis.networkId);
    this.periodMs = this.#genesis.periodMs;
    this.#nodes = new NodePool(new Chain(this.#genesis, options.market), options.fetch, options.mapUrl);
    this.#rostersLoaded = options.rosters === undefined ? Promise.resolve() : extendChainFromFile(this.#nodes.chain, options.rosters);
    this.#rostersLoaded.catch(() => {}); // Every call reports the error.
    this.#schedule = new Schedule(this.#nodes);
    this.#auctions = new AuctionCache(this.#nodes);
    this.#absences = new AbsenceProver(this.#nodes);
    this.#membership = new MembershipChecker(this.#nodes, ({ signal }, { round, hash }, auction) =>
      this.#fetchInclusion({ round, bidHash: hash }, { auction, signal, timeoutMs: Infinity, acceptIncomplete: true, assumeSortedLeaves: true }));
    this.#submitter = new Submitter(this.#nodes, options.sendMarginMs);
    this.#triggers = new TriggerTracker(this.#genesis, (scope) => this.#schedule.fetchTrigger(scope));
  }

  getTriggerTime(round: number): Date {
    return new Date(this.#genesis.getTriggerTimeMs(round));
  }

  /** Returns the first round that is not due before `time`, so a bid sealed to it stays secret until then. */
  findRoundAt(time: Date): number {
    return this.#genesis.findRoundAt(time);
  }

  /**
   * Returns the round `offset` rounds after the latest cutoff that a node reports, so 1 is the first round that
   * still takes bids and is outside the send margin. 0 is the latest triggered round. It does not use the local clock.
   * Only gateways know the cutoff, so with a positive `offset` it waits until one answers.
   */
  async findRoundAfter(offset: number, options?: CallOptions): Promise<number> {
    readInteger("offset", offset, 0, Number.MAX_SAFE_INTEGER);
    return this.#findRoundAfter(offset, options, () => 0);
  }

  /**
   * Returns the first round that a bid can still reach if it is sealed and submitted now. Unlike `findRoundAfter(1)`, it skips a round
   * whose cutoff is nearer than this client's bids take to be sealed and stored. A fault can still make the bid too late.
   */
  async findNextRound(options?: CallOptions): Promise<number> {
    return this.#findRoundAfter(1, options, ({ status, latencyMs }) => {
      // A close and its offer cross the same links as a bid and its probe.
      const submissionMs = this.#submitter.highLatency.estimateMs(latencyMs + Math.min(status.neededMarginMs, MAX_FIRST_LATENCY_MS));
      return this.#encapsulationMs + submissionMs + NEXT_ROUND_SLACK_MS;
    });
  }

  async #findRoundAfter(offset: number, options: CallOptions | undefined, estimateDelayMs: (answer: TimedStatus) => number): Promise<number> {
    const cutoffWaitMs = Math.min(MAX_CUTOFF_WAIT_MS, (options?.timeoutMs ?? DEFAULT_TIMEOUT_MS) / 2);
    const query = async (scope: Scope) => this.#schedule.confirmTrigger(scope, await this.#schedule.fetchStatusWithCutoff(scope, cutoffWaitMs));
    const fetchAnswer = (scope: Scope) => (offset > 0 ? this.#triggers.waitConclusiveStatus(scope, query, true) : this.#schedule.fetchTrigger(scope));
    const answer = await this.#run(options, (scope) => this.#getStatusBatcher(offset > 0, cutoffWaitMs).runQuery(scope, fetchAnswer));
    const { status } = answer;
    const cutoffRound = offset > 0 ? Math.max(this.#schedule.estimateCutoffRound(answer, this.#submitter.sendMarginMs, estimateDelayMs(answer)), this.#triggers.recordStatus(answer)) : 0;
    const current = Math.max(Number(status.triggeredRound), Number(status.firstScheduledRound) - 1, cutoffRound);
    return this.#genesis.checkRound(current + offset);
  }

  /** Calls share a query only if their values of `cutoffWaitMs` differ by less than a fifth. */
  #getStatusBatcher(needsCutoff: boolean, cutoffWaitMs: number): QueryBatcher<TimedStatus> {
    const key = `${needsCutoff} ${Math.round(4 * Math.log2(cutoffWaitMs))}`;
    const batcher = this.#statusBatchers.get(key) ?? new QueryBatcher<TimedStatus>(cutoffWaitMs / 5);
    this.#statusBatchers.set(key, batcher);
    return batcher;
  }

  /** Asks a gateway how long before its trigger time a round stops taking bids. */
  async getCutoffMarginMs(options?: CallOptions): Promise<number> {
    return this.#run(options, (scope) => this.#schedule.fetchCutoffMarginMs(scope));
  }

  /** Verifies the round's epoch and does the expensive part of sealing, before the payload is known. */
  async prepare(trader: TraderKey, target: RoundOrTime, options?: CallOptions): Promise<PreparedSeal> {
    const round = this.#resolveRound(target);
    const sealPlaintext = await this.#markIfDue(await this.#encapsulate(trader, round, options), round, options);
    return { round, seal: async (payload, id) => sealPlaintext(padPayload(payload), id) };
  }

  /** Encrypts `payload` to a round, under a new bid ID. A trader's bids for one round share an encapsulation. */
  async seal(trader: TraderKey, target: RoundOrTime, payload: Payload, options?: CallOptions): Promise<SealedBid> {
    const plaintext = padPayload(payload);
    const round = this.#resolveRound(target);
    options?.signal?.throwIfAborted();
    const cached = this.#sealFunctions.get(trader) ?? new Map<number, SealPlaintext>();
    this.#sealFunctions.set(trader, cached);
    const sealPlaintext = cached.get(round) ?? (await this.#encapsulate(trader, round, options));
    if (cached.set(round, sealPlaintext).size > MAX_CACHED_ROUNDS_PER_TRADER) cached.delete(Math.min(...cached.keys()));
    return (await this.#markIfDue(sealPlaintext, round, options))(plaintext);
  }

  /** Returns the verified state of an auction, with every change that was acknowledged before the call. Show its terms to the trader. */
  async getAuction(name: string, options?: CallOptions): Promise<Auction> {
    if (typeof name !== "string") throw new TypeError("name is not a string");
    return structuredClone(await this.#run(options, (scope) => this.#auctions.fetchState(scope, name)));
  }

  /** Yields the verified state of an auction now and after its changes, and ends after a lock or a cancellation. It has no timeout. */
  async *watchAuction(name: string, { signal }: Pick<CallOptions, "signal"> = {}): AsyncGenerator<Auction, void> {
    for (let known: Auction | undefined; !known || isPending(known); ) {
      const previous: Auction | undefined = known;
      known = await this.#run<Auction>({ signal, timeoutMs: Infinity }, (scope) => (previous ? this.#auctions.waitChange(scope, previous) : this.#auctions.fetchState(scope, name)));
      yield structuredClone(known);
    }
  }

  /** Yields the names of the market's auctions in the order of their creation. Nothing proves the list. The timeout applies to each page. */
  async *listAuctions({ onlyPending = false, ...options }: CallOptions & { onlyPending?: boolean } = {}): AsyncGenerator<string, void> {
    for (let after: number | undefined = 0; after !== undefined; ) {
      const afterNumber: number = after;
      const page = await this.#run(options, (scope) => this.#auctions.listPage(scope, afterNumber, onlyPending));
      yield* page.map(({ name }) => name);
      after = page.at(-1)?.number;
    }
  }

  /**
   * Encrypts `payload` to a result of `getAuction`, for its last closing round or, after that round's cutoff, for the current one. Nobody can read it
   * before the earliest round of its terms. If a postponement has followed and `submit` is `too_late`, seal again with the first bid's `id`.
   */
  async sealAuctionBid(trader: TraderKey, auction: Auction, payload: Payload, options?: CallOptions & { id?: string }): Promise<SealedBid> {
    const plaintext = padPayload(payload);
    if (typeof auction?.name !== "string") throw new TypeError("auction is not a result of getAuction");
    const knownRound = this.#genesis.checkRound(auction.closingRounds.at(-1) ?? 0);
    const verified = await this.#run(options, (scope) => this.#auctions.getByName(scope, auction.name));
    // The caller may have stored and edited its copy, and the bid must have the terms that the trader has seen.
    if (verified.identity !== auction.identity || JSON.stringify(verified.terms) !== JSON.stringify(auction.terms)) {
      throw new VerificationError(`auction "${auction.name}" of this market has another identity or other terms`);
    }
    const round = await this.#findClosingRound(auction.name, knownRound, options);
    const source = getAuctionKeySource(verified);
    const encapsulator = this.#auctionEncapsulators.get(verified) ?? new Encapsulator(source.publicKey, source.epochHash);
    this.#auctionEncapsulators.set(verified, encapsulator);
    const sealPlaintext = await createSealFunction(this.#nodes.chain.selectAuction(verified), source, round, trader, encapsulator.encapsulate());
    return (await this.#markIfDue(sealPlaintext, round, options))(plaintext, options?.id);
  }

  /** Asks a gateway only if a bid would miss `knownRound`, because a postponement may have been acknowledged since. */
  async #findClosingRound(name: string, knownRound: number, options: CallOptions | undefined): Promise<number> {
    const marginMs = Math.max(this.#auctions.cutoffMarginMs, this.#submitter.sendMarginMs);
    // The local clock may be slow, which only a node's report shows.
    const isMissed = Date.now() + marginMs >= this.#genesis.getTriggerTimeMs(knownRound) || (await this.#checkDue(knownRound, options)) || this.#triggers.isDueNow(knownRound, marginMs);
    if (!isMissed) return knownRound;
    return (await this.getAuction(name, options)).closingRounds.at(-1) ?? knownRound;
  }

  /**
   * Returns the verified receipt once a majority of the gateways has stored the bid durably. The same bid may be submitted
   * again at any time, but it is not sent for the first time once its round is due. An unanswered bid or a result of `parseBid` is then sent only if
   * an inclusion proof shows that the round holds it already. After any error except `UnknownOutcomeError`, this call has stored nothing.
   * If an earlier call may have stored the bid, as for any result of `parseBid`, a timeout or a refusal whose cause can pass is an `UnknownOutcomeError`.
   */
  async submit(bid: SealedBid, options?: CallOptions): Promise<Receipt> {
    // Concurrent calls share a request, which one wrong argument would otherwise fail for all.
    if (!ArrayBuffer.isView(bid?.bytes)) throw new TypeError("bid is not a SealedBid; pass the awaited result of seal or parseBid");
    const delivery = deliveries.get(bid) ?? { isDue: (leadMs = this.#submitter.sendMarginMs) => this.#triggers.isDueNow(bid.round, leadMs), possibleStoreCount: 1, sentCopyCount: 0, unconfirmedCopyCount: 1 };
    deliveries.set(bid, delivery);
    delivery.possibleStoreCount++;
    const outcome = this.#run(options, async (scope) => {
      const chain = bid.isAuction ? await this.#auctions.selectChain(scope, bid.epoch) : this.#nodes.chain;
      try {
        return await this.#submitUnlessExposed(scope, bid, chain);
      } catch (error) {
        if (!(error instanceof ExposureError) || delivery.unconfirmedCopyCount + delivery.sentCopyCount === 0) throw error;
      }
      await this.#requireInclusion(scope, bid, chain);
      delivery.sentCopyCount++;
      return this.#submitUnlessExposed(scope, bid, chain).catch((error: unknown) => {
        // Any other error would deny that the bid is stored.
        throw error instanceof UnknownOutcomeError ? error : new UnknownOutcomeError(bid, error);
      });
    });
    return outcome.catch((error: unknown) => {
      if (error instanceof UnknownOutcomeError) throw error;
      throw --delivery.possibleStoreCount > 0 && ignoresEarlierCopies(error) ? new UnknownOutcomeError(bid, error) : error;
    });
  }

  async #submitUnlessExposed(scope: Scope, bid: SealedBid, chain: Chain): Promise<Receipt> {
    if (isUnsent(bid) && (await this.#triggers.confirmDue(scope, bid.round, this.#submitter.sendMarginMs)) && isUnsent(bid)) {
      throw createExposureError(bid);
    }
    checkSecrecy(bid);
    scope.signal.throwIfAborted();
    return this.#submitter.submit(scope, bid, chain);
  }

  /** Throws the outcome of a due round's bid, unless the round holds it. The query has only its hash. */
  async #requireInclusion(scope: Scope, bid: SealedBid, chain: Chain): Promise<void> {
    // The absence of another market's bid from this market's round says nothing.
    if (!(await isSignedForMarket(chain, bid))) throw new RefusalError("bad_signature", "the bid is not signed for this client's market; it was not sent");
    const included = await this.#membership.isIncluded(scope, bid, chain.auction?.name).catch((error: unknown) => {
      throw error instanceof NeverScheduledError ? error : new UnknownOutcomeError(bid, error);
    });
    if (!included) throw new RefusalError("too_late", `round ${bid.round} has closed without this bid; it was not sent after its trigger time`);
  }

  /** Asks for the outcome of a submission, typically after an `UnknownOutcomeError`. */
  async lookupBid(trader: TraderKey, id: string, options?: AuctionOptions): Promise<Lookup> {
    const [identity, bidId] = [hexToBytes(trader.identity), decodeHex("bid ID", id, BID_ID_SIZE)];
    return this.#run(options, async (scope) => {
      const chain = await this.#auctions.selectChain(scope, options?.auction);
      // The digest needs the market's ID, which #run has resolved.
      const signature = await trader.sign(chain.startMarketDigest("tuvalo/bid-lookup/v1").addFixed(identity).addFixed(bidId, BID_ID_SIZE).sum());
      return this.#nodes.call(scope, { roles: ["gateways"] }, async (gateway, signal) => {
        const request = { trader: identity, bidId, signature, includeReceivedAt: true, includeLaterReceipts: true, auction: options?.auction };
        const answer = await gateway.bids.lookupBid(request, { signal });
        const receipts = (answer.receipt ? [answer.receipt, ...answer.laterReceipts] : []).map((message) => decodeReceipt(message, chain.auction));
        for (const receipt of receipts) {
          if (receipt.trader !== trader.identity || receipt.bidId !== encodeHex(bidId)) throw new VerificationError("receipt is for another trader or bid ID");
          await this.#nodes.verifyAnswer(gateway, signal, () => verifyReceipt(chain, receipt));
          await this.#nodes.requireCurrentGateway(gateway, signal, receipt.gateway);
        }
        const lookup: Lookup = { receipt: receipts[0], closedRound: Number(answer.closedRound), expiredRound: Number(answer.expiredRound) };
        return receipts.length > 1 ? { ...lookup, laterReceipts: receipts.slice(1) } : lookup;
      });
    });
  }

  /**
   * Yields the verified receipt of each of the trader's bids from round `from` on, by round and then in the round's order.
   * It has every bid that was acknowledged before the call, or yields a gap for its round. The timeout applies to each page.
   * The bids of an auction follow those of their closing round. Their receipts have an `auctionIdentity`, and the auction's number as their `epoch`.
   */
  async *listBids(trader: TraderKey, from: RoundOrTime, { follow = false, timeoutMs = follow ? Infinity : undefined, signal }: ListOptions = {}): AsyncGenerator<ListEntry, void> {
    for (let next: ListCursor | undefined = { round: this.#resolveRound(from), index: 0n }; next; ) {
      const start: ListCursor = next;
      const page: BidPage = await this.#run({ timeoutMs, signal }, (scope) => fetchBidPage(this.#nodes, this.#auctions, scope, trader, start, follow));
      yield* page.entries;
      next = page.next;
    }
  }

  /**
   * Checks a saved receipt in any form of `parseReceipt`, and every field that was saved with it. The receipt must be of this
   * client's market. It contacts a node only if the receipt names a roster version or an auction that this client lacks.
   * A proof of absence needs its `bidHashes`, unless `assumeSortedLeaves` trusts its gateway.
   */
  async verifyReceipt(saved: Receipt | string | object, options?: CallOptions & { assumeSortedLeaves?: boolean }): Promise<void> {
    const parsed = readSavedReceipt(saved);
    await this.#rostersLoaded;
    const isAuction = parsed.receipt.auctionIdentity !== undefined;
    const chain = isAuction ? await this.#run(options, (scope) => this.#auctions.selectChain(scope, parsed.receipt.epoch)) : this.#nodes.chain;
    await this.#verifyWithRosters(chain, parsed.receipt, options).catch((error: unknown) => {
      if (!isAuction && error instanceof VerificationError && !(error instanceof UnknownRosterError)) error.message += "; the receipt of an auction's bid needs that auction's identity as auctionIdentity";
      throw error;
    });
    await verifySurroundings(chain, parsed, options?.assumeSortedLeaves);
  }

  /** Verifies `receipt`, and fetches its roster version if this client lacks that. */
  async #verifyWithRosters(chain: Chain, receipt: Receipt, options: CallOptions | undefined): Promise<void> {
    await verifyReceipt(chain, receipt).catch(async (error: unknown) => {
      if (!(error instanceof UnknownRosterError)) throw error;
      const getRoster = async () => chain.getRoster(receipt.rosterVersion);
      const fetchRoster = (node: Endpoint, signal: AbortSignal) =>
        this.#nodes.verifyAnswer(node, signal, getRoster).catch((cause: unknown) => {
          throw cause instanceof UnknownRosterError ? new ConnectError(cause.message, Code.OutOfRange) : cause;
        });
      // All gateways may lag together, so another node must lack the version too.
      const plan = { roles: ALL_ROLES, refusalCount: (chain.getGateways().length || chain.getLatestRoster().gateways.length) + 1 };
      // Unlike #run, this also serves a market that has been retired.
      await this.#createScope(options).run((scope) => this.#nodes.call(scope, plan, fetchRoster)).catch((cause: unknown) => {
        if (!hasCode(cause, Code.OutOfRange)) throw cause;
      });
      await verifyReceipt(chain, receipt);
    });
  }

  /** Is `checkInclusion`, but also waits for the round key and opens `bid` with it. */
  async checkBid(bid: SealedBid, options?: CheckOptions): Promise<BidEvidence> {
    if (bid.isAuction) throw new TypeError("the bid is for an auction; use checkAuctionBid");
    const fetchEvidence = async (scope: Scope) => {
      const bound = { ...options, signal: scope.signal };
      const [inclusion, release] = await Promise.all([
        this.checkInclusion({ round: bid.round, bidHash: bid.hash }, { ...bound, includeDenials: true }),
        this.getRelease(bid.round, bound),
      ]);
      const opened = await openBid(this.#nodes.chain, await this.#schedule.getEntry(scope, bid.round), bid, release.key);
      const evidence = { ...opened, ...inclusion, sealed: encodeHex(bid.bytes), release };
      return options?.includeDenials ? evidence : omitDenials(evidence);
    };
    // Each of the two calls has the timeout, and this scope ends the other one when the first fails.
    return new Scope(options?.signal).run(fetchEvidence);
  }

  /**
   * Is `checkBid` for the bid of an auction. It waits for the opening, by default without a timeout, because the auction may be postponed.
   * It throws a `RefusalError` with the reason `auction_cancelled` or `auction_key_lost` if the key will never be released.
   */
  async checkAuctionBid(bid: SealedBid, options?: Omit<CheckOptions, "includeDenials">): Promise<CheckedAuctionBid> {
    if (!bid.isAuction) throw new TypeError("the bid is for a round; use checkBid");
    return this.#run({ ...options, timeoutMs: options?.timeoutMs ?? Infinity }, async (scope) => {
      const [chain, bound] = [await this.#auctions.selectChain(scope, bid.epoch), { signal: scope.signal, timeoutMs: Infinity }];
      const name = chain.auction?.name ?? "";
      let last: Auction | undefined;
      for await (const state of this.watchAuction(name, bound)) last = state;
      if (!last?.lockNumber) throw new RefusalError("auction_cancelled", `auction "${name}" is cancelled, so its key is never released`);
      const auctionKey = encodeHex(await this.#auctions.waitKey(scope, last));
      const opened = { ...(await openBid(chain, getAuctionKeySource(last), bid, auctionKey)), auctionKey };
      const inclusion = await this.checkInclusion({ round: bid.round, bidHash: bid.hash }, { ...bound, auction: name, includeDenials: true, acceptIncomplete: options?.acceptIncomplete });
      return { ...opened, inclusion };
    });
  }

  /**
   * Waits until the round has closed. A receipt together with a proof of absence shows that the gateways dropped an acknowledged bid.
   * A receipt without `auctionIdentity` is verified first, because only its signature shows whether it is for a round or for an auction.
   * After a recovery of the gateways, a round or a closing round that may lack acknowledged bids is refused unless `acceptIncomplete` is set.
   */
  async checkInclusion(subject: InclusionSubject, options?: CheckOptions & AuctionOptions): Promise<Inclusion> {
    const inclusion = await this.#fetchInclusion(subject, { ...options, assumeSortedLeaves: false });
    // The gateways refuse a marked round themselves, but serve the closing round of an auction.
    if (inclusion.root.mayBeIncomplete && !options?.acceptIncomplete) {
      const cause = `closing round ${subject.round} of the auction may be incomplete: the gateways were recovered, and it may lack acknowledged bids`;
      throw new ConnectError(`${cause}; to read it anyway, set the option acceptIncomplete`, Code.InvalidArgument);
    }
    return options?.includeDenials ? inclusion : omitDenials(inclusion);
  }

  /** Gives the gateways the `anchor` of a saved inclusion proof, which makes a round anchored again whose anchor the network has lost. */
  async submitAnchor(anchor: Anchor, options?: AuctionOptions): Promise<void> {
    const request = { anchor: readAnchor(anchor), auction: options?.auction };
    await this.#run(options, (scope) => this.#nodes.call(scope, { roles: ["gateways"] }, (gateway, signal) => gateway.proofs.submitAnchor(request, { signal })));
  }

  /** Returns the chain of the round or auction that `subject` is about. If a receipt names no auction, its signature decides. */
  async #selectSubjectChain(scope: Scope, subject: InclusionSubject, name: string | undefined): Promise<Chain> {
    const { auctionIdentity, epoch = 0 } = subject;
    const auction = name ?? (auctionIdentity === undefined ? undefined : epoch);
    const chain = await this.#auctions.selectChain(scope, auction);
    if (auctionIdentity !== undefined && auctionIdentity !== chain.auction?.identity) throw new VerificationError(`auction ${auction} of this market has another identity`);
    if (auctionIdentity !== undefined || !("signature" in subject)) return chain;
    const verifyWith = async (candidate: Chain) => {
      await this.#verifyWithRosters(candidate, { ...(subject as Receipt), auctionIdentity: candidate.auction?.identity }, { signal: scope.signal, timeoutMs: Infinity });
      return candidate;
    };
    return verifyWith(chain).catch(async (error: unknown) => {
      if (chain.auction || !(error instanceof VerificationError)) throw error;
      return verifyWith(await this.#auctions.selectChain(scope, epoch).catch((cause: unknown) => Promise.reject(cause instanceof RefusalError ? error : cause)));
    });
  }

  async #fetchInclusion(subject: InclusionSubject, options: CheckOptions & AuctionOptions & { assumeSortedLeaves: boolean }): Promise<Inclusion> {
    const { round } = subject;
    const bidHash = decodeHex("bidHash", subject.bidHash, HASH_SIZE);
    const dueAtMs = this.#genesis.getTriggerTimeMs(round);
    const fetchInclusion = async (scope: Scope, chain: Chain) => {
      const headers = options.acceptIncomplete || chain.auction ? ACCEPT_INCOMPLETE_HEADERS : undefined;
      const entry = await this.#schedule.waitEntry(scope, round);
      return this.#nodes.inclusionPolls.run(scope, round, (poll, extraHedgeDelayMs) => this.#nodes.call(poll, { roles: ["gateways"], dueAtMs, extraHedgeDelayMs }, async (gateway, signal) => {
        const answer = await gateway.bids.getInclusion({ round: BigInt(round), bidHash, includeAnchorStatus: true, auction: chain.auction?.name }, { signal, headers });
        const inclusion = await this.#nodes.verifyAnswer(gateway, signal, () => verifyInclusion(chain, round, encodeHex(bidHash), answer));
        await this.#nodes.requireCurrentGateway(gateway, signal, inclusion.root.gateway);
        if (inclusion.root.mayBeIncomplete && !headers) throw new VerificationError(`round ${round} is marked as incomplete, but acceptIncomplete is not set`);
        const anchors = await reconcileAnchor(this.#nodes, chain, signal, entry, inclusion.root, answer);
        const schedule = encodeScheduleRecords(this.#nodes.chain, entry);
        return { ...(chain.auction && { auctionIdentity: chain.auction.identity }), ...inclusion, bidHash: encodeHex(bidHash), anchored: anchors.anchor !== undefined, anchorStatus: getAnchorStatus(anchors), ...anchors, schedule };
      }));
    };
    const fetchProof = async (scope: Scope) => {
      const chain = await this.#selectSubjectChain(scope, subject, options.auction);
      const inclusion = await fetchInclusion(scope, chain);
      return options.assumeSortedLeaves ? inclusion : this.#absences.addBidHashes(scope, inclusion, chain.auction?.name);
    };
    return this.#run<Inclusion>(options, fetchProof, dueAtMs).catch((error: unknown) => {
      throw hasCode(error, Code.FailedPrecondition) ? new RefusalError("expired", error.rawMessage) : error;
    });
  }

  /** Waits until the round has been released. `"latest"` is the newest released round. */
  async getRelease(target: RoundOrTime | "latest", options?: CallOptions): Promise<Release> {
    if (target === "latest") return this.#recordRelease(await this.#run(options, (scope) => fetchLatestRelease(this.#nodes, this.#schedule, scope)));
    const round = this.#resolveRound(target);
    const dueAtMs = this.#genesis.getTriggerTimeMs(round);
    return this.#recordRelease(await this.#run(options, (scope) => fetchRelease(this.#nodes, this.#schedule, scope, round), dueAtMs));
  }

  /** Yields every release from `from` on, in order and without holes, through node failures and outages. It has no timeout. */
  async *watchReleases(from: RoundOrTime | "latest" = "latest", { signal }: Pick<CallOptions, "signal"> = {}): AsyncGenerator<Release, void> {
    const scope = new Scope(signal);
    try {
      await this.#rostersLoaded;
      if (from === "latest") {
        const latest = await fetchLatestRelease(this.#nodes, this.#schedule, scope);
        from = latest.round + 1;
        yield this.#recordRelease(latest);
      }
      for await (const release of streamReleases(this.#nodes, this.#schedule, scope, this.#resolveRound(from))) yield this.#recordRelease(release);
    } finally {
      scope.end();
    }
  }

  #recordRelease(release: Release): Release {
    this.#triggers.recordRelease(release.round);
    return release;
  }

  #resolveRound(target: RoundOrTime): number {
    return target instanceof Date ? this.#genesis.findRoundAt(target) : this.#genesis.checkRound(target);
  }

  #createScope(options: CallOptions | undefined, dueAtMs = 0): Scope {
    const timeoutMs = options?.timeoutMs ?? DEFAULT_TIMEOUT_MS + clampTimeUntil(dueAtMs, Infinity);
    if (!(timeoutMs > 0)) throw new RangeError(`timeoutMs is ${timeoutMs}, expected a positive number`);
    return new Scope(options?.signal).setTimeout(timeoutMs);
  }

  async #run<T>(options: CallOptions | undefined, task: (scope: Scope) => Promise<T>, dueAtMs = 0): Promise<T> {
    return this.#createScope(options, dueAtMs).run(async (scope) => {
      await this.#rostersLoaded;
      await this.#nodes.resolveMarket(scope);
      scope.signal.throwIfAborted();
      if (dueAtMs > 0 && options?.timeoutMs === undefined) void this.#correctDefaultTimeout(scope, dueAtMs);
      return task(scope);
    });
  }

  /** Extends the timeout of a call that waits for a round, if the local clock is fast. A call that ends early asks no node. */
  async #correctDefaultTimeout(scope: Scope, dueAtMs: number): Promise<void> {
    const fetchLeadMs = async (query: Scope) => {
      await query.sleep(CLOCK_QUERY_DELAY_MS);
      return this.#triggers.fetchClockLeadMs(query);
    };
    // Without an answer, the local clock counts as correct.
    const leadMs = await new Scope(scope.signal).run(fetchLeadMs).catch(() => 0);
    const timeoutMs = dueAtMs + leadMs + DEFAULT_TIMEOUT_MS - Date.now();
    if (leadMs > 0 && timeoutMs > DEFAULT_TIMEOUT_MS - CLOCK_QUERY_DELAY_MS) scope.setTimeout(timeoutMs);
  }

  async #checkDue(round: number, options: CallOptions | undefined): Promise<boolean> {
    return this.#triggers.decideDue(round) ?? this.#run(options, (scope) => this.#triggers.queryDue(scope, round));
  }

  /** Makes `submit` refuse bids once their key may be public. The refusal waits until then, so that a caller handles a late bid in one place. */
  async #markIfDue(sealPlaintext: SealPlaintext, round: number, options: CallOptions | undefined): Promise<SealPlaintext> {
    const isDue = await this.#checkDue(round, options);
    return async (plaintext, id) => {
      const bid = await sealPlaintext(plaintext, id);
      deliveries.set(bid, { isDue: (leadMs = this.#submitter.sendMarginMs) => isDue || this.#triggers.isDueNow(round, leadMs), possibleStoreCount: 0, sentCopyCount: 0, unconfirmedCopyCount: 0 });
      return bid;
    };
  }

  async #encapsulate(trader: TraderKey, round: number, options: CallOptions | undefined): Promise<SealPlaintext> {
    const entry = await this.#run(options, (scope) => this.#schedule.getEntry(scope, round));
    let encapsulator = this.#encapsulators.get(round);
    const [isFirst, startMs] = [!encapsulator, performance.now()];
    if (!encapsulator) {
      if (this.#encapsulators.size === MAX_CACHED_ROUNDS) this.#encapsulators.delete(Math.min(...this.#encapsulators.keys()));
      encapsulator = new Encapsulator(entry.publicKey, round);
      this.#encapsulators.set(round, encapsulator);
    }
    const encapsulation = encapsulator.encapsulate();
    if (isFirst) this.#encapsulationMs = performance.now() - startMs;
    return createSealFunction(this.#nodes.chain, entry, round, trader, encapsulation);
  }
}
