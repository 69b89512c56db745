"""Keeps concurrent faults off each other's nodes, and within the counts that the promises tolerate."""

import random
import threading
import time

from .cluster import Cluster
from .commands import wait_until
from .node import Node


class Reservations:
    def __init__(self, cluster: Cluster, allows_outages: bool) -> None:
        """With allows_outages any number of nodes may be down, but only a tolerated number may lack data."""
        self.cluster, self.allows_outages = cluster, allows_outages
        self.lock = threading.Lock()
        self.reserved: set[Node] = set()
        self.lacking_data: set[Node] = set()

    def reserve_random_nodes(self, generator: random.Random, group: str, count: int, max_lacking_data: int | None) -> list[Node]:
        """Returns up to count free nodes of group, half of the time with its leader. max_lacking_data is None if they keep their data."""
        leader = self.cluster.find_leader(group) if generator.random() < 0.5 and group != "keyper" else None
        with self.lock:
            members = self.cluster.list_members(group)
            free = [node for node in generator.sample(members, len(members)) if node not in self.reserved]
            free.sort(key=lambda node: node is not leader)
            if not self.allows_outages:
                count = min(count, self.cluster.layout.get_tolerance(group) - (len(members) - len(free)))
            if max_lacking_data is not None:
                free = [node for node in free if node not in self.lacking_data]
                count = min(count, max_lacking_data - len(self.lacking_data.intersection(members)))
            nodes = free[: max(count, 0)]
            self.reserved.update(nodes)
            if max_lacking_data is not None:
                self.lacking_data.update(nodes)
            return nodes

    def reserve_nodes(self, nodes: list[Node], timeout: float) -> bool:
        """Waits until all of nodes are free and have their data, and reserves them."""

        def try_reservation() -> bool:
            with self.lock:
                if (self.reserved | self.lacking_data).intersection(nodes):
                    return False
                self.reserved.update(nodes)
                return True

        return wait_until(try_reservation, timeout, 0.02)

    def has_others(self, nodes: list[Node]) -> bool:
        """Returns whether any node apart from nodes is reserved."""
        with self.lock:
            return not self.reserved.issubset(nodes)

    def release_nodes(self, nodes: list[Node]) -> None:
        with self.lock:
            self.reserved.difference_update(nodes)

    def watch_backfill(self, nodes: list[Node]) -> None:
        """Counts nodes as having their data once they say so."""

        def wait_for_backfill() -> None:
            if self.cluster.wait_ready(nodes, 200):
                time.sleep(2)
                with self.lock:
                    self.lacking_data.difference_update(nodes)

        threading.Thread(target=wait_for_backfill, daemon=True).start()

    def retire_node(self, node: Node) -> None:
        """Waits for the end of node's fault, and removes it from the cluster. It may never get its data back."""

        def try_removal() -> bool:
            with self.lock:
                if node not in self.reserved:
                    self.cluster.nodes = [other for other in self.cluster.nodes if other is not node]
                return node not in self.reserved

        wait_until(try_removal, float("inf"), 0.02)
