"""Runs a market's archiver and its standby, kills and pauses them, and records what the archive's readers answer."""

import datetime
import hashlib
import json
import random
import signal
import subprocess
import threading
import time
from typing import Any

from .cluster import Cluster
from .commands import TUVALO, HarnessError, run_tuvalo, wait_until


def describe_bid(line: dict[str, Any]) -> dict[str, object]:
    """Converts a line of `archive query --json` to the recorder's form: abbreviated hashes, and times in microseconds."""
    payload = bytes.fromhex(line["payload"])
    label = payload.split()[0].decode() if payload.startswith(b"session/") else hashlib.sha256(payload).hexdigest()[:16]
    received_at = round(datetime.datetime.fromisoformat(line["received_at"]).timestamp() * 1e6)
    return {"round": line["round"], "auction": line.get("auction", ""), "row": f"{line['bid_hash'][:16]}:{label}:{received_at}"}


class Archive:
    def __init__(self, cluster: Cluster, market: str, first_round: int, traders: list[str]) -> None:
        self.cluster, self.market, self.first_round, self.traders = cluster, market, first_round, traders
        self.directory = cluster.directory / f"archive-{market}"
        (self.directory / "store").mkdir(parents=True)
        self.market_flags = ["--network", cluster.network_file, *(["--market", market] if market != "default" else [])]
        self.store_flags = ["--store", f"file://{self.directory}/store", *self.market_flags]
        if market != "default":  # With these, a reader finds the market's name without a node.
            (self.directory / "rosters.json").write_text(run_tuvalo("committee", "export", "--network", cluster.network_file).stdout)
            self.store_flags += ["--rosters", self.directory / "rosters.json"]
        self.lock = threading.Lock()
        self.processes: list[subprocess.Popen[bytes]] = []
        self.start_count = 0

    def start_archivers(self) -> None:
        """Starts archivers until two run. Each gets a new credential, because a recovery ends the earlier ones."""
        with self.lock:
            self.processes = [process for process in self.processes if process.poll() is None]
            missing_count = 2 - len(self.processes)
        for _ in range(missing_count):
            self.start_count += 1
            credential = self.directory / f"{self.start_count}.credential"
            if run_tuvalo("credential", "issue", "archiver", "--scope", "read-bids", "--scope", "write-archive", "--key", self.cluster.key_file,
                          "-o", credential, *self.market_flags, check=False).returncode != 0:
                return
            arguments = [TUVALO, "archive", "run", "--key", credential, "--from", self.first_round, "--file-duration", "3s", *self.store_flags]
            with self.lock, (self.directory / "archiver.log").open("a") as log_file:
                self.processes.append(subprocess.Popen([str(argument) for argument in arguments], stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file))

    def wait_started(self) -> None:
        self.start_archivers()
        if not wait_until(lambda: self.get_last_round() >= self.first_round, 60):
            raise HarnessError(f"the archive of {self.market} has no file after 60 s: {(self.directory / 'archiver.log').read_text()[-500:]}")

    def supervise_archivers(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(0.5):
            self.start_archivers()

    def inject_fault(self, generator: random.Random) -> None:
        """Signals one archiver or both. A pause can outlast the 5 s after which the standby takes over."""
        time.sleep(generator.uniform(0, 6))
        signal_number = generator.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
        with self.lock:
            processes = self.processes[: generator.choice([1, 2])]
        self.cluster.log_fault("signal_archivers", market=self.market, signal=signal_number.name, count=len(processes))
        for process in processes:
            process.send_signal(signal_number)
        time.sleep(generator.choice([1, 7]))
        for process in processes:
            process.send_signal(signal.SIGCONT)

    def get_last_round(self) -> int:
        result = run_tuvalo("archive", "verify", "--json", "--files-only", "--accept-incomplete", *self.store_flags, check=False)
        return int(json.loads(result.stdout)["last_round"]) if result.returncode == 0 else 0

    def run_reader(self, command: str, first_round: int, last_round: int, *flags: str) -> tuple[dict[str, object], list[dict[str, Any]]]:
        """Returns the fields that each reader's event has, and the reader's lines."""
        start = time.time()
        result = run_tuvalo("archive", command, "--json", "--from", first_round, "--to", last_round + 1, *self.store_flags, *flags, check=False)
        fields = {"start": start, "market": self.market, "first": first_round, "last": last_round, "status": result.returncode, "message": result.stderr[-400:]}
        return fields, [json.loads(line) for line in result.stdout.splitlines()]

    def record_query(self, trader: str, first_round: int, last_round: int, is_final: bool) -> None:
        fields, lines = self.run_reader("query", first_round, last_round, "--trader", trader)
        self.cluster.log_event("archive_query", **fields, trader=trader[:16], is_final=is_final,
                               gaps=[line["gap"] for line in lines if "gap" in line], bids=[describe_bid(line) for line in lines if "gap" not in line])

    def record_random_query(self, generator: random.Random) -> None:
        """Queries while the archivers write. The range sometimes ends after the archive."""
        last_round = max(self.get_last_round() + generator.randint(-3, 3), self.first_round)
        self.record_query(generator.choice(self.traders[:6]), generator.randint(self.first_round, last_round), last_round, False)
        time.sleep(2)

    def record_contents(self, last_round: int) -> None:
        """Verifies the archive through last_round or its later end, and queries it for every trader. No archiver may run."""
        last_round = max(last_round, self.get_last_round())
        fields, lines = self.run_reader("verify", self.first_round, last_round)
        report = lines[0] if lines else {}
        self.cluster.log_event("archive_verify", **fields, gaps=report.get("gaps", []), bid_count=report.get("bid_count"), auction_count=report.get("auction_count", 0))
        for trader in self.traders:
            self.record_query(trader, self.first_round, last_round, True)

    def shut_down(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()
