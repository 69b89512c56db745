"""Promises 2 and 3: one key per round, never early, never denied and in order."""

from math import inf

from .history import RETRYABLE_CODES, History
from .report import Report


def check_releases(history: History, report: Report) -> None:
    releases: dict[int, str] = {}
    for event in history.list_successes("release", "open", "proof"):
        if "release" in event:
            report.require("promise 2: two releases of one round", releases.setdefault(event["round"], event["release"]) == event["release"], event)
        report.require("promise 2: early key or payload", (event.get("first_payload") or event["end"]) >= history.get_trigger_time(event["round"]) - 0.001, event)
    for event in history.events["release"]:
        if event.get("from_server") and event["code"] not in RETRYABLE_CODES:
            # A request for round 0 asks for the latest.
            report.require("promise 2: released round is denied", history.released_at.get(event["requested"] or min(releases), inf) > event["start"], event)
        elif "code" not in event and event["requested"]:
            report.require("promise 3: stream skips a round", event["requested"] == event["round"], event)
    swept = {(event["node"], event["round"]) for event in history.list_successes("release") if event.get("phase") == "sweep"}
    for node in history.sweep["nodes"]:
        missing = [number for number in history.rounds if (node, number) not in swept]
        report.require("promise 3: node lacks releases at the end", not missing, node, missing)
    check_drand(history, report)
    check_assignments(history, report, releases)


def check_drand(history: History, report: Report) -> None:
    values: dict[int, str] = {}
    for event in history.events["drand"]:
        if event["status"] == 200 and event["randomness"]:
            is_same = values.setdefault(event["round"], event["randomness"]) == event["randomness"]
            report.require("promise 2: drand key is early or differs", is_same and event["end"] >= history.get_trigger_time(event["round"]), event)
        elif event["status"] in (404, 425):
            report.require("promise 2: drand denies a released round", history.released_at.get(event["round"], inf) > event["start"], event)


def check_assignments(history: History, report: Report, releases: dict[int, str]) -> None:
    """An assignment and a release are both EPOCH:DIGEST."""
    epochs: dict[int, str] = {}
    for event in history.list_successes("assignment"):
        numbers = range(event["first"], min(event["last"], history.rounds.stop + 100) + 1)
        report.require("promise 2: assignment changed", all(epochs.setdefault(number, event["epoch"]) == event["epoch"] for number in numbers), event)
    for number in releases.keys() & epochs.keys():
        report.require("promise 2: release of another epoch", epochs[number].split(":")[0] == releases[number].split(":")[0], number)
