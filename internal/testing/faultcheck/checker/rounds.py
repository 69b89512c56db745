"""Promises 4 and 8: a round's contents are the same everywhere and for good, unless a recovery has marked it."""

from math import inf

from .history import History, get_round_key
from .report import Report


def check_rounds(history: History, report: Report) -> None:
    check_marks(history, report)
    check_contents(history, report)
    check_availability(history, report)


def check_marks(history: History, report: Report) -> None:
    for event in history.list_successes("open", "root", "inclusion"):
        if event["marked"]:
            report.require("promise 4: marked round is served without the opt-in", event["accept"], event)
            report.require("promise 4: mark without the loss of a majority", history.has_loss_between(event["market"], 0, event["end"]), event)
        elif event["start"] > history.marked_at.get(get_round_key(event), inf):
            report.require("promise 4: mark is missing after it was seen", history.has_loss_between(event["market"], event["start"], event["end"]), event)
    for event in history.events["open"] + history.events["root"] + history.events["inclusion"]:
        if event.get("code") == "invalid_argument":
            final = history.final_roots.get(get_round_key(event))
            report.require("promise 4: unmarked round is refused as incomplete", not event["accept"] and (not final or final["marked"]), event)
    for event in history.list_successes("submit"):
        for bid_hash, verdict in zip(event["bids"], event["verdicts"]):
            bid = history.bids[bid_hash]
            if verdict == "ACK" and event["start"] > history.marked_at.get(get_round_key(bid), inf):
                is_warned = bid["round"] in (event["incomplete_rounds"] or [])
                report.require("promise 4: trader is not warned of a mark", is_warned or history.has_loss_between(bid["market"], event["start"], event["end"]), event, bid)


def check_contents(history: History, report: Report) -> None:
    for event in history.list_successes("open", "root", "inclusion"):
        key = get_round_key(event)
        final, opening = history.final_roots.get(key), history.final_openings.get(key)
        if final and event["start"] >= history.sweep["start"]:
            report.require("promise 4: gateways disagree at the end", (final["root"], final["marked"]) == (event["root"], event["marked"]), event, final)
        if key in history.marked_at and (not event["marked"] or history.has_loss_between(event["market"], event["start"], inf)):
            continue
        if final := final or opening:
            report.require("promise 4: root of a round changed", event["root"] == final["root"], event, final)
        if opening and event["kind"] == "open":
            report.require("promise 4: order or payloads of a round changed", (event["body"], event["order"]) == (opening["body"], opening["order"]), event, opening)
        if opening and event["kind"] == "inclusion":
            report.require("promise 7: wrong inclusion", event["included"] == (event["hash"] in history.bid_indexes[key]), event)
    for event in history.list_successes("open"):
        report.require("promise 7: bids do not match the signed set", (event["computed_root"], event["computed_order"]) == (event["root"], event["order"]), event)
    for key, event in history.final_openings.items():
        rows = history.bodies[event["body"]]
        report.require("promise 4: bid is twice in a round", len(rows) == len(history.bid_indexes[key]), event)
        for row in rows:
            if not row.payload.startswith("session/"):
                bid = history.bids.get(row.hash)
                report.require("promise 4: unknown bid or wrong payload", bid and (get_round_key(bid), bid["payload"]) == (key, row.payload), event, row)


def check_availability(history: History, report: Report) -> None:
    swept = {(event["node"], event["round"]) for event in history.events["open"] if event["phase"] == "sweep" and event.get("code") in (None, "failed_precondition")}
    for market in history.markets:
        for node in history.list_gateways(market):
            missing = [number for number in history.rounds if (node, number) not in swept]
            report.require("promise 8: gateway does not open rounds at the end", not missing, node, missing)
        for name in ("sdk", "sdk-early"):
            events = [event for event in history.events["open"] + history.events["stream_error"] if (event["node"], event["market"]) == (name, market)]
            streamed = [event["round"] for event in sorted(events, key=lambda event: event["end"])]
            report.require("promise 8: stream skips or repeats a round", streamed and streamed == list(range(history.rounds.start, streamed[-1] + 1)), market, name, streamed)
    for event in history.events["stream_error"]:
        report.require("promise 8: stream ended with an error", "retention" in event["error"], event)
    for event in history.events["open"] + history.events["inclusion"] + history.events["stream_error"]:
        if event.get("code") == "failed_precondition":
            report.require("promise 4: round expired early", history.may_be_expired(event["round"], event["end"]), event)
