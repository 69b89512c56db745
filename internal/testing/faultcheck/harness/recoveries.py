"""Takes the data of whole majorities, and recovers them as docs/guides/recovery.md says."""

import random
import time

from . import disks
from .commands import run_tuvalo
from .faults import Fault
from .firewall import list_links
from .node import Node
from .reservations import Reservations


def recover_group(reservations: Reservations, group: str, own_nodes: list[Node]) -> None:
    """Runs `admin recover` at a node that accepts it, unless the group recovers by itself. The caller has reserved own_nodes."""
    cluster = reservations.cluster
    members, deadline = cluster.list_members(group), time.monotonic() + 60
    while not cluster.wait_ready(members, 4):
        if reservations.has_others(own_nodes):  # Their faults may rightly keep the recovery waiting.
            deadline = time.monotonic() + 60
        elif time.monotonic() > deadline:
            cluster.log_fault("stuck", members, cause="the recovery did not end", problems=cluster.list_problems())
            break
        for node in members:
            if node.get_status().get("needsRecovery"):
                result = run_tuvalo("admin", "recover", "--admin", f"http://{node.address}:7402", "--timeout", "20s", check=False)
                cluster.log_fault("recover", [node], status=result.returncode, output=(result.stdout + result.stderr)[-500:])
                if result.returncode == 0:
                    break
    cluster.log_fault("recovered", members, group=group)


def wipe_majority(reservations: Reservations, generator: random.Random) -> None:
    """Wipes a majority of one group. Its survivors sometimes lag."""
    cluster = reservations.cluster
    group = generator.choice(["registry", *cluster.layout.markets * 2])
    members = cluster.list_members(group)
    if not reservations.reserve_nodes(members, 20):
        return
    if cluster.wait_ready(members, 40):
        victims = generator.sample(members, generator.randint(len(members) // 2 + 1, len(members) - (group != "registry")))
        survivors, since = [node for node in members if node not in victims], time.time()
        if survivors and generator.random() < 0.5:
            Fault(cluster, generator, survivors, generator.choice([1, 4])).cut_links(list_links(survivors, members), "drop")
        cluster.log_fault("majority_loss", victims, group=group, since=since)
        cluster.crash_nodes(members if generator.random() < 0.3 else victims)
        cluster.log_fault("wipe", victims)
        for node in victims:
            disks.wipe_data(node)
        time.sleep(generator.choice([0, 2]))
        cluster.start_nodes(members)
        recover_group(reservations, group, members)
    reservations.release_nodes(members)
    time.sleep(generator.uniform(10, 25))


def restore_groups(reservations: Reservations, generator: random.Random) -> None:
    """Restores one group, or the registry and all gateways, from copies that are seconds old. Keypers crash with them."""
    cluster = reservations.cluster
    all_groups, keypers = ["registry", *cluster.layout.markets], cluster.list_members("keyper")
    groups = generator.choice([all_groups, all_groups, all_groups, ["registry"], ["default"]])
    members = [node for node in cluster.nodes if node.group in groups]
    affected = members + generator.sample(keypers, generator.choice([0, len(keypers) // 2, len(keypers)]))
    if not reservations.reserve_nodes(affected, 20):
        return
    if cluster.wait_ready(members, 40):
        since = time.time()
        for node in generator.sample(members, len(members)):
            disks.copy_data(node, "backup")
        time.sleep(generator.choice([0.1, 1, 3, 8]))
        for group in groups:
            cluster.log_fault("majority_loss", cluster.list_members(group), group=group, since=since)
        cluster.crash_nodes(affected)
        cluster.log_fault("restore", members)
        for node in members:
            disks.restore_data(node, "backup")
        for node in generator.sample(affected, len(affected)):
            cluster.start_nodes([node])
            time.sleep(generator.choice([0, 0, 0.3]))
        for group in groups:
            recover_group(reservations, group, affected)
    reservations.release_nodes(affected)
    time.sleep(generator.uniform(10, 25))
