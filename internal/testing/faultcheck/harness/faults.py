"""The faults of single nodes and their links. Each ends by itself, and needs no operator."""

import random
import signal
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from . import disks
from .cluster import Cluster
from .commands import HarnessError, wait_until
from .firewall import Link, list_links
from .node import Node
from .reservations import Reservations

DURATIONS = (0.1, 0.5, 1.5, 3, 5, 8, 14)


@dataclass
class Fault:
    cluster: Cluster
    generator: random.Random
    nodes: list[Node]
    duration: float

    @contextmanager
    def log_impairment(self, cause: str) -> Iterator[str]:
        name = uuid.uuid4().hex
        self.cluster.log_fault("impair", self.nodes, name=name, cause=cause)
        yield name
        self.cluster.log_fault("heal", self.nodes, name=name)

    @contextmanager
    def allow_exits(self, roles: tuple[str, ...]) -> Iterator[None]:
        """A node with one of roles may exit at a failed write. It is restarted at the end."""
        for node in self.nodes:
            node.has_failing_disk = node.role in roles
        yield
        for node in self.nodes:
            self.cluster.log_exit(node)
        self.cluster.start_nodes(self.nodes)
        for node in self.nodes:
            node.has_failing_disk = False

    def crash_sometimes(self) -> None:
        if self.generator.random() < 0.3:
            self.cluster.crash_nodes(self.nodes)
            self.cluster.start_nodes(self.nodes)

    def restart_nodes(self) -> None:
        """Starts the stopped nodes, sometimes with a second crash during their start or catch-up."""
        time.sleep(self.duration * self.generator.choice([0.1, 1]))
        self.cluster.start_nodes(self.nodes)
        time.sleep(self.generator.uniform(0.05, 1))
        self.crash_sometimes()

    def kill_nodes(self) -> None:
        self.cluster.crash_nodes(self.nodes)
        self.restart_nodes()

    def terminate_nodes(self) -> None:
        self.cluster.stop_nodes(self.nodes, signal.SIGTERM)
        self.restart_nodes()

    def set_paused(self, is_paused: bool) -> None:
        for node in self.nodes:
            node.is_paused = is_paused
            node.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)

    def pause_nodes(self) -> None:
        with self.log_impairment("pause"):
            self.set_paused(True)
            time.sleep(self.duration)
            self.set_paused(False)

    def starve_nodes(self) -> None:
        """Lets the nodes run for 5 ms in every 50 ms."""
        with self.log_impairment("starvation"):
            for _ in range(int(self.duration / 0.05)):
                for is_paused, interval in ((True, 0.045), (False, 0.005)):
                    self.set_paused(is_paused)
                    time.sleep(interval)

    def set_clocks(self, offset: float) -> None:
        for node in self.nodes:
            node.clock_offset = offset
            node.apply_clock_offset()

    def shift_clocks(self) -> None:
        offset = self.generator.choice([-1, 1]) * self.generator.choice([0.3, 2, 20, 3600, 10 * 86400, 400 * 86400, int(time.time()) - 60])
        with self.log_impairment(f"clock offset of {offset} s"):
            self.set_clocks(offset)
            time.sleep(self.duration / 2)
            self.crash_sometimes()
            time.sleep(self.duration)
            self.set_clocks(0)

    def wipe_disks(self) -> None:
        self.cluster.crash_nodes(self.nodes)
        self.cluster.log_fault("wipe", self.nodes)
        for node in self.nodes:
            disks.wipe_data(node)
        self.restart_nodes()

    def restore_disks(self) -> None:
        for node in self.nodes:
            if self.generator.random() < 0.5 or not (node.directory / "copy").exists():
                disks.copy_data(node, "copy")
        time.sleep(self.generator.choice([0.2, 0.6, 2, 5]))
        self.cluster.crash_nodes(self.nodes)
        self.cluster.log_fault("restore", self.nodes)
        for node in self.nodes:
            disks.restore_data(node, "copy")
        self.restart_nodes()

    def damage_disks(self) -> None:
        self.cluster.crash_nodes(self.nodes)
        for node in self.nodes * self.generator.randint(1, 4):
            self.cluster.log_fault("damage", [node], damage=disks.damage_file(node, self.generator))
        self.restart_nodes()

    def fill_disks(self) -> None:
        with self.log_impairment("full disk"), self.allow_exits(("keyper",)):
            for node in self.nodes:
                disks.fill_disk(node)
            time.sleep(self.duration / 2)
            self.crash_sometimes()
            time.sleep(self.duration / 2)
            for node in self.nodes:
                disks.free_disk(node)
            time.sleep(1)

    def freeze_disks(self) -> None:
        with self.log_impairment("frozen disk"):
            for node in self.nodes:
                disks.set_frozen(node, True)
            time.sleep(self.duration)
            for node in self.nodes:
                disks.set_frozen(node, False)

    def fail_disks(self) -> None:
        with self.log_impairment("I/O errors"), self.allow_exits(("keyper", "registry", "gateway")):
            for node in self.nodes:
                disks.shut_down_file_system(node)
            time.sleep(self.duration)
            self.cluster.crash_nodes(self.nodes)

    def cut_links(self, links: list[Link], mode: str) -> None:
        if not (firewall := self.cluster.firewall):
            raise HarnessError(f"the cut {mode} needs Layout.has_firewall")
        with self.log_impairment(f"{mode}: " + " ".join(f"{source.name}>{destination.name}" for source, destination in links)) as name:
            firewall.add_cut(name, links, mode)
            time.sleep(self.duration)
            firewall.remove_cut(name)

    def pick_links(self) -> list[Link]:
        """Returns the links to all other nodes, to some of them, or to one group."""
        generator, others = self.generator, [node for node in self.cluster.nodes if node not in self.nodes]
        peers = [node for node in others if node.group == self.nodes[0].group]
        choices = [others, generator.sample(others, len(others) // 2), [node for node in others if node not in peers], generator.sample(peers, len(peers) // 2)]
        choices += [[node for node in others if node.group == group] for group in self.cluster.groups]
        return list_links(self.nodes, generator.choice(choices) or others)

    def isolate_nodes(self) -> None:
        self.cut_links(list_links(self.nodes, self.cluster.nodes), self.generator.choice(["drop", "drop", "reset"]))

    def partition_nodes(self) -> None:
        self.cut_links(self.pick_links(), self.generator.choice(["drop", "drop", "reset", "loss:5", "loss:20", "loss:40"]))

    def cut_one_direction(self) -> None:
        self.cut_links(self.pick_links()[self.generator.randrange(2) :: 2], self.generator.choice(["drop", "dial", "rate:60", "rate:200"]))


ACTIONS: dict[str, Callable[[Fault], None]] = {
    "kill": Fault.kill_nodes,
    "terminate": Fault.terminate_nodes,
    "pause": Fault.pause_nodes,
    "starve": Fault.starve_nodes,
    "clock": Fault.shift_clocks,
    "wipe": Fault.wipe_disks,
    "restore": Fault.restore_disks,
    "damage": Fault.damage_disks,
    "fill": Fault.fill_disks,
    "freeze": Fault.freeze_disks,
    "eio": Fault.fail_disks,
    "isolate": Fault.isolate_nodes,
    "partition": Fault.partition_nodes,
    "one-way": Fault.cut_one_direction,
}
DATA_LOSS_ACTIONS = {"wipe", "restore", "damage"}
IMAGE_ACTIONS = {"fill", "freeze", "eio"}
FIREWALL_ACTIONS = {"isolate", "partition", "one-way"}


def inject_fault(reservations: Reservations, generator: random.Random, actions: list[str], max_duration: float) -> None:
    """Applies one of actions to random free nodes, and returns when it has ended."""
    cluster = reservations.cluster
    group, action = generator.choice(cluster.groups), generator.choice(actions)
    if action == "clock" and group == "registry" and reservations.allows_outages:
        return  # Promise 2 needs a majority of correct clocks there.
    max_lacking_data = None
    if action in DATA_LOSS_ACTIONS:
        max_lacking_data = cluster.layout.get_tolerance(group)
    count = generator.choice([1, 1, 1, 2, 2, 3, 5] if reservations.allows_outages else [1, 1, 2])
    if not (nodes := reservations.reserve_random_nodes(generator, group, count, max_lacking_data)):
        return
    ACTIONS[action](Fault(cluster, generator, nodes, generator.choice([duration for duration in DURATIONS if duration <= max_duration])))
    if action in DATA_LOSS_ACTIONS:
        reservations.watch_backfill(nodes)
    # A replacement may have removed one of the nodes meanwhile.
    if not reservations.allows_outages and not wait_until(lambda: all(node.is_ready() or node.is_retired() for node in nodes), 40):
        cluster.log_fault("not_ready", nodes, problems=cluster.list_problems())
    reservations.release_nodes(nodes)
