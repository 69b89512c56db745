"""The archive's guide: it has exactly the opened bids and every acknowledged one, or its reader names a gap and fails."""

from collections import defaultdict

from .history import Event, History, Row
from .report import Report

# The name of an auction, which is empty for a round's own bids, and the round or closing round.
SetKey = tuple[str, int]


def check_archive(history: History, report: Report) -> None:
    for event in history.events["archive_query"] + history.events["archive_verify"]:
        check_gaps(history, report, event)
    opened_rows = index_opened_rows(history)
    for event in history.events["archive_query"]:
        if event["status"] == 0 or event["gaps"]:
            check_query(history, report, event, opened_rows[event["market"], event["trader"]])
    for event in history.events["archive_verify"]:
        # The recorder's traders are the only ones, and each has a final query.
        queried_count = sum(len(query["bids"]) for query in history.events["archive_query"] if query["is_final"] and query["market"] == event["market"])
        report.require("archive: verify and the queries count different bids", event["bid_count"] == queried_count, event, queried_count)
        opened_count = sum(bool(auction.openings) for auction in history.auctions.values() if auction.market == event["market"])
        report.require("archive: verify counts too few auctions", event["auction_count"] >= opened_count, event, opened_count)


def check_gaps(history: History, report: Report, event: Event) -> None:
    report.require("archive: reader fails without a gap, or succeeds with one", event["status"] == (1 if event["gaps"] else 0), event)
    for gap in event["gaps"]:
        if gap["reason"] in ("not_archived", "undecided_auction"):
            report.require("archive: rounds are missing at the end", not event.get("is_final", True), event)
        else:
            # The archiver's consumer keeps every auction, so none may be lost.
            is_true = gap["reason"].startswith("incomplete") and history.has_loss_between(event["market"], 0, event["end"])
            report.require("archive: gap without the loss of a majority", is_true, event, gap)


def index_opened_rows(history: History) -> dict[tuple[str, str], dict[SetKey, list[Row]]]:
    """Returns each market's and trader's part of each set that was opened without a mark."""
    session_traders = {event["session"]: event["trader"] for event in history.events["session_answer"]}
    sets = {(event["market"], event.get("auction", ""), event["round"]): event["body"] for event in history.opened_sets if not event["marked"]}
    rows: dict[tuple[str, str], dict[SetKey, list[Row]]] = defaultdict(dict)
    for query in history.events["archive_query"]:
        rows[query["market"], query["trader"]] = {(auction, number): [] for market, auction, number in sets if market == query["market"]}
    for (market, auction, number), body in sets.items():
        for row in history.bodies[body]:
            trader = session_traders[row.payload.split("/")[1]] if row.payload.startswith("session/") else history.bids.get(row.hash, {}).get("trader", "")
            rows[market, trader].setdefault((auction, number), []).append(row)
    return rows


def is_complete_in(history: History, query: Event, key: SetKey) -> bool:
    """Returns whether the query states that it has all of its trader's bids of that set."""
    name, number = key
    if not name:
        return bool(query["first"] <= number <= query["last"]) and not any(gap["first_round"] <= number <= gap["last_round"] for gap in query["gaps"] if "auction" not in gap)
    # An outage can delay an auction to a later file than that of its opening round, so only the final query must have it.
    final = history.auctions[query["market"], name].final
    return bool(query["is_final"] and final["status"] == "locked" and final["opening_round"] <= query["last"]) and all(gap.get("auction") != name for gap in query["gaps"])


def check_query(history: History, report: Report, query: Event, opened_rows: dict[SetKey, list[Row]]) -> None:
    archived: dict[SetKey, list[Row]] = defaultdict(list)
    for bid in query["bids"]:
        archived[bid["auction"], bid["round"]].append(Row(*bid["row"].split(":")))
    for name, number in archived:
        auction = history.auctions.get((query["market"], name))
        report.require("archive: query has a bid of a cancelled auction", not auction or auction.final["status"] != "cancelled", query, name)
        report.require("archive: query has a bid outside its range", query["first"] <= (auction.final["opening_round"] if auction else number) <= query["last"], query, name, number)
    for key, rows in opened_rows.items():
        if is_complete_in(history, query, key):
            report.require("archive: query differs from the opened bids", archived[key] == rows, query, key, archived[key][:3], rows[:3])
    hashes = {row.hash for rows in archived.values() for row in rows}
    for bid in history.acknowledged_bids[query["market"], query["trader"]]:
        if is_complete_in(history, query, (bid.get("auction", ""), bid["round"])):
            report.require("archive: acknowledged bid is missing without a gap", bid["hash"] in hashes, query, bid)
