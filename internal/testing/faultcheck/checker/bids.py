"""Promise 4: each answer to a submission or a lookup of a round's bid is true."""

from collections import defaultdict
from itertools import pairwise
from math import inf

from .access import list_enrolment_states
from .history import CUTOFF_MARGIN, Attempt, Event, History, get_round_key
from .report import Report


def check_bids(history: History, report: Report) -> None:
    by_id: dict[tuple[str, str, str], list[Event]] = defaultdict(list)
    for bid in history.events["bid"]:
        by_id[bid["market"], bid["trader"], bid["id"]].append(bid)
    same_id = {bid["hash"]: bids for bids in by_id.values() for bid in bids}
    for bid in history.events["bid"]:
        check_storage(history, report, bid)
        for attempt in history.attempts[bid["hash"]]:
            if attempt.is_refusal():
                check_refusal(history, report, bid, attempt, same_id[bid["hash"]])
    for bids in by_id.values():
        for earlier, later in pairwise(sorted(filter(history.is_stored, bids), key=lambda bid: bid["round"])):
            report.require("promise 4: two bids with one ID are stored", history.may_be_expired(earlier["round"], history.get_trigger_time(later["round"])), earlier, later)
    for event in history.list_successes("submit"):
        check_request(history, report, event)
    for event in history.list_successes("lookup"):
        check_lookup(history, report, event, same_id[event["hash"]])


def check_storage(history: History, report: Report, bid: Event) -> None:
    attempts, is_stored = history.attempts[bid["hash"]], history.is_stored(bid)
    if bid["hash"] in history.acknowledged_at and is_stored is not None:
        receipts = [event for verdict, event in attempts if verdict == "ACK"]
        last = max(receipts, key=lambda event: event["start"]) if receipts else {"start": bid["start"], "end": history.acknowledged_at[bid["hash"]]}
        # A survivor has every bid that was acknowledged outside a loss window.
        report.require("promise 4: acknowledged bid is missing", is_stored or history.may_be_lost(bid, last["start"], last["end"]), bid, last)
    if is_stored:
        possible = [attempt.event for attempt in attempts if attempt.may_have_stored()]
        report.require("promise 4: bid is stored although every attempt was refused", possible, bid, [verdict for verdict, _ in attempts])
        sent_at = min((event["start"] for event in possible), default=0)
        report.require("promise 4: bid is admitted after its key was out", sent_at < history.released_at.get(bid["round"], inf), bid, sent_at)
        if history.final_openings[get_round_key(bid)]["anchor"]:
            report.require("promise 7: anchored round has a bid from after its trigger time", sent_at < history.get_trigger_time(bid["round"]), bid, sent_at)


def check_refusal(history: History, report: Report, bid: Event, attempt: Attempt, same_id: list[Event]) -> None:
    verdict, event = attempt
    key, acknowledged_at = get_round_key(bid), history.acknowledged_at.get(bid["hash"], inf)
    # A gateway may shed a bid that it has already deleted.
    has_expired = verdict == "RATE_LIMITED" and any(
        answer["expired"] >= bid["round"] for answer in history.list_successes("list") if answer["market"] == bid["market"] and answer["end"] < event["end"]
    )
    is_excused = has_expired or verdict == "EXPIRED" or history.may_be_lost(bid, acknowledged_at, event["end"])
    report.require("promise 4: acknowledged bid is refused", event["start"] <= acknowledged_at or is_excused, verdict, bid, event, acknowledged_at)
    match verdict:
        case "TOO_LATE":
            is_true = not history.is_stored(bid) and event["end"] >= history.get_trigger_time(bid["round"]) - CUTOFF_MARGIN
        case "ID_CONFLICT":
            is_true = any(history.is_stored(other) is not False or history.may_be_lost(other, other["start"], inf) for other in same_id if other is not bid)
        case "NOT_ENROLLED":
            is_true = False in list_enrolment_states(history, bid["market"], bid["trader"], event["start"], event["end"])
        case "EXPIRED":
            is_true = history.may_be_expired(bid["round"], event["end"])
        case "INCOMPLETE_ROUND_CLOSED":
            is_true = key in history.marked_at or key not in history.final_roots
        case _:
            is_true = verdict in ("RATE_LIMITED", "ROUND_SHARE_USED")
    report.require("promise 4: refusal has a false cause", is_true, verdict, bid, event)


def check_request(history: History, report: Report, event: Event) -> None:
    report.require("promise 4: bid of a request has no verdict", len(event["verdicts"]) == len(event["bids"]), event)
    previous_indexes: dict[tuple[int, str], int] = {}
    for bid_hash, verdict in zip(event["bids"], event["verdicts"]):
        bid = history.bids[bid_hash]
        if verdict == "ACK" and history.is_stored(bid) and len(history.attempts[bid_hash]) == 1:
            index = history.bid_indexes[get_round_key(bid)][bid_hash]
            report.require("API: bids of one request are reordered", previous_indexes.get((bid["round"], bid["trader"]), -1) < index, event, bid)
            previous_indexes[bid["round"], bid["trader"]] = index


def check_lookup(history: History, report: Report, event: Event, same_id: list[Event]) -> None:
    if event["found"]:
        is_stored = any(bid["hash"] == event["found"] and (history.is_stored(bid) is not False or history.may_be_lost(bid, event["start"], inf)) for bid in same_id)
        report.require("promise 4: lookup finds a bid that is not stored", is_stored, event)
        return
    report.require("promise 4: round is closed before its cutoff", event["end"] >= history.get_trigger_time(event["closed"]) - CUTOFF_MARGIN, event)
    for bid in same_id:
        if bid["round"] > event["expired"]:
            acknowledged_at = history.acknowledged_at.get(bid["hash"], inf)
            report.require("promise 4: lookup misses an acknowledged bid", acknowledged_at >= event["start"] or history.may_be_lost(bid, acknowledged_at, event["end"]), event, bid)
            if bid["round"] <= event["closed"]:
                report.require("promise 4: lookup denies a stored bid for good", not history.is_stored(bid) and acknowledged_at > event["end"], event, bid)
