"""Promise 9: an auction has one history, which its commands explain, and opens by it."""

from math import inf

from .history import Auction, Event, History
from .report import Report


def check_auctions(history: History, report: Report) -> None:
    for auction in history.auctions.values():
        check_views(report, auction)
        check_changes(history, report, auction)
        check_openings(history, report, auction)


def check_views(report: Report, auction: Auction) -> None:
    final = auction.final
    for event in auction.views:
        report.require("promise 9.2: history forks", event["changes"] == final["changes"][: event["version"]] and event["number"] == final["number"], event, final)
        if event["status"] in ("locked", "cancelled"):
            report.require("promise 9.2: final state changed", (event["status"], event["version"]) == (final["status"], final["version"]), event, final)
    for event in auction.events["auction_get"]:
        if "version" in event or event.get("code") == "not_found":
            expected = max((command.get("version", 0) for command in auction.events["auction_command"] if command["end"] < event["start"]), default=0)
            report.require("promise 9.2: read misses an acknowledged change", event.get("version", 0) >= expected, event, expected)


def is_command_of(command: Event, change: Event) -> bool:
    has_same_rounds = change["action"] in ("halt", "cancel") or (command["close"], command["open"]) == (change["closing_round"], change["opening_round"])
    return bool(command["action"] == change["action"] and has_same_rounds)


def check_changes(history: History, report: Report, auction: Auction) -> None:
    for version, change in enumerate(auction.final["changes"], 1):
        commands = [event for event in auction.events["auction_command"] if is_command_of(event, change)]
        report.require("promise 9.2: refused command took effect", any("code" not in event or event["is_unknown"] for event in commands), change, *commands)
        # A command can be recorded through the round after its deadline.
        deadlines = [event.get("deadline", inf) for event in commands if event["start"] < history.get_trigger_time(change["recorded_round"] + 1)]
        settled_at = max(deadlines, default=inf) + 2 * history.period + 1
        stale = [event for event in auction.events["auction_get"] if event.get("version", inf) < version and event["start"] > settled_at and not event["is_undecided"]]
        report.require("promise 9.2: command took effect after a read had shown that it had not", not stale, change, *stale[-1:])


def check_openings(history: History, report: Report, auction: Auction) -> None:
    final = auction.final
    due = history.get_trigger_time(final["opening_round"])
    for event in auction.events["auction_open"]:
        if "sets" in event:
            report.require("promise 9.1: auction opened early or although cancelled", final["status"] == "locked" and event["end"] >= due, event, final)
        elif event["is_expired"]:
            report.require("promise 9.5: auction expired early", history.may_be_expired(final["opening_round"], event["end"]), event, final)
        else:
            report.require("promise 9.3: opening failed", event["is_cancelled"] and final["status"] == "cancelled", event, final)
    # Nobody waits for an auction whose creation had an unknown outcome.
    is_awaited = any(event["action"] == "create" and "code" not in event for event in auction.events["auction_command"])
    report.require("promise 9.3: auction did not open", auction.openings or final["status"] == "cancelled" or not is_awaited, final)
    for event in auction.events["auction_audit"]:
        report.require("promise 9.4: export fails or does not verify", "code" not in event or event["is_expired"], event)
    report.require("promise 9.5: mark without the loss of a majority", not auction.marked_rounds or history.loss_windows[auction.market], final)
    first_sets: dict[tuple[int, bool], Event] = {}
    for event in [event for event in auction.events["auction_set"] if "root" in event] + auction.opened_sets:
        first = first_sets.setdefault((event["round"], event["marked"]), event)
        is_excused = event["round"] in auction.marked_rounds and history.has_loss_between(auction.market, first["start"], event["end"])
        report.require("promise 9.5: root of a closing round changed", first["root"] == event["root"] or is_excused, first, event)
