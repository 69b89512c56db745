"""Collects the outcome of each application of a rule."""

from collections import Counter, defaultdict


class Report:
    def __init__(self) -> None:
        self.check_counts: Counter[str] = Counter()
        self.violations: dict[str, list[tuple[object, ...]]] = defaultdict(list)

    def require(self, rule: str, condition: object, *details: object) -> None:
        """rule must be a string literal, which is how the test of the corruptions finds it."""
        self.check_counts[rule] += 1
        if not condition:
            self.violations[rule].append(details)
