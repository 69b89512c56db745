"""Checks a history of run.py against docs/promises.md. Exit status: 0 without a violation, and 1 with one."""

import argparse
import sys
from collections import Counter
from pathlib import Path

from checker import CHECKS
from checker.history import History, read_events
from checker.report import Report

MAX_CASE_COUNT = 3
MAX_CASE_WIDTH = 1500


def check_file(path: Path, ignores_deadlines: bool) -> int:
    """Prints the violations, with times in seconds since round 0, and returns the exit status."""
    history, report = History(read_events(path)), Report()
    for check_history in CHECKS:
        check_history(history, report)
    print("events:", {kind: len(events) for kind, events in sorted(history.events.items()) if events})
    print("faults:", dict(Counter(fault["action"] for fault in history.events["fault"])))
    print(f"{len(history.rounds)} rounds, {len(history.marked_at)} marked, {len(history.acknowledged_at)} acknowledged bids, {len(history.auctions)} auctions")
    status = 0
    for rule, cases in report.violations.items():
        is_ignored = ignores_deadlines and rule.startswith("deadline")
        status |= not is_ignored
        print(f"{'IGNORED' if is_ignored else 'VIOLATION'} {rule} ({len(cases)} of {report.check_counts[rule]})")
        for case in cases[: 1 if is_ignored else MAX_CASE_COUNT]:
            print("   ", str([history.format_detail(detail) for detail in case])[:MAX_CASE_WIDTH])
    print(f"{'FAILED' if status else 'passed'}: {report.check_counts.total()} checks of {len(report.check_counts)} rules")
    return status


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path, help="a run's history.jsonl, which may be compressed as .xz")
    parser.add_argument("--ignore-deadlines", action="store_true")
    options = parser.parse_args()
    sys.exit(check_file(options.history, options.ignore_deadlines))
