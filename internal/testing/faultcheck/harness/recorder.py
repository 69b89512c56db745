"""Controls the Go program in ../recorder."""

import subprocess

from .cluster import Cluster
from .commands import BINARY_DIRECTORY, HarnessError


class Recorder:
    def __init__(self, cluster: Cluster, seconds: float, load_factor: float) -> None:
        self.record_file, self.log_path = cluster.directory / "recorder.jsonl", cluster.directory / "recorder.log"
        self.first_round = 0
        self.traders: dict[str, list[str]] = {market: [] for market in cluster.layout.markets}
        flags = {"network": cluster.network_file, "key": cluster.key_file, "output": self.record_file, "journals": cluster.directory / "journals",
                 "load": load_factor, "seconds": seconds, "retention": cluster.layout.retention_rounds}
        with self.log_path.open("w") as log_file:
            self.process = subprocess.Popen([BINARY_DIRECTORY / "recorder", *(f"-{name}={value}" for name, value in flags.items())],
                                            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log_file, text=True, bufsize=1)

    def wait_started(self) -> None:
        for line in self.process.stdout or []:
            match line.split():
                case ["trader", market, identity]:
                    self.traders[market].append(identity)
                case ["started", first_round]:
                    self.first_round = int(first_round)
                    return
        raise HarnessError(f"the recorder did not start: {self.log_path.read_text()[-500:]}")

    def stop_load(self) -> None:
        print("stop", file=self.process.stdin)

    def sweep_nodes(self) -> None:
        """Reads everything from every node, which ends the record."""
        self.process.communicate("sweep\n", timeout=200)
        if self.process.returncode != 0:
            raise HarnessError(f"the recorder exited with {self.process.returncode}: {self.log_path.read_text()[-500:]}")

    def shut_down(self) -> None:
        self.process.kill()
        self.process.wait()
