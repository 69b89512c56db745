// Submission. A bid is sent at once while few requests are in flight, and otherwise joins the next request. There is no batching timer.
import { ConnectError } from "@connectrpc/connect";
import type { Chain } from "./chain.js";
import { pollUntilAborted, Scope } from "./deadline.js";
import { createExposureError, deliveries, isExposed, isUnsent } from "./due-rounds.js";
import { hasCause, HttpStatusError, type Limit, RefusalError, type RefusalReason, UnknownOutcomeError, VerificationError } from "./errors.js";
import { Limit as WireLimit, type Refusal, RefusalReason as WireReason, type SubmitBidsResponse, type Verdict } from "./generated/tuvalo/v1/gateway_pb.js";
import { HighLatency } from "./high-latency.js";
import { type Endpoint, HEDGE_DELAY_MS, type NodePool } from "./nodes.js";
import type { SealedBid } from "./sealed.js";
import { decodeReceipt, type Receipt, verifyReceipt } from "./statements.js";
import { UploadWindow, type WindowEntry } from "./upload-window.js";

/** Below a browser's limit of 6 HTTP/1.1 connections to one host. */
const MAX_ACTIVE_BATCHES = 4;
const MAX_BATCH_BIDS = 1024;
/** Leaves room for one more bid and the framing below 1 MiB, nginx's default limit on a request. */
const MAX_BATCH_BYTES = (1 << 20) - (32 << 10);
const MAX_QUEUED_BIDS = 1 << 16;
/** Leaves room for a slow fsync or a garbage collection. */
const MIN_HEDGE_DELAY_MS = 25;
const WARNING_INTERVAL_MS = 1000;
/** How often an unanswered request checks whether a round of its bids has become due. */
const EXPOSURE_CHECK_INTERVAL_MS = 4;
/** Half the default cutoff margin, so it withholds no bid that such a market would accept. See journal/send-margin.md. */
const DEFAULT_SEND_MARGIN_MS = 100;

/** Every gateway gives these verdicts from now on, so a copy of the bid that is still in flight cannot be stored either. */
const FINAL_REASONS = new Set<RefusalReason>(["malformed", "oversized", "bad_signature", "wrong_epoch", "too_late", "id_conflict", "round_full"]);

const INCOMPLETE_ROUND_REASONS = new Map<WireReason, RefusalReason>([
  [WireReason.INCOMPLETE_ROUND_CLOSED, "too_late"],
  [WireReason.INCOMPLETE_ROUND_FULL, "round_full"],
]);

/** A refusal by a round that may have lost an earlier copy of the bid. */
class IncompleteRoundError extends RefusalError {}

/** Reports whether `refusal` also denies every other copy of its bid. */
export function isFinal(refusal: RefusalError): boolean {
  return FINAL_REASONS.has(refusal.reason) && !(refusal instanceof IncompleteRoundError);
}

interface Submission {
  bid: SealedBid;
  /** Selects the auction of `bid`, if it has one. */
  chain: Chain;
  /** Ends once the caller has its outcome. */
  scope: Scope;
  resolve: (receipt: Receipt) => void;
  reject: (error: unknown) => void;
  /** The copies of the bid that a gateway may have received and not refused. */
  unansweredCount: number;
}

function isTooLarge(error: Error): boolean {
  return error instanceof HttpStatusError && error.status === 413;
}

/** Reports whether a failed request certainly had no effect. Only Node reveals that a connection was refused. */
function hasStoredNothing(error: Error): boolean {
  const isDeclared = error instanceof ConnectError && error.metadata.get("Tuvalo-Nothing-Stored") === "true";
  return isDeclared || isTooLarge(error) || ("code" in error && error.code === "ECONNREFUSED");
}

function addCopies(submissions: Submission[], count: number, hasLeft: boolean): void {
  for (const submission of submissions) {
    submission.unansweredCount += count;
    const delivery = deliveries.get(submission.bid);
    if (delivery) delivery[hasLeft ? "sentCopyCount" : "unconfirmedCopyCount"] += count;
  }
}

