"""The traders' guide: a list of bids, and a list that follows them, has every acknowledged bid in order or names a gap."""

from math import inf

from .history import Event, History, get_round_key
from .report import Report


def check_lists(history: History, report: Report) -> None:
    for event in history.list_successes("list"):
        check_order(history, report, event, event["hashes"])
        expected = [bid for bid in history.acknowledged_bids[event["market"], event["trader"]] if bid["round"] >= event["round"] and history.acknowledged_at[bid["hash"]] < event["start"]]
        check_completeness(history, report, event, event["hashes"], expected, [*event["gaps"], [0, event["expired"], 0]])
    for market in history.markets:
        followed = [event for event in history.events["follow"] if event["market"] == market]
        report.require("lists: following ended with an error", all("code" not in event for event in followed), *followed[-1:])
        if receipts := [event for event in followed if "hash" in event]:
            event, hashes = {**receipts[0], "end": receipts[-1]["end"]}, [receipt["hash"] for receipt in receipts]
            check_order(history, report, event, hashes)
            expected = [bid for bid in history.acknowledged_bids[market, event["trader"]] if history.rounds.start <= bid["round"] < receipts[-1]["round"]]
            check_completeness(history, report, event, hashes, expected, [event["gap"] for event in followed if "gap" in event])


def check_order(history: History, report: Report, event: Event, hashes: list[str]) -> None:
    positions = []
    for bid_hash in hashes:
        bid = history.bids.get(bid_hash) or history.session_bids.get(bid_hash)
        if bid and not bid.get("auction") and not history.may_be_lost(bid, event["start"], inf):
            report.require("lists: listed bid is not stored", history.is_stored(bid) is not False, event, bid)
            if history.is_stored(bid):
                positions.append((bid["round"], history.bid_indexes[get_round_key(bid)][bid_hash]))
    report.require("lists: bids are repeated or out of order", positions == sorted(set(positions)), event)


def check_completeness(history: History, report: Report, event: Event, hashes: list[str], expected: list[Event], gaps: list[list[int]]) -> None:
    """A gap is its first round, its last round, and its auction's number or 0."""
    listed = set(hashes)
    for bid in expected:
        if bid["hash"] not in listed:
            number = history.auctions[bid["market"], bid["auction"]].final["number"] if bid.get("auction") else 0
            has_gap = any(first <= bid["round"] <= last and gap_number in (0, number) for first, last, gap_number in gaps)
            report.require("lists: acknowledged bid is missing without a gap", has_gap, event, bid)
