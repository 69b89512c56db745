"""Judges a recorded history. It shares no code with the product or the harness.

A rule's name starts with its promise of docs/promises.md, or with the guide that states it.
Each rule has a corruption in ../corruptions.py that makes it fail."""

from collections.abc import Callable

from .access import check_access
from .archive import check_archive
from .auction_bids import check_auction_bids
from .auctions import check_auctions
from .bids import check_bids
from .consumers import check_consumers
from .deadlines import check_deadlines
from .evidence import check_evidence
from .history import History
from .lists import check_lists
from .receipt_times import check_receipt_times
from .releases import check_releases
from .report import Report
from .rounds import check_rounds
from .run import check_run
from .sessions import check_sessions

CHECKS: list[Callable[[History, Report], None]] = [
    check_run, check_releases, check_rounds, check_evidence, check_bids, check_receipt_times, check_lists, check_sessions,
    check_consumers, check_auctions, check_auction_bids, check_archive, check_access, check_deadlines,
]
