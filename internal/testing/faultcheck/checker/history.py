"""Indexes the events of a history, and derives the facts that several rules need.

Every event has a kind, and the Unix times start and end. A failed call has a code. Hashes are abbreviated."""

import datetime
import json
import lzma
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property
from math import inf
from pathlib import Path
from typing import Any, NamedTuple

Event = dict[str, Any]
# A market and a round.
RoundKey = tuple[str, int]
RETRYABLE_CODES = ("unavailable", "deadline_exceeded", "canceled", "resource_exhausted")
# The default cutoff margin of 200 ms, and 50 ms for the error of a node's estimate of the registry's time.
CUTOFF_MARGIN = 0.25


class Row(NamedTuple):
    """An opened bid. Its payload is a digest, or the label session/NAME/NUMBER."""

    hash: str
    payload: str
    received_at: str


class Attempt(NamedTuple):
    """One submission of a bid. Its verdict is ACK, UNKNOWN, NOT_STORED or the reason of a refusal."""

    verdict: str
    event: Event

    def may_have_stored(self) -> bool:
        return self.verdict in ("ACK", "UNKNOWN")

    def is_refusal(self) -> bool:
        return self.verdict not in ("ACK", "UNKNOWN", "NOT_STORED")


@dataclass
class Auction:
    market: str
    name: str
    events: dict[str, list[Event]] = field(default_factory=lambda: defaultdict(list))

    @cached_property
    def views(self) -> list[Event]:
        """The answers that have the auction's state."""
        return [event for kind in ("auction_command", "auction_get", "auction_open") for event in self.events[kind] if "version" in event]

    @cached_property
    def final(self) -> Event:
        return max(self.views, key=lambda event: (event["version"], event["status"] == "locked"))

    @cached_property
    def openings(self) -> list[Event]:
        return sorted((event for event in self.events["auction_open"] if "sets" in event), key=lambda event: event["end"])

    @cached_property
    def opened_sets(self) -> list[Event]:
        return [{**event, **entry} for event in self.openings for entry in event["sets"]]

    @cached_property
    def marked_rounds(self) -> set[int]:
        listed = {number for event in self.events["auction_get"] for number in event.get("incomplete") or []}
        return listed | {event["round"] for event in self.events["auction_set"] + self.opened_sets if event.get("marked")}


def read_events(path: Path) -> list[Event]:
    content = path.read_bytes()
    return [json.loads(line) for line in (lzma.decompress(content) if path.suffix == ".xz" else content).splitlines()]


def get_round_key(event: Event) -> RoundKey:
    return event["market"], event["round"]


