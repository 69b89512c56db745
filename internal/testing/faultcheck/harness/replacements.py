"""Replaces nodes as docs/guides/runbook.md says."""

import json
import random
import time

from .cluster import Cluster
from .commands import run_tuvalo, wait_until
from .node import Node
from .reservations import Reservations


def try_roster_change(cluster: Cluster, removed: Node, added: Node) -> bool:
    """Proposes and approves the replacement, and returns whether it is committed."""
    network_flags = ["--network", cluster.network_file]
    keys = [cluster.key_file] if added.role == "gateway" else [node.directory / "keys" for node in cluster.list_members("keyper")]
    result = run_tuvalo("committee", "propose", "--json", *network_flags, "--key", keys[0], "--remove", removed.name, "--add", added.directory / "descriptor.json", check=False)
    if result.returncode == 0:
        for key in keys[1:]:
            run_tuvalo("committee", "approve", json.loads(result.stdout)["roster_hash"], *network_flags, "--key", key, check=False)
    return f'"{added.name}"' in run_tuvalo("committee", "export", *network_flags, check=False).stdout


def replace_node(reservations: Reservations, generator: random.Random) -> None:
    cluster = reservations.cluster
    group = generator.choice(cluster.groups)
    members = cluster.list_members(group)
    # The recorder and the command line start from the founders' URLs, so two founders stay.
    removed, added = generator.choice(members[2:]), cluster.create_node(group)
    cluster.start_nodes([added])
    cluster.log_fault("replacement", [added], removed=removed.name)
    if not wait_until(lambda: try_roster_change(cluster, removed, added), 90, 2):
        cluster.log_fault("stuck", [added], cause="the roster change was not committed")
        return
    cluster.nodes = [*cluster.nodes, added]
    has_ended = wait_until(lambda: added.is_ready() and (removed.role == "gateway" or removed.is_retired()), 200, 0.5)
    if not has_ended:
        cluster.log_fault("stuck", [added], cause="the replacement did not end", problems=cluster.list_problems())
    reservations.retire_node(removed)
    cluster.stop_nodes([removed])
    cluster.log_fault("replaced", [removed])
    time.sleep(generator.uniform(5, 15))
