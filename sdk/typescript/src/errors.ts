import type { SealedBid } from "./sealed.js";

/**
 * Why a request was refused. Only `malformed`, `oversized`, `bad_signature`, `wrong_epoch`, `too_late`, `id_conflict` and `round_full`
 * also hold for every other copy of the bid.
 */
export type RefusalReason =
  | "malformed"
  | "oversized"
  | "bad_signature"
  | "not_enrolled"
  | "unscheduled"
  | "wrong_epoch"
  | "too_late"
  | "id_conflict"
  | "rate_limited"
  | "round_full"
  | "round_share_used"
  | "market_retiring"
  | "expired"
  | "unknown_auction"
  | "auction_halted"
  | "auction_cancelled"
  | "auction_key_lost"
  | "unspecified";

/** The limit behind a `rate_limited` refusal. */
export type Limit = "trader" | "gateway_load" | "disk_space" | "set_lost";

/** An explicit refusal. The call that threw it has stored nothing. */
export class RefusalError extends Error {
  override readonly name = "RefusalError";
  /** The time by which a round beyond the schedule should be scheduled. */
  readonly retryAt?: Date;

  constructor(
    readonly reason: RefusalReason,
    message: string,
    /** Set for a round beyond the schedule. */
    readonly lastScheduledRound?: number,
    readonly limit?: Limit,
  ) {
    super(`${reason}: ${message}`);
  }
}

/** A gateway may have stored the bid. Submit the same bid again, or call `lookupBid`. */
export class UnknownOutcomeError extends Error {
  override readonly name = "UnknownOutcomeError";

  constructor(
    readonly bid: SealedBid,
    cause: unknown,
  ) {
    super(`outcome of bid ${bid.id} for round ${bid.round} is unknown: ${getMessage(cause)}`, { cause });
  }
}

/** No node gave a valid answer within the timeout. From `submit`, it means that the call has stored nothing. */
export class TimeoutError extends Error {
  override readonly name = "TimeoutError";
}

/** A signed value does not verify against the genesis file. */
export class VerificationError extends Error {
  override readonly name: string = "VerificationError";
}

/** A value refers to a roster version that has not been fetched yet. */
export class UnknownRosterError extends VerificationError {}

/** An HTTP error that no node has written, such as a proxy's. */
export class HttpStatusError extends Error {
  constructor(readonly status: number) {
    super(`HTTP ${status} without the header Tuvalo-Node, probably from a proxy`);
  }
}

/** Reports whether `error` or one of its causes satisfies `isMatch`. */
export function hasCause(error: unknown, isMatch: (cause: Error) => boolean): boolean {
  return error instanceof Error && (isMatch(error) || hasCause(error.cause, isMatch));
}

export function getMessage(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
