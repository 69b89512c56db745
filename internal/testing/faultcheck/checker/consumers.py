"""Promise 4: no round expires before every consumer has passed it."""

from math import inf

from .history import Event, History
from .report import Report


def list_expiries(history: History) -> list[tuple[int, Event]]:
    """Returns the answers that show an expiry, each with a round that a consumer must have passed for it."""
    expiries = [(event["round"], event) for event in history.events["open"] + history.events["inclusion"] if event.get("code") == "failed_precondition"]
    expiries += [(event["expired"], event) for event in history.list_successes("list")]
    # After a recovery, a lookup also reports the rounds that it cannot deny as expired.
    expiries += [(event["expired"], event) for event in history.list_successes("lookup") if not history.loss_windows[event["market"]]]
    opened = [auction for auction in history.auctions.values() if auction.final["status"] == "locked"]
    return expiries + [(auction.final["opening_round"], event) for auction in opened for event in auction.events["auction_open"] if event["is_expired"]]


def check_consumers(history: History, report: Report) -> None:
    expiries = list_expiries(history)
    for added in history.list_successes("consumer_add"):
        acquisitions, advances, removals = (
            [event for event in history.events[kind] if (event["market"], event["name"]) == (added["market"], added["name"])]
            for kind in ("consumer_acquire", "consumer_advance", "consumer_remove")
        )
        for event in acquisitions:
            # The recorder gives a plain context.Canceled the code "unknown". Only the end of the load cancels this call.
            is_cancelled = "context canceled" in event.get("error", "") or event.get("code") == "canceled"
            is_excused = is_cancelled or history.has_loss_between(added["market"], added["start"], event["end"])
            report.require("promise 4: consumer is missing or has moved", event.get("round") == added["round"] or is_excused, added, event)
        removed_at = min((event["start"] for event in removals), default=inf)
        for number, event in expiries:
            if event["market"] == added["market"] and added["start"] < event["end"] < removed_at:
                # The position is at most the highest one that the reader has stated.
                position = max((advance["round"] for advance in advances if advance["start"] <= event["end"]), default=added["round"])
                report.require("promise 4: round expired before a consumer passed it", number < position, added, event, position)
