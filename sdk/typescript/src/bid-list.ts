// Reads the pages of a trader's own bids.
import { hexToBytes } from "@noble/hashes/utils.js";
import { type AuctionCache, isPending } from "./auctions.js";
import type { Chain } from "./chain.js";
import { Scope } from "./deadline.js";
import type { TraderKey } from "./ed25519.js";
import { getMessage, TimeoutError, VerificationError } from "./errors.js";
import type { ListBidsResponse } from "./generated/tuvalo/v1/gateway_pb.js";
import type { Endpoint, NodePool } from "./nodes.js";
import { decodeReceipt, type Receipt, verifyReceipt } from "./statements.js";

/** A page may wait for its turn at a gateway, and a hedge would take another gateway's. */
const EXTRA_HEDGE_DELAY_MS = 1000;
/** A follower warns of a page that is this overdue, which outlasts an election. */
const WARNING_DELAY_MS = 3000;
const WARNING_INTERVAL_MS = 60_000;

/** Rounds whose bids a list may lack. The bids that are left of an incomplete round are listed. */
export interface ListGap {
  firstRound: number;
  lastRound: number;
  /** `auction_not_listed` means that the gateway cannot list an auction's bids until it is upgraded. */
  reason: "expired" | "incomplete" | "auction_not_listed";
  /** Set if the gap is one closing round of that auction, and not the round's own bids. */
  auctionNumber?: number;
}

export type ListEntry = { receipt: Receipt; gap?: undefined } | { receipt?: undefined; gap: ListGap };

/** An index in the order of a round. */
export interface ListCursor {
  round: number;
  index: bigint;
}

export interface BidPage {
  entries: ListEntry[];
  /** Undefined after the last page. */
  next: ListCursor | undefined;
}

/** Returns a gap for each closing round from `start` to before `next`. */
async function listOmittedAuctions(auctions: AuctionCache, scope: Scope, start: ListCursor, next: ListCursor | undefined): Promise<ListEntry[]> {
  const entries: ListEntry[] = [];
  for (let after: number | undefined = 0; after !== undefined; ) {
    const page = await auctions.listPage(scope, after, false);
    for (const { name, number } of page) {
      const known = await auctions.getByName(scope, name);
      const { closingRounds } = isPending(known) ? await auctions.fetchState(scope, name) : known;
      const rounds = closingRounds.filter((round) => round >= start.round && round < (next?.round ?? Infinity));
      entries.push(...rounds.map((round): ListEntry => ({ gap: { firstRound: round, lastRound: round, reason: "auction_not_listed", auctionNumber: number } })));
    }
    after = page.at(-1)?.number;
  }
  return entries;
}

function listGaps(start: ListCursor, { expiredRound, incompleteRounds, auctionGaps }: ListBidsResponse): ListGap[] {
  const gaps = incompleteRounds.map(({ firstRound, lastRound }): ListGap => ({ firstRound: Number(firstRound), lastRound: Number(lastRound), reason: "incomplete" }));
  for (const { auctionNumber, closingRound, isExpired } of auctionGaps) {
    gaps.push({ firstRound: Number(closingRound), lastRound: Number(closingRound), reason: isExpired ? "expired" : "incomplete", auctionNumber: Number(auctionNumber) });
  }
  return expiredRound < start.round ? gaps : [{ firstRound: start.round, lastRound: Number(expiredRound), reason: "expired" }, ...gaps];
}

function warnOfOverduePage(round: number, gateway: Endpoint, error: unknown): void {
  console.warn(`tuvalo: still waiting for the list of bids from round ${round}: ${gateway.name}: ${getMessage(error)}`);
}

export async function fetchBidPage(nodes: NodePool, auctions: AuctionCache, scope: Scope, trader: TraderKey, start: ListCursor, waitForClose: boolean): Promise<BidPage> {
  const [{ chain }, identity] = [nodes, hexToBytes(trader.identity)];
  const signature = await trader.sign(chain.startMarketDigest("tuvalo/bid-list/v1").addFixed(identity).addUint64(start.round).addUint64(start.index).sum());
  const request = { trader: identity, firstRound: BigInt(start.round), firstIndex: start.index, signature, waitForClose, includeAuctions: true };
  const dueAtMs = waitForClose ? chain.genesis.getTriggerTimeMs(start.round) : undefined;
  const requestPage = async (gateway: Endpoint, attempt: Scope): Promise<BidPage> => {
    const { signal } = attempt;
    const answer = await gateway.bids.listBids(request, { signal });
    const [next, isLast] = [{ round: Number(answer.nextRound), index: answer.nextIndex }, answer.isLastPage && !waitForClose];
    if (!isLast && (next.round < start.round || (next.round === start.round && next.index <= start.index))) {
      throw new VerificationError("the next page does not start after this one");
    }
    const chains = new Map<number, Chain>();
    for (const index of answer.auctionReceiptIndexes) chains.set(index, await auctions.selectChain(attempt, Number(answer.receipts[index]?.epoch ?? 0)));
    const receipts = answer.receipts.map((receipt, index) => decodeReceipt(receipt, chains.get(index)?.auction));
    if (receipts.some((receipt, index) => receipt.trader !== trader.identity || receipt.round < (receipts[index - 1] ?? start).round || receipt.round > next.round)) {
      throw new VerificationError("a receipt is for another trader, or for a round outside the page");
    }
    await nodes.verifyAnswer(gateway, signal, () => Promise.all(receipts.map((receipt, index) => verifyReceipt(chains.get(index) ?? chain, receipt))));
    await Promise.all([...new Set(receipts.map((receipt) => receipt.gateway))].map((signer) => nodes.requireCurrentGateway(gateway, signal, signer)));
    const omitted = answer.includesAuctions ? [] : await listOmittedAuctions(auctions, attempt, start, isLast ? undefined : next);
    return { entries: [...listGaps(start, answer).map((gap) => ({ gap })), ...omitted, ...receipts.map((receipt) => ({ receipt }))], next: isLast ? undefined : next };
  };
  let nextWarningAtMs = waitForClose ? Math.max(Date.now(), dueAtMs ?? 0) + WARNING_DELAY_MS : Infinity;
  return nodes.call(scope, { roles: ["gateways"], dueAtMs, extraHedgeDelayMs: EXTRA_HEDGE_DELAY_MS }, async (gateway, signal) => {
    try {
      return await new Scope(signal).run((attempt) => requestPage(gateway, attempt));
    } catch (error) {
      const isCancelled = signal.aborted && !(signal.reason instanceof TimeoutError);
      if (!isCancelled && Date.now() >= nextWarningAtMs) {
        nextWarningAtMs = Date.now() + WARNING_INTERVAL_MS;
        warnOfOverduePage(start.round, gateway, error);
      }
      throw error;
    }
  });
}
