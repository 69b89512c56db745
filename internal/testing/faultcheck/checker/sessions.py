"""Promise 4: a session's bids keep their order, and a client ID makes at most one bid."""

from collections import defaultdict

from .history import Event, History
from .report import Report


def check_sessions(history: History, report: Report) -> None:
    final_sets = [*history.final_openings.values()]
    final_sets += [{**event, **entry} for auction in history.auctions.values() for event in auction.openings[-1:] for entry in event["sets"]]
    stored: dict[tuple[str, int], set[str]] = defaultdict(set)
    for event in final_sets:
        previous_numbers: dict[str, int] = {}
        for row in history.bodies[event["body"]]:
            if row.payload.startswith("session/"):
                _, name, number = row.payload.split("/")
                stored[name, int(number)].add(row.hash)
                report.require("promise 4: bids of a session are out of order", previous_numbers.get(name, -1) < int(number), event, row)
                previous_numbers[name] = int(number)
    complete_sets = {(event["market"], event.get("auction", ""), event["round"]) for event in final_sets if not event["marked"]}
    answers: dict[tuple[str, int], list[Event]] = defaultdict(list)
    for event in history.events["session_answer"]:
        answers[event["session"], event["number"]].append(event)
    for client_id, events in answers.items():
        receipts = [event for event in events if event["outcome"] == "ACK"]
        refusals = [event for event in events if event["outcome"] not in ("ACK", "unknown")]
        report.require("promise 4: client ID makes two bids", len(stored[client_id] | {event["hash"] for event in receipts}) <= 1, client_id)
        report.require("promise 4: refused bid of a session is stored or acknowledged", not refusals or not (stored[client_id] or receipts), *refusals[:1], *receipts[:1])
        outcomes = {event["outcome"] for event in refusals}
        report.require("promise 4: client ID has different or untyped errors", len(outcomes) <= 1 and "other" not in outcomes, *refusals[:2])
        for event in receipts[-1:]:
            if (event["market"], event["auction"], event["round"]) in complete_sets:
                report.require("promise 4: acknowledged bid of a session is missing", stored[client_id], event)
