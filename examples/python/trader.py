#!/usr/bin/env python3
"""Submits three orders through one "tuvalo bid stream" process, and then cancels the first.

Usage: trader.py NETWORK_FILE KEY_FILE > receipts.jsonl
The payloads are those of examples/auction. Afterwards, run "tuvalo bid check receipts.jsonl".
"""

import json
import subprocess
import sys
import threading


def submit_orders(stream, round_selector, orders):
    """Returns a receipt or an error object for each order. round_selector is a number or "+N"."""

    def write_lines():
        for order in orders:
            line = {"round": round_selector, "payload": json.dumps(order).encode().hex()}
            print(json.dumps(line), file=stream.stdin)
        stream.stdin.flush()

    # Write while reading: with many orders, both pipes would otherwise fill up.
    writer = threading.Thread(target=write_lines)
    writer.start()
    lines = [stream.stdout.readline() for _ in orders]
    writer.join()
    if not all(lines):
        sys.exit("tuvalo bid stream has ended")
    sys.stdout.writelines(lines)
    return [json.loads(line) for line in lines]


def main(network_file, key_file):
    command = ["tuvalo", "bid", "stream", "--network", network_file, "--key", key_file, "--keep-sealed"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8") as stream:
        orders = [{"order": name, "quantity": 10, "price": price} for name, price in [("a", 1700), ("b", 1725), ("c", 1750)]]
        first = submit_orders(stream, "+10", orders)[0]
        if "error" not in first:
            submit_orders(stream, first["round"], [{"order": "a", "revision": 1}])
    return stream.returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) == 3 else __doc__)
