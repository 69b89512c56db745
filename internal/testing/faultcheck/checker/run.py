"""Rules about the run as a whole: the nodes survive it, and the record has what the other rules need."""

from .history import RETRYABLE_CODES, History
from .report import Report

ANSWERED_KINDS = ("release", "assignment", "submit", "sdk_submit", "lookup", "list", "open", "root", "inclusion", "proof", "session_answer",
                  "auction_command", "auction_get", "auction_submit", "archive_query", "archive_verify", "trader_list", "secret_shares")


def check_run(history: History, report: Report) -> None:
    for kind in ANSWERED_KINDS:
        report.require("record: a kind of call never succeeded", history.list_successes(kind), kind)
    for fault in history.events["fault"]:
        has_exited = fault["action"] == "exit" and not fault["has_failing_disk"]
        report.require("fault model: node exited by itself or did not stop", not has_exited and fault["action"] not in ("panic", "stop_timeout"), fault)
        report.require("fault model: network did not continue", fault["action"] != "stuck", fault)
    for kind in ("assignment", "open", "root", "inclusion", "proof", "lookup", "submit", "trader_list"):
        for event in history.events[kind]:
            if event.get("from_server"):
                is_expired = event["code"] == "failed_precondition" and kind in ("open", "inclusion")
                is_marked = event["code"] == "invalid_argument" and "may be incomplete" in event["error"]
                report.require("API: unexpected error code", event["code"] in (*RETRYABLE_CODES, "out_of_range") or is_expired or is_marked, event)
