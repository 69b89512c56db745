"""The rules that a machine without idle cores can break by itself. Their names start with "deadline"."""

from math import inf
from typing import NamedTuple

from .history import History
from .report import Report

# A node counts as down for this many seconds after its fault has ended, and after it has lost its data.
RETURN_SECONDS = 3
BACKFILL_SECONDS = 6


class Downtime(NamedTuple):
    node: str
    start: float
    end: float


def list_downtimes(history: History) -> list[Downtime]:
    """A cut link counts against the fault's own nodes only."""
    downtimes: list[Downtime] = []
    started_at: dict[tuple[str, str], float] = {}
    for fault in history.events["fault"]:
        for node in fault["nodes"]:
            key = node, fault.get("name", "")
            if fault["action"] in ("kill", "exit", "impair"):
                started_at.setdefault(key, fault["start"])
            elif fault["action"] in ("start", "heal") and key in started_at:
                downtimes.append(Downtime(node, started_at.pop(key), fault["start"] + RETURN_SECONDS))
            elif fault["action"] in ("wipe", "restore", "damage"):
                restarts = [other["start"] for other in history.list_faults("start") if node in other["nodes"] and other["start"] > fault["start"]]
                downtimes.append(Downtime(node, fault["start"], min(restarts, default=inf) + BACKFILL_SECONDS))
    return downtimes


def check_deadlines(history: History, report: Report) -> None:
    downtimes = list_downtimes(history)

    def list_down_nodes(start: float, end: float) -> set[str]:
        return {downtime.node for downtime in downtimes if downtime.start <= end and downtime.end >= start}

    def has_quorums(groups: tuple[str, ...], start: float, end: float) -> bool:
        for group in groups:
            size, down_count = history.network["sizes"][group], sum(node.startswith(group + "-") for node in list_down_nodes(start, end))
            if size - down_count < (history.network["threshold"] if group == "keyper" else size // 2 + 1) or history.has_loss_between(group, start, end):
                return False
        return True

    streamed = {(event["market"], event["round"]): event for event in history.events["open"] if event["node"] == "sdk"}
    for number in history.rounds:
        due, released_at = history.get_trigger_time(number), history.released_at.get(number, inf)
        if has_quorums(("keyper", "registry"), due, due + 3):
            report.require("deadline of promise 3: late release", released_at <= due + 3, number, released_at)
        for market in history.markets:
            if has_quorums((market, "registry"), released_at, released_at + 3):
                opening = streamed.get((market, number), {"end": inf, "count": 0})
                report.require("deadline of promise 8: late opening", opening["end"] <= released_at + 3 + 100e-6 * opening["count"], market, number, released_at, opening["end"])
    for auction in history.auctions.values():
        due = history.get_trigger_time(auction.final["opening_round"])
        # The lock is recorded 10 s before the opening.
        if auction.openings and auction.openings[0]["phase"] == "live" and has_quorums(("keyper", "registry", auction.market), due - 10, due + 6):
            report.require("deadline of promise 9: late opening of an auction", auction.openings[0]["end"] <= due + 6, auction.name, due, auction.openings[0]["end"])
    revocations = {event["credential"]: event for event in history.list_successes("credential_revoke")}
    for event in history.list_successes("credential_use"):
        if (revocation := revocations.get(event["credential"])) and event["node"] not in list_down_nodes(revocation["start"], event["end"]):
            report.require("deadline of credentials: revoked credential is accepted", event["start"] < revocation["end"] + 1.5, event, revocation)
    for event in history.events["secret_shares"]:
        old_epochs = {name.split(".")[0] for name in event["files"] if name[0].isdigit() and int(name.split(".")[0]) < event["epoch"]}
        report.require("deadline of promise 5: secret shares of old epochs remain", len(old_epochs) <= 1, event)
    for fault in history.events["fault"]:
        report.require("deadline of the fault model: node is not ready 40 s after its fault", fault["action"] != "not_ready", fault)
