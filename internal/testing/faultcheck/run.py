"""Runs a network under load and random faults, records its clients' history, and checks that against the promises.

Exit status: 0 without a violation, 1 with one, and 2 if the harness failed."""

import argparse
import datetime
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from check import check_file
from harness import faults
from harness.archive import Archive
from harness.cluster import Cluster, Layout
from harness.commands import wait_until
from harness.recorder import Recorder
from harness.recoveries import restore_groups, wipe_majority
from harness.replacements import replace_node
from harness.reservations import Reservations

Step = Callable[[random.Random], None]
OPERATIONS = {"majority-loss": wipe_majority, "group-restore": restore_groups, "replacement": replace_node}
ALL_FAULTS = [*faults.ACTIONS, *OPERATIONS, "outage"]
WORKER_COUNT = 3


def parse_faults(text: str) -> list[str]:
    names = ALL_FAULTS if text == "all" else [name for name in text.split(",") if name]
    if unknown := set(names) - set(ALL_FAULTS):
        raise argparse.ArgumentTypeError(f"unknown faults {sorted(unknown)}, expected some of {ALL_FAULTS}")
    return names


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="selects the faults; their timing does not repeat exactly")
    parser.add_argument("--seconds", type=float, default=120, help="duration of the load and the faults")
    parser.add_argument("--keypers", type=int, default=7)
    parser.add_argument("--gateways", type=int, default=5, help="per market")
    parser.add_argument("--markets", type=int, default=1)
    parser.add_argument("--period-ms", type=int, default=1000, help="the drand API is checked only at whole seconds")
    parser.add_argument("--epoch-seconds", type=int, default=30)
    parser.add_argument("--retention-rounds", type=int, default=20, help="0 for the default retention, and no consumer but the archive")
    parser.add_argument("--load", type=float, default=0.5, help="1 is about 200 requests a second and market")
    parser.add_argument("--faults", type=parse_faults, default="all",
                        help=f"some of {','.join(ALL_FAULTS)}. With outage, the faults of single nodes can hit majorities. Faults of links and of file systems need root")
    parser.add_argument("--max-fault-seconds", type=float, default=max(faults.DURATIONS))
    parser.add_argument("--ignore-deadlines", action="store_true", help="report missed deadlines without failing, for a machine without idle cores")
    parser.add_argument("--output-directory", type=Path, help="a new directory that keeps the run (default: a temporary one, which is kept after a failure)")
    return parser.parse_args()


def enter_namespaces() -> None:
    """Executes this script again in new network and mount namespaces, so that no fault reaches the machine."""
    if os.environ.get("FAULT_CHECK_PROCESS_ID") != str(os.getpid()):
        os.environ["FAULT_CHECK_PROCESS_ID"] = str(os.getpid())
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def list_steps(cluster: Cluster, archives: list[Archive], options: argparse.Namespace) -> list[Step]:
    """Returns the functions that are repeated concurrently during the load."""
    reservations = Reservations(cluster, allows_outages="outage" in options.faults)
    steps: list[Step] = []
    if actions := [name for name in options.faults if name in faults.ACTIONS]:
        steps += [partial(faults.inject_fault, reservations, actions=actions, max_duration=options.max_fault_seconds)] * WORKER_COUNT
    if operations := [operation for name, operation in OPERATIONS.items() if name in options.faults]:
        steps.append(lambda generator: generator.choice(operations)(reservations, generator))
    return steps + [step for archive in archives for step in (archive.inject_fault, archive.record_random_query)]


def repeat_steps(steps: list[Step], seed: int, deadline: float) -> None:
    stop_event = threading.Event()

    def repeat_step(index: int) -> None:
        generator = random.Random(f"{seed}/{index}")
        while not stop_event.wait(generator.uniform(0, 2)) and time.monotonic() < deadline:
            steps[index](generator)

    with ThreadPoolExecutor(len(steps)) as executor:
        try:
            list(executor.map(repeat_step, range(len(steps))))
        finally:
            stop_event.set()


def get_due_round(cluster: Cluster) -> int:
    genesis_time = datetime.datetime.fromisoformat(json.loads(cluster.network_file.read_text())["genesis_time"]).timestamp()
    return int((time.time() - genesis_time) * 1000 / cluster.layout.period_ms) + 1


def record_history(cluster: Cluster, options: argparse.Namespace) -> Path:
    with ExitStack() as stack:
        stack.callback(cluster.shut_down)
        cluster.found_network()
        recorder = Recorder(cluster, options.seconds, options.load)
        stack.callback(recorder.shut_down)
        recorder.wait_started()
        deadline = time.monotonic() + options.seconds
        archives = [Archive(cluster, market, recorder.first_round, traders) for market, traders in recorder.traders.items()]
        for archive in archives:
            stack.callback(archive.shut_down)
            archive.wait_started()
        stop_event, supervisors = threading.Event(), stack.enter_context(ThreadPoolExecutor(1 + len(archives)))
        stack.callback(stop_event.set)
        futures = [supervisors.submit(supervise, stop_event) for supervise in (cluster.supervise_nodes, *(archive.supervise_archivers for archive in archives))]

        repeat_steps(list_steps(cluster, archives, options), options.seed, deadline)
        if not cluster.wait_ready(cluster.nodes, 60):
            cluster.log_fault("stuck", cause="nodes are not ready 60 s after the last fault", problems=cluster.list_problems())
        recorder.stop_load()
        time.sleep(5)  # The last rounds open, and the keypers attest them.
        recorder.sweep_nodes()
        last_round = get_due_round(cluster)
        wait_until(lambda: all(archive.get_last_round() >= last_round for archive in archives), 60)
        cluster.log_secret_shares()
        stop_event.set()
        for future in futures:
            future.result()
    cluster.log_panics()
    for archive in archives:
        archive.record_contents(last_round)
    history_file = cluster.directory / "history.jsonl"
    history_file.write_bytes(cluster.event_file.read_bytes() + recorder.record_file.read_bytes())
    return history_file


def main() -> int:
    options = parse_options()
    layout = Layout(options.keypers, options.gateways, ["default", *(f"market{index}" for index in range(1, options.markets))],
                    options.period_ms, options.epoch_seconds, options.retention_rounds,
                    has_firewall=bool({*faults.FIREWALL_ACTIONS, "majority-loss"}.intersection(options.faults)), has_images=bool(faults.IMAGE_ACTIONS.intersection(options.faults)))
    if layout.has_firewall or layout.has_images:
        enter_namespaces()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    if directory := options.output_directory:
        directory.mkdir(parents=True)
    directory = Path(directory or tempfile.mkdtemp(prefix="tuvalo-fault-check-")).resolve()
    print(f"seed {options.seed}, directory {directory}", flush=True)
    status = check_file(record_history(Cluster(directory, layout), options), options.ignore_deadlines)
    if status == 0 and not options.output_directory:
        shutil.rmtree(directory)
    return status


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
