"""Cuts and degrades the links between nodes with nftables. It must run in a network namespace of its own."""

import subprocess
import threading

from .node import Node

Link = tuple[Node, Node]
# A node runs with this group ID plus its index, which tells the firewall who has dialled a connection.
FIRST_GROUP_ID = 50000
VERDICTS = {
    "drop": "drop",
    "dial": "drop",
    "reset": "meta l4proto tcp reject with tcp reset",
    "loss": "numgen random mod 100 lt {} drop",
    "rate": "limit rate over {} kbytes/second burst 128 kbytes drop",
}


def list_links(nodes: list[Node], others: list[Node]) -> list[Link]:
    """Returns both directions between nodes and others."""
    return [link for node in nodes for other in others if other is not node for link in ((node, other), (other, node))]


class Firewall:
    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.rules: dict[str, list[str]] = {}
        self.apply_rules()

    def add_cut(self, name: str, links: list[Link], mode: str = "drop") -> None:
        """The mode "drop" drops the packets of links, "reset" answers them with RST, "dial" drops only those of
        connections that the source has dialled, "loss:N" drops N percent, and "rate:N" those over N kB/s."""
        kind, _, value = mode.partition(":")
        verdict = VERDICTS[kind].format(value)
        original = ", ".join(f"{source.index} . {destination.address}" for source, destination in links)
        reply = ", ".join(f"{destination.index} . {source.address}" for source, destination in links)
        with self.lock:
            self.rules[name] = [f"ct direction original ct mark . ip daddr {{ {original} }} {verdict}"]
            if kind != "dial":
                self.rules[name].append(f"ct direction reply ct mark . ip saddr {{ {reply} }} {verdict}")
            self.apply_rules()

    def remove_cut(self, name: str) -> None:
        with self.lock:
            del self.rules[name]
            self.apply_rules()

    def apply_rules(self) -> None:
        marks = ", ".join(f"{FIRST_GROUP_ID + index} : {index}" for index in range(1, 255))
        # The input hook discards packets silently. The output hook would report an error to the sender.
        script = [
            "table ip faults",
            "delete table ip faults",
            "table ip faults {",
            "chain marks { type filter hook output priority 0;",
            f"ct state new ct mark set meta skgid map {{ {marks} }}",
            "}",
            "chain filters { type filter hook input priority 0;",
            *(rule for rules in self.rules.values() for rule in rules),
            "}",
            "}",
        ]
        subprocess.run(["nft", "-f", "-"], input="\n".join(script) + "\n", text=True, check=True)