/** Records that a gateway has answered a request whose copies were unconfirmed. */
function confirmCopies(submissions: Submission[]): void {
  addCopies(submissions, -1, false);
  addCopies(submissions, 1, true);
}

function explainRefusal({ bid, unansweredCount }: Submission, refusal: Refusal): Error {
  const reason = (WireReason[refusal.reason]?.toLowerCase() ?? "unspecified") as RefusalReason;
  const limit = (refusal.limit ? WireLimit[refusal.limit]?.toLowerCase() : undefined) as Limit | undefined;
  const incompleteReason = INCOMPLETE_ROUND_REASONS.get(refusal.reason);
  const error = incompleteReason
    ? new IncompleteRoundError(incompleteReason, refusal.message)
    : new RefusalError(reason, refusal.message, Number(refusal.lastScheduledRound) || undefined, limit);
  return reason !== "expired" && (unansweredCount === 0 || isFinal(error)) ? error : new UnknownOutcomeError(bid, error);
}

export class Submitter {
  readonly #queue = new Set<Submission>();
  #activeCount = 0;
  readonly #window = new UploadWindow();
  /** A moving average. The hedge delay grows with it, so that overload is not multiplied. */
  #meanLatencyMs = 0;
  readonly highLatency = new HighLatency();
  /** Falls when a proxy refuses a smaller request. */
  #maxBatchBytes = MAX_BATCH_BYTES;
  #warnedAtMs = -Infinity;

  constructor(
    private readonly nodes: NodePool,
    readonly sendMarginMs = DEFAULT_SEND_MARGIN_MS,
  ) {}

  submit(scope: Scope, bid: SealedBid, chain = this.nodes.chain): Promise<Receipt> {
    return new Promise((resolve, reject) => {
      if (this.#queue.size >= MAX_QUEUED_BIDS) throw new RefusalError("rate_limited", `${MAX_QUEUED_BIDS} bids are waiting in this client`);
      const submission: Submission = { bid, chain, scope, resolve, reject, unansweredCount: 0 };
      scope.signal.addEventListener("abort", () => {
        this.#queue.delete(submission);
        reject(submission.unansweredCount > 0 ? new UnknownOutcomeError(bid, scope.signal.reason) : scope.signal.reason);
      });
      this.#queue.add(submission);
      this.#dispatchBatches();
    });
  }

  #dispatchBatches(): void {
    while (this.#activeCount < MAX_ACTIVE_BATCHES && this.#window.getFreeBytes() > 0 && this.#queue.size > 0) {
      const batch: Submission[] = [];
      let byteCount = 0;
      for (const submission of this.#queue) {
        this.#queue.delete(submission);
        byteCount += submission.bid.bytes.length;
        if (batch.push(submission) === MAX_BATCH_BIDS || byteCount >= Math.min(this.#maxBatchBytes, this.#window.getFreeBytes())) break;
      }
      this.#activeCount++;
      const entry = this.#window.addBatch(byteCount);
      void this.#sendBatch(batch, entry).then((isAnswered) => {
        this.#window.removeBatch(entry, isAnswered);
        this.#activeCount--;
        return this.#dispatchBatches();
      });
    }
  }

  /** Lets a hedge reach the round of its bids, although the period is shorter than `HEDGE_DELAY_MS`. */
  #getBaseHedgeDelayMs(): number {
    if (this.#meanLatencyMs === 0) return HEDGE_DELAY_MS;
    return Math.min(Math.max(this.nodes.chain.genesis.periodMs / 4, MIN_HEDGE_DELAY_MS), HEDGE_DELAY_MS);
  }

