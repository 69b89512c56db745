"""One node's addresses, process and status."""

import http.client
import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

from .clock import set_clock_offset

# Each run has loopback addresses of its own, so runs on one machine share no port.
ADDRESS_PREFIX = f"127.{1 + os.getpid() // 256 % 254}.{os.getpid() % 256}"


class Node:
    def __init__(self, directory: Path, index: int, name: str, group: str) -> None:
        """group is "keyper", "registry" or the name of a gateway's market. index is unique in the run, from 1 to 254."""
        self.index, self.name, self.group = index, name, group
        self.role = group if group in ("keyper", "registry") else "gateway"
        self.address = f"{ADDRESS_PREFIX}.{index}"
        self.directory = directory / "nodes" / name
        self.mount_point = self.directory / "disk"
        self.data_directory = self.mount_point / "data"
        self.process: subprocess.Popen[bytes] | None = None
        self.is_paused = False
        self.has_failing_disk = False
        self.clock_offset = 0.0

    def is_running(self) -> bool:
        process = self.process
        return process is not None and process.poll() is None

    def send_signal(self, number: signal.Signals) -> None:
        if process := self.process:
            process.send_signal(number)

    @contextmanager
    def suspend_process(self) -> Iterator[None]:
        self.send_signal(signal.SIGSTOP)
        time.sleep(0.03)
        try:
            yield
        finally:
            if not self.is_paused:
                self.send_signal(signal.SIGCONT)

    def apply_clock_offset(self) -> None:
        if (process := self.process) and self.is_running():
            with self.suspend_process():
                set_clock_offset(process.pid, self.clock_offset)

    def get_status(self) -> dict[str, Any]:
        """Returns the node's status, which is empty if the node does not answer."""
        if self.is_paused or not self.is_running():
            return {}
        try:
            with closing(http.client.HTTPConnection(self.address, 7401, timeout=2)) as connection:
                connection.request("POST", "/tuvalo.v1.NodeService/GetStatus", "{}", {"Content-Type": "application/json"})
                return dict(json.load(connection.getresponse()).get("status", {}))
        except (OSError, ValueError, http.client.HTTPException):
            return {}

    def is_ready(self) -> bool:
        status = self.get_status()
        if not status or status.get("problems") or status.get("raftState") in ("recovering", "learner"):
            return False
        return bool(status.get("historyComplete", True)) and not int(status.get("missingRoundCount", 0))

    def is_retired(self) -> bool:
        return any("retired" in problem for problem in self.get_status().get("problems", []))
