// The TypeScript SDK of a Tuvalo network, for traders in Node and in browsers. See docs/reference/typescript-sdk.md.
export type { Auction, AuctionPermissions, AuctionStatus, AuctionTerms } from "./auction-records.js";
export { MAX_PAYLOAD_SIZE, type OpenedBid, parseBid, type Payload, type PreparedSeal } from "./bid.js";
export type { ListEntry, ListGap } from "./bid-list.js";
export { type AuctionOptions, type CheckedAuctionBid, type CallOptions, type CheckOptions, Client, type ClientOptions, type ListOptions, type Lookup, type RoundOrTime } from "./client.js";
export { checkSecrecy } from "./due-rounds.js";
export { TraderKey } from "./ed25519.js";
export { type Limit, RefusalError, type RefusalReason, TimeoutError, UnknownOutcomeError, VerificationError } from "./errors.js";
export type { SealedBid } from "./sealed.js";
export { type BidEvidence, parseReceipt } from "./evidence.js";
export type { Anchor, AnchorStatus, GatewaySignature, Inclusion, Receipt, Release } from "./statements.js";
