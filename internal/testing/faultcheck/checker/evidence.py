"""Promises 6 and 7: proofs and anchors verify, and do not change."""

from collections import defaultdict
from math import inf

from .history import Event, History, RoundKey, get_round_key
from .report import Report

# This many of the five registry nodes make an anchor, because the fifth cannot deny it alone.
ANCHOR_SIGNER_COUNT = 4


def check_evidence(history: History, report: Report) -> None:
    for kind in ("open", "root", "inclusion", "proof", "auction_get"):
        for event in history.events[kind]:
            report.require("promises 6, 7 and 9: evidence does not verify", "invalid" not in event, event)
    check_proofs(history, report)
    check_anchors(history, report)
    check_anchor_statuses(history, report)


def check_proofs(history: History, report: Report) -> None:
    first_proofs: dict[RoundKey, Event] = {}
    swept: dict[tuple[str, int], Event] = {}
    for event in history.list_successes("proof"):
        first = first_proofs.setdefault(get_round_key(event), event)
        report.require("promise 6: proof changed without a mark", first["signers"] == event["signers"] or event["may_have_changed"] or first["may_have_changed"], first, event)
        has_lost_data = history.loss_windows["default"] or history.list_faults("damage")
        report.require("promise 6: proof is marked although no data was lost", has_lost_data or not event["may_have_changed"], event)
        report.require("promise 6: opened_at precedes the trigger time", event.get("opened_at", inf) >= history.get_trigger_time(event["round"]) - 0.001, event)
        if event["phase"] == "sweep":
            swept[event["node"], event["round"]] = event
    for node in [node for market in history.markets for node in history.list_gateways(market)]:
        missing = [number for number in history.rounds if (node, number) not in swept]
        report.require("promise 6: gateway lacks proofs at the end", not missing, node, missing)
    for (_, number), event in swept.items():
        # The later attestations of the last rounds may still be on their way.
        if history.get_trigger_time(number) < event["start"] - 15:
            signers = {keyper for keyper, _ in event["signers"] + (event["later_signers"] or [])}
            report.require("promise 6: keyper has not attested", len(signers) == history.network["sizes"]["keyper"], event, sorted(signers))


def check_anchors(history: History, report: Report) -> None:
    for event in history.list_successes("open", "inclusion", "proof"):
        key = get_round_key(event)
        first = history.anchors.get(key)
        if first and event["anchor"]:
            report.require("promise 7: two anchors of one round", (first["anchor"], first["anchor_order"]) == (event["anchor"], event["anchor_order"]), first, event)
            final = event if key in history.marked_at else history.final_roots.get(key, event)
            report.require("promise 7: anchor is of another set", {answer.get("root", event["anchor"]) for answer in (event, final)} == {event["anchor"]}, event, final)
        elif first and first["end"] < history.sweep["start"] <= event["start"]:
            # After a recovery, a round that has lost only its anchor is undecided.
            report.require("promise 7: anchor is lost", history.has_loss_between(event["market"], first["start"], inf), first, event)
    signers: dict[tuple[str, int, str], set[str]] = defaultdict(set)
    for event in history.events["countersignature"]:
        # A successor's signature does not count for the rounds of the earlier roster.
        if int(event["node"].removeprefix("registry-")) < history.network["sizes"]["registry"]:
            signers[event["market"], event["round"], event["root"]].add(event["node"])
    for (market, number, root), nodes in signers.items():
        opening = history.final_openings.get((market, number))
        if len(nodes) >= ANCHOR_SIGNER_COUNT and opening and not opening["marked"]:
            report.require("promise 7: countersigned set is not the opened one, or unanchored", opening["root"] == root and opening["status"] != "unanchored", opening, root)


def check_anchor_statuses(history: History, report: Report) -> None:
    by_set: dict[tuple[str, str | None, int], dict[str, Event]] = defaultdict(dict)
    for event in history.list_successes("inclusion", "proof", "auction_set") + history.opened_sets:
        by_set[event["market"], event.get("auction"), event["round"]].setdefault(event["status"], event)
        is_consistent = "anchor" not in event or (event["status"] == "anchored") == bool(event["anchor"])
        report.require("promise 7: status is missing or contradicts the anchor", event["status"] in ("anchored", "unanchored", "undecided") and is_consistent, event)
    for by_status in by_set.values():
        report.require("promise 7: both anchored and unanchored", not {"anchored", "unanchored"} <= by_status.keys(), *by_status.values())