class History:
    def __init__(self, events: list[Event]) -> None:
        self.events: dict[str, list[Event]] = defaultdict(list)
        for event in events:
            self.events[event["kind"]].append(event)
        (self.network,), (self.sweep,) = self.events["network"], self.events["sweep"]
        self.markets: list[str] = self.network["markets"]
        self.period: float = self.network["period_ms"] / 1000
        self.genesis_time = datetime.datetime.fromisoformat(self.network["genesis_time"]).timestamp()
        self.rounds = range(self.sweep["first"], self.sweep["last"] + 1)
        self.bids: dict[str, Event] = {event["hash"]: event for event in self.events["bid"] + self.events["auction_bid"]}
        self.bodies = {event["digest"]: [Row(*row.split(":")) for row in event["rows"]] for event in self.events["body"]}

    def format_detail(self, detail: object) -> object:
        if isinstance(detail, dict):
            return {key: self.format_detail(value) for key, value in detail.items() if key not in ("bids", "verdicts", "traders", "later_signers", "times", "hashes")}
        if isinstance(detail, float) and detail > self.genesis_time - 60:
            return round(detail - self.get_trigger_time(0), 3)
        return detail

    def get_trigger_time(self, number: int) -> float:
        return self.genesis_time + (number - 1) * self.period

    def list_successes(self, *kinds: str) -> list[Event]:
        """Returns the events without an error, by their end."""
        return sorted((event for kind in kinds for event in self.events[kind] if "code" not in event), key=lambda event: event["end"])

    def list_faults(self, *actions: str) -> list[Event]:
        return [fault for fault in self.events["fault"] if fault["action"] in actions]

    def list_gateways(self, market: str) -> list[str]:
        """Returns the gateways of the last roster."""
        return [node for node in self.sweep["nodes"] if node.startswith(market + "-")]

    @cached_property
    def loss_windows(self) -> dict[str, list[list[float]]]:
        """For each group, the intervals from the newest state that has survived the loss of a majority until the recovery."""
        windows: dict[str, list[list[float]]] = defaultdict(list)
        for fault in self.list_faults("majority_loss", "recovered"):
            if fault["action"] == "majority_loss":
                windows[fault["group"]].append([fault["since"] - 1, inf])
            else:
                windows[fault["group"]][-1][1] = fault["start"]
        return windows

    def has_loss_between(self, group: str, start: float, end: float) -> bool:
        return any(first <= end and last >= start for first, last in self.loss_windows[group])

    def may_be_expired(self, number: int, time: float) -> bool:
        """A round expires by the last closed round, which can be two ahead of the last due one."""
        return bool(self.sweep["retention"]) and time >= self.get_trigger_time(number + self.sweep["retention"] - 2)

    @cached_property
    def released_at(self) -> dict[int, float]:
        """When a client first saw each round's key."""
        return {event["round"]: event["end"] for event in reversed(self.list_successes("release", "open", "proof")) if "release" in event}

    @cached_property
    def marked_at(self) -> dict[RoundKey, float]:
        """When a client first saw a round marked as incomplete."""
        return {get_round_key(event): event["end"] for event in reversed(self.list_successes("open", "root", "inclusion")) if event["marked"]}

    @cached_property
    def final_roots(self) -> dict[RoundKey, Event]:
        return {get_round_key(event): event for event in self.list_successes("open", "root", "inclusion") if event["start"] >= self.sweep["start"]}

    @cached_property
    def final_openings(self) -> dict[RoundKey, Event]:
        """Each round's last opening, unless the round was marked afterwards and has expired."""
        openings = sorted(self.list_successes("open"), key=lambda event: (event["marked"], event["start"]))
        return {get_round_key(event): event for event in openings if event["marked"] or get_round_key(event) not in self.marked_at}

    @cached_property
    def bid_indexes(self) -> dict[RoundKey, dict[str, int]]:
        return {key: {row.hash: index for index, row in enumerate(self.bodies[event["body"]])} for key, event in self.final_openings.items()}

    @cached_property
    def anchors(self) -> dict[RoundKey, Event]:
        """The first answer with each round's anchor."""
        return {get_round_key(event): event for event in reversed(self.list_successes("open", "inclusion", "proof")) if event["anchor"]}

    @cached_property
    def attempts(self) -> dict[str, list[Attempt]]:
        attempts: dict[str, list[Attempt]] = defaultdict(list)
        for event in self.events["submit"] + self.events["auction_submit"]:
            verdicts = event.get("verdicts") or ["NOT_STORED" if event.get("nothing_stored") else "UNKNOWN"] * len(event["bids"])
            for bid_hash, verdict in zip(event["bids"], verdicts):
                attempts[bid_hash].append(Attempt(verdict, event))
        for event in self.events["sdk_submit"]:
            verdict = "NOT_STORED" if event["outcome"] == "not_sent" else event["outcome"].removeprefix("refused:").upper()
            attempts[event["hash"]].append(Attempt(verdict, event))
        return attempts

    @cached_property
    def session_bids(self) -> dict[str, Event]:
        """A receipt of each acknowledged bid of a session."""
        return {event["hash"]: event for event in self.list_successes("session_answer")}

    @cached_property
    def acknowledged_at(self) -> dict[str, float]:
        """When a submission or a lookup first returned each bid's receipt."""
        receipts = [(event["end"], bid_hash) for bid_hash, attempts in self.attempts.items() for verdict, event in attempts if verdict == "ACK"]
        receipts += [(event["end"], event["found"]) for event in self.list_successes("lookup", "auction_lookup") if event["found"]]
        receipts += [(event["end"], event["hash"]) for event in self.list_successes("session_answer")]
        return {bid_hash: time for time, bid_hash in sorted(receipts, reverse=True)}

    @cached_property
    def acknowledged_bids(self) -> dict[tuple[str, str], list[Event]]:
        """The acknowledged bids of each market and trader, in rounds and auctions."""
        bids: dict[tuple[str, str], list[Event]] = defaultdict(list)
        for bid in [*self.bids.values(), *self.session_bids.values()]:
            if bid["hash"] in self.acknowledged_at:
                bids[bid["market"], bid["trader"]].append(bid)
        return bids

    def is_stored(self, bid: Event) -> bool | None:
        """Returns whether a round's bid is in that round at the end, or None if that is unknown."""
        indexes = self.bid_indexes.get(get_round_key(bid))
        return None if indexes is None else bid["hash"] in indexes

    def may_be_lost(self, bid: Event, start: float, end: float) -> bool:
        """Returns whether a majority was lost in that time, and the bid's set is marked or is a round that was not read at the end."""
        if bid.get("auction"):
            may_be_marked = bid["round"] in self.auctions[bid["market"], bid["auction"]].marked_rounds
        else:
            may_be_marked = get_round_key(bid) in self.marked_at or get_round_key(bid) not in self.final_roots
        return may_be_marked and self.has_loss_between(bid["market"], start - 1, end)

    @cached_property
    def auctions(self) -> dict[tuple[str, str], Auction]:
        """The auctions that were created, by market and name."""
        auctions: dict[tuple[str, str], Auction] = {}
        for kind in ("auction_command", "auction_get", "auction_open", "auction_audit", "auction_lookup", "auction_set", "auction_bid"):
            for event in self.events[kind]:
                key = event["market"], event["auction"]
                auctions.setdefault(key, Auction(*key)).events[kind].append(event)
        return {key: auction for key, auction in auctions.items() if auction.views}

    @cached_property
    def opened_sets(self) -> list[Event]:
        """Every opening of a round, and of an auction's closing round."""
        return self.list_successes("open") + [entry for auction in self.auctions.values() for entry in auction.opened_sets]
