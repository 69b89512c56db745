"""Runs the command line, and polls conditions."""

import subprocess
import time
from collections.abc import Callable
from pathlib import Path

BINARY_DIRECTORY = Path(__file__).resolve().parents[4] / "bin"
TUVALO = BINARY_DIRECTORY / "tuvalo"


class HarnessError(Exception):
    """The harness could not set up or finish a run, which says nothing about the promises."""


def run_tuvalo(*arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
    command = [str(argument) for argument in (TUVALO, *arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)
    if check and result.returncode != 0:
        raise HarnessError(f"{' '.join(command)} exited with {result.returncode}: {result.stderr}")
    return result


def wait_until(predicate: Callable[[], bool], timeout: float, interval: float = 0.2) -> bool:
    """Returns whether predicate became true within timeout seconds."""
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() >= deadline:
            return False
        time.sleep(interval)
    return True
