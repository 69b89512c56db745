"""For each rule of the checker, an edit of testdata/history.jsonl.xz that breaks it."""

from collections.abc import Callable

from checker.auction_bids import list_suspensions
from checker.history import Auction, Event, History, get_round_key

Predicate = Callable[[Event], object]
Corruption = Callable[[History], object]


def pick_event(history: History, kind: str, predicate: Predicate = bool, **fields: object) -> Event:
    """Returns the middle one of the successful events that match."""
    matches = [event for event in history.list_successes(kind) if fields.items() <= event.items() and predicate(event)]
    return matches[len(matches) // 2]


def edit_event(kind: str, predicate: Predicate = bool, /, **changes: object) -> Corruption:
    return lambda history: pick_event(history, kind, predicate).update(changes)


def fail_event(kind: str, code: str, predicate: Predicate = bool, /, **changes: object) -> Corruption:
    return edit_event(kind, predicate, **{"code": code, "from_server": True, "error": "", **changes})


def shift_event(kind: str, field: str, offset: float, predicate: Predicate = bool) -> Corruption:
    return lambda history: (event := pick_event(history, kind, predicate)).update({field: event[field] + offset})


def remove_event(kind: str, predicate: Predicate) -> Corruption:
    return lambda history: history.events[kind].remove(pick_event(history, kind, predicate))


def add_copy(history: History, event: Event, **changes: object) -> None:
    history.events[str(changes.get("kind", event["kind"]))].append({**event, **changes})


def repeat_event(kind: str, predicate: Predicate = bool, /, **changes: object) -> Corruption:
    """Adds a changed copy that starts 1 s after the original has ended."""
    return lambda history: add_copy(history, event := pick_event(history, kind, predicate), start=event["end"] + 1, end=event["end"] + 1, **changes)


def add_fault(action: str) -> Corruption:
    return repeat_event("fault", action=action, has_failing_disk=False)


def is_in_sweep(event: Event) -> bool:
    return event.get("phase") == "sweep"


def is_watched(event: Event) -> bool:
    return event.get("phase") == "watch"


def is_streamed(event: Event) -> bool:
    return bool(event["node"] == "sdk")


def has_anchor(event: Event) -> bool:
    return bool(event["anchor"])


def has_receipt(event: Event) -> bool:
    return bool(event["found"])


def is_final_query(event: Event) -> bool:
    return bool(event["is_final"] and event["bids"])


def edit_bodies(edit_rows: Callable[[list[str]], list[str]]) -> Corruption:
    """Applies edit_rows to every opened set."""
    return lambda history: [event.update(rows=edit_rows(event["rows"])) for event in history.events["body"]]


drop_opened_bids = edit_bodies(lambda rows: [])
reverse_opened_bids = edit_bodies(lambda rows: rows[::-1])
repeat_opened_bids = edit_bodies(lambda rows: rows * 2)


def edit_all(kind: str, /, **changes: object) -> Corruption:
    return lambda history: [event.update(changes) for event in history.list_successes(kind)]


def replace_verdicts(kind: str, verdict: str) -> Corruption:
    return lambda history: [event.update(verdicts=[verdict] * len(event["bids"])) for event in history.list_successes(kind)]


def delay_requests(kind: str) -> Corruption:
    return lambda history: [event.update(start=event["start"] + 600) for event in history.events[kind]]


def refuse_resubmission(kind: str) -> Corruption:
    return repeat_event(kind, lambda event: event["verdicts"] == ["ACK"], verdicts=["RATE_LIMITED"])


def mark_rounds(history: History) -> None:
    """Shows a mark of every round before the load began."""
    for number in history.rounds:
        add_copy(history, pick_event(history, "root"), round=number, marked=True, start=0, end=0)


def change_receipt_time(history: History) -> None:
    event = pick_event(history, "lookup", has_receipt)
    event["times"][event["found"]] -= 1


def change_receipt_time_in_recovery(history: History) -> None:
    add_copy(history, history.events["fault"][0], action="majority_loss", group="default", since=0)
    mark_rounds(history)
    change_receipt_time(history)


def deny_lookups(kind: str, closed_round: int) -> Corruption:
    return edit_all(kind, found="", expired=0, closed=closed_round)


def drop_anchor(history: History) -> None:
    pick_event(history, "proof", lambda event: is_in_sweep(event) and history.anchors.get(get_round_key(event), event)["end"] < history.sweep["start"])["anchor"] = ""


def expire_round_of_consumer(history: History) -> None:
    added = pick_event(history, "consumer_add")
    add_copy(history, pick_event(history, "list"), start=added["end"], end=added["end"], expired=added["round"])


def pick_opened_auction(history: History) -> Auction:
    return next(auction for auction in history.auctions.values() if auction.openings)


def fail_opening(is_expired: bool) -> Corruption:
    def add_failure(history: History) -> None:
        created = pick_opened_auction(history).events["auction_command"][0]
        add_copy(history, created, kind="auction_open", code="unknown", is_expired=is_expired, is_cancelled=False)

    return add_failure


def hide_changes(history: History) -> None:
    for event in history.list_successes("auction_get"):
        event.update(version=1, is_undecided=False)


def submit_during_suspension(history: History) -> None:
    for auction in history.auctions.values():
        for start, _ in list_suspensions(auction)[-1:]:
            for bid in auction.events["auction_bid"]:
                for attempt in history.attempts[bid["hash"]]:
                    attempt.event.update(start=start + 1e-3, end=start + 2e-3)


def remove_faults(corrupt_history: Corruption) -> Corruption:
    """Deadlines apply only while few nodes are down."""

    def corrupt_without_faults(history: History) -> None:
        history.events["fault"].clear()
        corrupt_history(history)

    return corrupt_without_faults


def delay_ends(*kinds: str) -> Corruption:
    return remove_faults(lambda history: [event.update(end=event["end"] + 10) for kind in kinds for event in history.events[kind]])


def archive_cancelled_bid(history: History) -> None:
    bid = next(bid for query in history.events["archive_query"] for bid in query["bids"] if bid["auction"])
    for event in history.auctions["default", bid["auction"]].views:
        event["status"] = "cancelled"


def edit_archived_bids(edit_bids: Callable[[list[Event]], list[Event]]) -> Corruption:
    return lambda history: [query.update(bids=edit_bids(query["bids"])) for query in history.events["archive_query"]]


def report_gap(reason: str) -> Corruption:
    return edit_event("archive_verify", status=1, gaps=[{"reason": reason, "first_round": 1, "last_round": 1}])


CORRUPTIONS: dict[str, Corruption] = {
    "record: a kind of call never succeeded": lambda history: history.events["session_answer"].clear(),
    "fault model: node exited by itself or did not stop": add_fault("exit"),
    "fault model: network did not continue": add_fault("stuck"),
    "API: unexpected error code": fail_event("root", "internal"),
    "API: bids of one request are reordered": reverse_opened_bids,

    "promise 2: two releases of one round": edit_event("release", release="1:00"),
    "promise 2: early key or payload": shift_event("release", "end", -30, is_watched),
    "promise 2: released round is denied": repeat_event("release", is_watched, code="out_of_range", from_server=True, requested=0),
    "promise 2: drand key is early or differs": repeat_event("drand", lambda event: event["randomness"], randomness="00"),
    "promise 2: drand denies a released round": repeat_event("drand", lambda event: event["randomness"], status=404),
    "promise 2: assignment changed": repeat_event("assignment", epoch="99:00"),
    "promise 2: release of another epoch": edit_all("assignment", epoch="99:00"),
    "promise 3: stream skips a round": shift_event("release", "requested", -1, is_watched),
    "promise 3: node lacks releases at the end": remove_event("release", is_in_sweep),

    "promise 4: marked round is served without the opt-in": edit_event("root", marked=True, accept=False),
    "promise 4: mark without the loss of a majority": edit_event("root", marked=True),
    "promise 4: mark is missing after it was seen": mark_rounds,
    "promise 4: unmarked round is refused as incomplete": fail_event("open", "invalid_argument", is_in_sweep, accept=False),
    "promise 4: trader is not warned of a mark": mark_rounds,
    "promise 4: gateways disagree at the end": repeat_event("open", is_in_sweep, root="00"),
    "promise 4: root of a round changed": edit_event("inclusion", root="00"),
    "promise 4: order or payloads of a round changed": repeat_event("open", is_streamed, order="00"),
    "promise 4: bid is twice in a round": repeat_opened_bids,
    "promise 4: unknown bid or wrong payload": edit_all("bid", payload="00"),
    "promise 4: round expired early": fail_event("open", "failed_precondition", is_streamed),
    "promise 4: two bids with one ID are stored": edit_all("bid", id="00"),
    "promise 4: acknowledged bid is missing": edit_bodies(lambda rows: rows[1:]),
    "promise 4: bid is stored although every attempt was refused": replace_verdicts("submit", "RATE_LIMITED"),
    "promise 4: bid is admitted after its key was out": delay_requests("submit"),
    "promise 4: acknowledged bid is refused": refuse_resubmission("submit"),
    "promise 4: refusal has a false cause": replace_verdicts("submit", "TOO_LATE"),
    "promise 4: bid of a request has no verdict": edit_event("submit", lambda event: len(event["bids"]) > 1, verdicts=["ACK"]),
    "promise 4: lookup finds a bid that is not stored": drop_opened_bids,
    "promise 4: round is closed before its cutoff": deny_lookups("lookup", 1000),
    "promise 4: lookup misses an acknowledged bid": deny_lookups("lookup", 0),
    "promise 4: lookup denies a stored bid for good": deny_lookups("lookup", 1000),
    "promise 4: received_at differs": change_receipt_time,
    "promise 4: received_at differs after a recovery may have lost the bid": change_receipt_time_in_recovery,
    "promise 4: received_at is missing or in the future": edit_event("lookup", times={"00": 0}),
    "promise 4: bids of a session are out of order": reverse_opened_bids,
    "promise 4: client ID makes two bids": repeat_event("session_answer", hash="00"),
    "promise 4: refused bid of a session is stored or acknowledged": repeat_event("session_answer", outcome="refused:too_late", code="unknown"),
    "promise 4: client ID has different or untyped errors": fail_event("session_answer", "unknown", outcome="other"),
    "promise 4: acknowledged bid of a session is missing": drop_opened_bids,
    "promise 4: consumer is missing or has moved": shift_event("consumer_acquire", "round", 1),
    "promise 4: round expired before a consumer passed it": expire_round_of_consumer,

    "promises 6, 7 and 9: evidence does not verify": edit_event("proof", invalid="proof: wrong signature"),
    "promise 6: proof changed without a mark": repeat_event("proof", signers=[]),
    "promise 6: proof is marked although no data was lost": edit_event("proof", may_have_changed=True),
    "promise 6: opened_at precedes the trigger time": shift_event("proof", "opened_at", -30, lambda event: "opened_at" in event),
    "promise 6: gateway lacks proofs at the end": remove_event("proof", is_in_sweep),
    "promise 6: keyper has not attested": edit_all("proof", later_signers=None),
    "promise 7: two anchors of one round": repeat_event("proof", has_anchor, anchor_order="00"),
    "promise 7: anchor is of another set": edit_event("open", has_anchor, root="00"),
    "promise 7: anchor is lost": drop_anchor,
    "promise 7: countersigned set is not the opened one, or unanchored": edit_all("countersignature", root="00"),
    "promise 7: status is missing or contradicts the anchor": edit_event("proof", has_anchor, status="undecided"),
    "promise 7: both anchored and unanchored": repeat_event("proof", has_anchor, status="unanchored", anchor=""),
    "promise 7: wrong inclusion": edit_all("inclusion", included=False),
    "promise 7: bids do not match the signed set": edit_event("open", computed_order="00"),
    "promise 7: anchored round has a bid from after its trigger time": delay_requests("submit"),
    "promise 8: gateway does not open rounds at the end": remove_event("open", is_in_sweep),
    "promise 8: stream skips or repeats a round": remove_event("open", is_streamed),
    "promise 8: stream ended with an error": repeat_event("open", is_streamed, kind="stream_error", code="internal", error="failed"),

    "promise 9.1: auction opened early or although cancelled": shift_event("auction_open", "end", -5, lambda event: event["phase"] == "live"),
    "promise 9.2: history forks": edit_event("auction_get", changes=[]),
    "promise 9.2: final state changed": edit_event("auction_get", lambda event: event["status"] == "scheduled", status="cancelled", version=1),
    "promise 9.2: read misses an acknowledged change": hide_changes,
    "promise 9.2: refused command took effect": edit_all("auction_command", code="failed_precondition", is_unknown=False),
    "promise 9.2: command took effect after a read had shown that it had not": hide_changes,
    "promise 9.2: bid is stored after a halt or cancellation": submit_during_suspension,
    "promise 9.3: opening failed": fail_opening(is_expired=False),
    "promise 9.3: auction did not open": lambda history: history.events["auction_open"].clear(),
    "promise 9.4: export fails or does not verify": fail_event("auction_audit", "unknown"),
    "promise 9.5: auction expired early": fail_opening(is_expired=True),
    "promise 9.5: mark without the loss of a majority": edit_event("auction_set", marked=True),
    "promise 9.5: root of a closing round changed": repeat_event("auction_set", root="00"),
    "promise 9.5: lookup misses an acknowledged bid": deny_lookups("auction_lookup", 0),
    "promise 9.5: lookup denies a stored bid for good": deny_lookups("auction_lookup", 1000),
    "promise 9.5: unknown bid or wrong payload": edit_all("auction_bid", payload="00"),
    "promise 9.5: two bids with one ID are stored": edit_all("auction_bid", id="00"),
    "promise 9.5: acknowledged bid is missing": edit_bodies(lambda rows: rows[1:]),
    "promise 9.5: bid is stored although every attempt was refused": replace_verdicts("auction_submit", "RATE_LIMITED"),
    "promise 9.5: bid is admitted after its close": delay_requests("auction_submit"),
    "promise 9.5: acknowledged bid is refused": refuse_resubmission("auction_submit"),
    "promise 9.5: refusal has a false cause": replace_verdicts("auction_submit", "AUCTION_CANCELLED"),

    "lists: following ended with an error": fail_event("follow", "internal"),
    "lists: listed bid is not stored": drop_opened_bids,
    "lists: bids are repeated or out of order": reverse_opened_bids,
    "lists: acknowledged bid is missing without a gap": remove_event("follow", lambda event: "hash" in event),

    "archive: verify and the queries count different bids": shift_event("archive_verify", "bid_count", 1),
    "archive: verify counts too few auctions": edit_event("archive_verify", auction_count=0),
    "archive: reader fails without a gap, or succeeds with one": edit_event("archive_verify", status=1),
    "archive: rounds are missing at the end": report_gap("not_archived"),
    "archive: gap without the loss of a majority": report_gap("incomplete_rounds"),
    "archive: query has a bid of a cancelled auction": archive_cancelled_bid,
    "archive: query has a bid outside its range": edit_event("archive_query", is_final_query, last=1),
    "archive: query differs from the opened bids": edit_archived_bids(lambda bids: bids[::-1]),
    "archive: acknowledged bid is missing without a gap": edit_archived_bids(lambda bids: [bid for bid in bids if not bid["auction"]]),

    "credentials: list of traders is stale": edit_event("trader_list", traders=[]),
    "credentials: bid of a revoked trader is stored": edit_all("trader_change", enrolled=False),
    "credentials: valid credential is refused": lambda history: history.events["credential_revoke"].clear(),

    "deadline of promise 3: late release": delay_ends("release", "open", "proof"),
    "deadline of promise 5: secret shares of old epochs remain": edit_event("secret_shares", epoch=3, files=["1.share", "2.share"]),
    "deadline of promise 8: late opening": delay_ends("open"),
    "deadline of promise 9: late opening of an auction": delay_ends("auction_open"),
    "deadline of credentials: revoked credential is accepted": remove_faults(shift_event("credential_use", "start", 60)),
    "deadline of the fault model: node is not ready 40 s after its fault": add_fault("not_ready"),
}
