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


class Availability:
    """Tells when enough nodes were up. A requirement maps groups to the number of their nodes that it needs."""

    def __init__(self, history: History) -> None:
        self.history, self.downtimes = history, list_downtimes(history)
        recoveries = [end for windows in history.loss_windows.values() for _, end in windows]
        self.return_times = sorted(time + 1e-3 for time in recoveries + [downtime.end for downtime in self.downtimes])

    def list_down_nodes(self, start: float, end: float) -> set[str]:
        return {downtime.node for downtime in self.downtimes if downtime.start <= end and downtime.end >= start}

    def is_met(self, requirement: dict[str, int], start: float, end: float) -> bool:
        down_nodes = self.list_down_nodes(start, end)
        return all(self.history.network["sizes"][group] - sum(node.startswith(group + "-") for node in down_nodes) >= count
                   and not self.history.has_loss_between(group, start, end) for group, count in requirement.items())

    def find_deadline(self, requirement: dict[str, int], start: float, duration: float) -> float:
        """Returns the end of the first interval of duration seconds, from start on, throughout which the requirement is met."""
        return next((time + duration for time in (start, *self.return_times) if time >= start and self.is_met(requirement, time, time + duration)), inf)


def check_deadlines(history: History, report: Report) -> None:
    availability, sizes, threshold = Availability(history), history.network["sizes"], history.network["threshold"]
    for_release = {"keyper": threshold, "registry": sizes["registry"] // 2 + 1}
    streamed = {(event["market"], event["round"]): event for event in history.events["open"] if event["node"] == "sdk"}
    for number in history.rounds:
        released_at = history.released_at.get(number, inf)
        deadline = availability.find_deadline(for_release, history.get_trigger_time(number), 3)
        report.require("deadline of promise 3: late release", released_at <= deadline, number, deadline, released_at)
        for market in history.markets:
            # A round opens once more keypers know of its close than may be faulty.
            for_opening = {**for_release, "keyper": sizes["keyper"] - threshold + 1, market: sizes[market] // 2 + 1}
            opening = streamed.get((market, number), {"end": inf, "count": 0})
            deadline = availability.find_deadline(for_opening, released_at, 3 + 100e-6 * opening["count"])
            report.require("deadline of promise 8: late opening", opening["end"] <= deadline, market, number, deadline, opening["end"])
    for auction in history.auctions.values():
        due = history.get_trigger_time(auction.final["opening_round"])
        # The lock is recorded 10 s before the opening.
        is_available = availability.is_met({**for_release, auction.market: sizes[auction.market] // 2 + 1}, due - 10, due + 6)
        if is_available and auction.openings and auction.openings[0]["phase"] == "live":
            report.require("deadline of promise 9: late opening of an auction", auction.openings[0]["end"] <= due + 6, auction.name, due, auction.openings[0]["end"])
    revocations = {event["credential"]: event for event in history.list_successes("credential_revoke")}
    for event in history.list_successes("credential_use"):
        if (revocation := revocations.get(event["credential"])) and event["node"] not in availability.list_down_nodes(revocation["start"], event["end"]):
            report.require("deadline of credentials: revoked credential is accepted", event["start"] < revocation["end"] + 1.5, event, revocation)
    for event in history.events["secret_shares"]:
        old_epochs = {name.split(".")[0] for name in event["files"] if name[0].isdigit() and int(name.split(".")[0]) < event["epoch"]}
        report.require("deadline of promise 5: secret shares of old epochs remain", len(old_epochs) <= 1, event)
    for fault in history.events["fault"]:
        report.require("deadline of the fault model: node is not ready 40 s after its fault", fault["action"] != "not_ready", fault)
