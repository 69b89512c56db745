"""The credentials' guide: enrolments and revocations are linearizable, and a valid credential works."""

from math import inf

from .history import History
from .report import Report


def list_enrolment_states(history: History, market: str, trader: str, start: float, end: float) -> set[bool]:
    """Returns whether a linearizable read between start and end may find the trader enrolled, not enrolled, or either."""
    states = {False}
    for change in history.events["trader_change"]:
        if (change["market"], change["trader"]) != (market, trader) or change["start"] > end:
            continue
        if "code" in change or change["end"] >= start:
            states.add(change["enrolled"])
        else:
            # A recovery may lose a recent enrolment, but not a revocation.
            may_be_lost = change["enrolled"] and not change.get("stable") and history.has_loss_between(market, change["start"], end)
            states = {True, False} if may_be_lost else {change["enrolled"]}
    return states


def check_access(history: History, report: Report) -> None:
    traders = {(event["market"], event["trader"]) for event in history.events["trader_change"]}
    for event in history.list_successes("trader_list"):
        for trader in [trader for market, trader in traders if market == event["market"]]:
            states = list_enrolment_states(history, event["market"], trader, event["start"], event["end"])
            report.require("credentials: list of traders is stale", (trader in event["traders"]) in states, event, trader)
    for bid in filter(history.is_stored, history.events["bid"]):
        intervals = [(attempt.event["start"], inf if "code" in attempt.event else attempt.event["end"]) for attempt in history.attempts[bid["hash"]] if attempt.may_have_stored()]
        is_enrolled = any(True in list_enrolment_states(history, bid["market"], bid["trader"], start, end) for start, end in intervals)
        report.require("credentials: bid of a revoked trader is stored", is_enrolled or not intervals, bid, intervals)
    issued_at = {event["credential"]: event["start"] for event in history.events["credential_issue"]}
    revoked_at = {event["credential"]: event["start"] for event in history.events["credential_revoke"]}
    for event in history.events["credential_use"]:
        if event.get("code") == "unauthenticated":
            has_ended = revoked_at.get(event["credential"], inf) < event["end"] or history.has_loss_between(event["market"], issued_at[event["credential"]], event["end"])
            report.require("credentials: valid credential is refused", has_ended, event)
