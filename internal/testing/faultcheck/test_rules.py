"""Shows that each rule of the checker can fail.

The history is committed, so that each corruption finds the same events in every run. To record another, give the flags
of `make test-fault-check` and --output-directory to run.py, and compress its history.jsonl with xz."""

import ast
import inspect
import pickle
import sys
import unittest
from collections.abc import Callable
from pathlib import Path

from checker import CHECKS
from checker.history import History, read_events
from checker.report import Report
from corruptions import CORRUPTIONS

EVENTS = pickle.dumps(read_events(Path(__file__).parent / "testdata" / "history.jsonl.xz"))


def list_rules(check_history: Callable[[History, Report], None]) -> list[str]:
    """Returns the first argument of each call of Report.require in the module of check_history."""
    tree = ast.parse(inspect.getsource(sys.modules[check_history.__module__]))
    calls = [node for node in ast.walk(tree) if isinstance(node, ast.Call) and isinstance(node.func, ast.Attribute) and node.func.attr == "require"]
    return [ast.literal_eval(call.args[0]) for call in calls]


class RuleTest(unittest.TestCase):
    def test_recorded_history_breaks_no_rule(self) -> None:
        history, report = History(pickle.loads(EVENTS)), Report()
        for check_history in CHECKS:
            check_history(history, report)
        self.assertEqual(list(report.violations), [])

    def test_each_rule_has_one_corruption(self) -> None:
        self.assertCountEqual([rule for check_history in CHECKS for rule in list_rules(check_history)], CORRUPTIONS)

    def test_each_corruption_breaks_its_rule(self) -> None:
        for check_history in CHECKS:
            for rule in list_rules(check_history):
                with self.subTest(rule):
                    original, report = History(pickle.loads(EVENTS)), Report()
                    CORRUPTIONS[rule](original)
                    # A new History derives its facts again.
                    check_history(History([event for events in original.events.values() for event in events]), report)
                    self.assertIn(rule, list(report.violations))


if __name__ == "__main__":
    unittest.main()
