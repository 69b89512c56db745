/** A sealed bid. Save `bytes` to submit it again after a restart. */
export interface SealedBid {
  readonly round: number;
  readonly epoch: number;
  /** Set for the bid of an auction. `round` is then a closing round, and `epoch` is the auction's number. */
  readonly isAuction?: true;
  readonly trader: string;
  readonly id: string;
  /** The SHA-256 of `bytes`, which receipts and bid roots refer to. */
  readonly hash: string;
  readonly bytes: Uint8Array;
}
