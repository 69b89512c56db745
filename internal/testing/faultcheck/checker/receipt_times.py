"""Promise 4: a bid's received_at is the same in every answer."""

from .history import Event, History
from .report import Report


def check_receipt_times(history: History, report: Report) -> None:
    """The times are in microseconds."""
    kinds = ("submit", "sdk_submit", "lookup", "list", "follow", "session_answer", "auction_submit", "auction_lookup")
    answers = [(bid_hash, value, event) for event in history.list_successes(*kinds) for bid_hash, value in (event.get("times") or {}).items()]
    openings = {event["body"]: event for event in history.opened_sets}
    answers += [(row.hash, int(row.received_at), event) for body, event in openings.items() for row in history.bodies[body]]
    has_wrong_clock = any("clock" in fault["cause"] for fault in history.list_faults("impair"))
    first_answers: dict[str, tuple[int, Event]] = {}
    for bid_hash, value, event in answers:
        first_value, first = first_answers.setdefault(bid_hash, (value, event))
        # Both break the promise. The first is a known issue, which must not hide the second.
        bid = history.bids.get(bid_hash) or history.session_bids.get(bid_hash)
        if bid and history.may_be_lost(bid, min(first["start"], event["start"]), max(first["end"], event["end"])):
            report.require("promise 4: received_at differs after a recovery may have lost the bid", first_value == value, bid_hash, first_value, value, first, event)
        else:
            report.require("promise 4: received_at differs", first_value == value, bid_hash, first_value, value, first, event)
        report.require("promise 4: received_at is missing or in the future", has_wrong_clock or history.genesis_time < value / 1e6 <= event["end"] + 0.01, bid_hash, value, event)