  /** Repeats the request until every submission has a verdict or has ended, and reports whether a gateway has answered. */
  async #sendBatch(batch: Submission[], entry: WindowEntry): Promise<boolean> {
    const waiting = new Set(batch);
    const scope = new Scope();
    let overloaded: Endpoint | undefined;
    let isAnswered = false;
    for (const submission of batch) {
      submission.scope.signal.addEventListener("abort", () => {
        // The last verdict must not cancel its own attempt, whose success updates the nodes' health.
        if (waiting.delete(submission) && waiting.size === 0) scope.end();
      });
    }
    try {
      const [getUploadTimeMs, tryAddHedge] = [() => this.#window.getMaxUploadTimeMs(), () => this.#window.tryAddHedge(entry)];
      const delays = { baseHedgeDelayMs: this.#getBaseHedgeDelayMs(), extraHedgeDelayMs: 2 * this.#meanLatencyMs };
      await this.nodes.call(scope, { roles: ["gateways"], hedgesSingly: true, getUploadTimeMs, tryAddHedge, ...delays }, async (gateway, signal) => {
        try {
          const verdicts = await this.#sendRequest(gateway, signal, waiting);
          isAnswered ||= verdicts.length > 0;
          if (verdicts.some(({ outcome }) => outcome.case === "refusal" && outcome.value.limit === WireLimit.GATEWAY_LOAD)) overloaded = gateway;
        } catch (error) {
          if (hasCause(error, isTooLarge) && waiting.size > 1) return;
          if (!signal.aborted) for (const submission of waiting) submission.scope.recordFailure(gateway.name, error);
          throw error;
        }
      });
    } catch (error) {
      for (const submission of waiting) submission.scope.end(error);
    }
    // This client keeps to one gateway, so later requests must move away from one that sheds load.
    if (overloaded) this.nodes.markFailed(overloaded);
    if (waiting.size === 0) return isAnswered;
    // Only a request that was too large leaves submissions waiting.
    const remaining = [...waiting];
    this.#maxBatchBytes = Math.min(this.#maxBatchBytes, remaining.reduce((sum, { bid }) => sum + bid.bytes.length, 0) / 2);
    // A single bid may be too large as well, and is then repeated until its caller leaves, so no half waits for the other.
    const halves = [remaining.splice(0, remaining.length / 2), remaining].map((half) => half.filter((submission) => !submission.scope.signal.aborted));
    return (await Promise.all(halves.map(async (half) => half.length > 0 && this.#sendBatch(half, entry)))).includes(true);
  }

  #mayExpose(bid: SealedBid): boolean {
    return isExposed(bid, this.sendMarginMs);
  }

  async #sendRequest(gateway: Endpoint, signal: AbortSignal, waiting: Set<Submission>): Promise<Verdict[]> {
    // A round may have become due while its bid was waiting.
    for (const submission of waiting) {
      if (this.#mayExpose(submission.bid) && waiting.delete(submission)) {
        submission.reject(createExposureError(submission.bid, submission.scope.formatLastError()));
      }
    }
    const sent = [...waiting];
    if (sent.length === 0) return [];
    const startMs = performance.now();
    const response = await this.#uploadBids(gateway, signal, sent, waiting);
    if (!response) return this.#sendRequest(gateway, signal, waiting);
    const { verdicts, incompleteRounds, incompleteAuctionVerdicts } = response;
    const latencyMs = performance.now() - startMs;
    this.#meanLatencyMs += (latencyMs - this.#meanLatencyMs) / 16;
    this.highLatency.addSample(latencyMs);
    this.#warnOfIncompleteRound(incompleteRounds[0] ?? sent[incompleteAuctionVerdicts[0]]?.bid.round);
    const checkSigner = (signer: string) => this.nodes.requireCurrentGateway(gateway, signal, signer);
    // verifyAnswer may repeat its function, and a refusal must be counted only once.
    for (const [index, submission] of sent.entries()) this.#deliverRefusal(submission, verdicts[index], waiting);
    const deliverReceipts = () => sent.map((submission, index) => this.#deliverReceipt(submission, verdicts[index], waiting, checkSigner));
    await this.nodes.verifyAnswer(gateway, signal, () => Promise.all(deliverReceipts()));
    if (waiting.size > 0) throw new Error("the gateway is overloaded");
    return verdicts;
  }

  /**
   * Returns undefined if the body was withheld, because a bid became exposed or lost its caller while the connection was being established.
   * An unanswered request is aborted at the send margin: in a browser it may still be connecting, and in Node the kernel may be retransmitting it.
   * A copy counts as sent only once it is answered, because its connection may have been dropped silently.
   */
  async #uploadBids(gateway: Endpoint, signal: AbortSignal, sent: Submission[], waiting: Set<Submission>): Promise<SubmitBidsResponse | undefined> {
    const upload = { isStarted: false, isWithheld: false, isFinished: false };
    const request = new Scope(signal);
    const abortIfExposed = () => {
      upload.isWithheld ||= sent.some(({ bid }) => this.#mayExpose(bid));
      if (upload.isWithheld) request.end();
    };
    if (sent.some(({ bid }) => isUnsent(bid))) pollUntilAborted(request.signal, EXPOSURE_CHECK_INTERVAL_MS, abortIfExposed);
    const bids = this.nodes.createUploadClient(gateway, () => {
      upload.isWithheld = upload.isFinished || sent.some((submission) => !waiting.has(submission) || this.#mayExpose(submission.bid));
      if (upload.isWithheld) throw new Error("the request's body was withheld");
      upload.isStarted = true;
      addCopies(sent, 1, false);
    });
    try {
      const response = await bids.submitBids({ bids: sent.map(({ bid }) => bid.bytes), includeReceivedAt: true }, { signal: request.signal });
      if (!upload.isStarted) throw new VerificationError("verdicts for bids that were not sent");
      // A proxy's empty body is a valid message too.
      if (response.verdicts.length !== sent.length) throw new VerificationError(`${response.verdicts.length} verdicts for ${sent.length} bids`);
      confirmCopies(sent);
      return response;
    } catch (error) {
      if (upload.isWithheld) return undefined;
      if (upload.isStarted && hasCause(error, hasStoredNothing)) addCopies(sent, -1, false);
      throw error;
    } finally {
      upload.isFinished = true;
      request.end();
    }
  }

  #warnOfIncompleteRound(round: bigint | number | undefined): void {
    if (round === undefined || performance.now() - this.#warnedAtMs < WARNING_INTERVAL_MS) return;
    this.#warnedAtMs = performance.now();
    console.warn(
      `tuvalo: the bid is stored, but round ${round} is marked as incomplete: ` +
        "submit again any bid from before the gateways' recovery, and ask the exchange whether it holds this auction",
    );
  }

  #deliverRefusal(submission: Submission, { outcome }: Verdict, waiting: Set<Submission>): void {
    if (!waiting.has(submission) || outcome.case !== "refusal") return;
    submission.unansweredCount--;
    // An overloaded gateway has not looked for the other copy, so asking again can still settle the outcome.
    if (submission.unansweredCount > 0 && outcome.value.limit === WireLimit.GATEWAY_LOAD) return;
    submission.reject(explainRefusal(submission, outcome.value));
    waiting.delete(submission);
  }

  async #deliverReceipt(submission: Submission, { outcome }: Verdict, waiting: Set<Submission>, checkSigner: (signer: string) => Promise<void>): Promise<void> {
    const { bid, chain } = submission;
    if (!waiting.has(submission) || outcome.case === "refusal") return;
    const receipt = outcome.value && decodeReceipt(outcome.value, chain.auction);
    if (receipt?.bidHash !== bid.hash || receipt.bidId !== bid.id || receipt.trader !== bid.trader || receipt.round !== bid.round || receipt.epoch !== bid.epoch) {
      throw new VerificationError(`the verdict on bid ${bid.id} has no receipt for that bid`);
    }
    await verifyReceipt(chain, receipt);
    await checkSigner(receipt.gateway);
    submission.resolve(receipt);
    waiting.delete(submission);
  }
}
