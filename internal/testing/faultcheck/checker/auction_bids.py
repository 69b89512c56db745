"""Promises 9.2 and 9.5: each answer about an auction's bid is true, and none is stored during a halt."""

from math import inf

from .history import Auction, Event, History
from .report import Report

POSSIBLE_REFUSALS = ("TOO_LATE", "ID_CONFLICT", "AUCTION_HALTED", "AUCTION_CANCELLED", "RATE_LIMITED", "INCOMPLETE_ROUND_CLOSED", "EXPIRED")
# A request that its client has abandoned may still reach the leader this many seconds later.
MAX_REQUEST_DELAY = 15


def check_auction_bids(history: History, report: Report) -> None:
    for auction in history.auctions.values():
        stored_hashes = check_contents(history, report, auction)
        for bid in auction.events["auction_bid"]:
            # A cancelled auction's bids are known only from their receipts.
            is_stored = bid["hash"] in (history.acknowledged_at if stored_hashes is None else stored_hashes)
            check_storage(history, report, auction, bid, is_stored)
            check_refusals(history, report, auction, bid, is_stored)
        for event in auction.events["auction_lookup"]:
            bid = history.bids[event["hash"]]
            if event.get("found") == "" and bid["round"] > event["expired"]:
                is_open = bid["round"] > event["closed"]
                is_excused = bid["round"] in auction.marked_rounds and is_open
                report.require("promise 9.5: lookup misses an acknowledged bid", history.acknowledged_at.get(bid["hash"], inf) >= event["start"] or is_excused, event, bid)
                report.require("promise 9.5: lookup denies a stored bid for good", is_open or bid["hash"] not in (stored_hashes or ()), event, bid)


def check_contents(history: History, report: Report, auction: Auction) -> set[str] | None:
    """Returns the hashes of the last opening's bids, or None if there was no opening."""
    if not auction.openings:
        return None
    rows = [(entry["round"], row) for entry in auction.openings[-1]["sets"] for row in history.bodies[entry["body"]]]
    ids = []
    for number, row in rows:
        if not row.payload.startswith("session/"):
            bid = history.bids.get(row.hash, {})
            report.require("promise 9.5: unknown bid or wrong payload", (bid.get("auction"), bid.get("round"), bid.get("payload")) == (auction.name, number, row.payload), auction.name, row)
            ids.append((bid.get("trader"), bid.get("id")))
    report.require("promise 9.5: two bids with one ID are stored", len(ids) == len(set(ids)), auction.name)
    return {row.hash for _, row in rows}


def list_suspensions(auction: Auction) -> list[tuple[float, float]]:
    """Returns the intervals from the acknowledgement of each halt or cancellation to the start of the first command that may have ended it."""
    commands = auction.events["auction_command"]
    suspensions = []
    for event in commands:
        if "version" in event and event["action"] in ("halt", "cancel"):
            resumptions = [other["start"] for other in commands if other["action"] == "resume" and (other["deadline"] + 2 if other["is_unknown"] else other["end"]) > event["start"]]
            suspensions.append((event["end"], min(resumptions, default=inf) if event["action"] == "halt" else inf))
    return suspensions


def check_storage(history: History, report: Report, auction: Auction, bid: Event, is_stored: bool) -> None:
    if bid["hash"] in history.acknowledged_at:
        report.require("promise 9.5: acknowledged bid is missing", is_stored or bid["round"] in auction.marked_rounds, bid)
    if not is_stored:
        return
    possible = [attempt.event for attempt in history.attempts[bid["hash"]] if attempt.may_have_stored()]
    report.require("promise 9.5: bid is stored although every attempt was refused", possible, bid)
    if possible:
        suspensions = list_suspensions(auction)
        is_suspended = all(any(start < event["start"] and event["end"] + MAX_REQUEST_DELAY * ("code" in event) < end for start, end in suspensions) for event in possible)
        report.require("promise 9.2: bid is stored after a halt or cancellation", not is_suspended, bid, possible[0])
        is_anchored = any(event["round"] == bid["round"] and event["status"] == "anchored" for event in auction.opened_sets)
        cutoff = history.get_trigger_time(bid["round"]) if is_anchored else history.released_at.get(bid["round"], inf)
        report.require("promise 9.5: bid is admitted after its close", min(event["start"] for event in possible) < cutoff, bid, possible[0])


def check_refusals(history: History, report: Report, auction: Auction, bid: Event, is_stored: bool) -> None:
    is_cancelled = auction.final["status"] == "cancelled"
    for verdict, event in [attempt for attempt in history.attempts[bid["hash"]] if attempt.is_refusal()]:
        may_be_expired = history.may_be_expired(auction.final["changes"][-1]["recorded_round"] if is_cancelled else auction.final["opening_round"], event["end"])
        is_excused = may_be_expired or bid["round"] in auction.marked_rounds
        report.require("promise 9.5: acknowledged bid is refused", event["start"] <= history.acknowledged_at.get(bid["hash"], inf) or is_excused, verdict, bid, event)
        is_true = {"TOO_LATE": not is_stored or may_be_expired, "AUCTION_CANCELLED": is_cancelled, "EXPIRED": may_be_expired}.get(verdict, verdict in POSSIBLE_REFUSALS)
        report.require("promise 9.5: refusal has a false cause", is_true, verdict, bid, event)
