# A removed keyper that misses its own retirement

## Problem

Three seconds after the erasure of a committee's last epoch, every node refuses the removed keypers' connections. One that was down
then never learnt of the erasure. It kept its secret shares, and never reported `retired`.

## Options

| Option | Verdict |
|---|---|
| Keep a removed node as a peer until it confirms | A node that never returns is dialled for good, and its keys, which nobody guards any more, keep their access |
| Admit retired identities to the mesh for one kind of call | A second class of peer in the transport. The advised firewall admits only the roster's addresses anyway |
| Erase after a long time without peers | A long partition would destroy shares that rounds still need |
| **Ask the public listeners** | Chosen. An erasure verifies against the genesis, so its source needs no trust, and gateways are reachable by design |

A node without triggers asks one node a second, so a registry outage adds one small request per node and second. The request does not
check the certificate: with a private authority that the keyper's host lacks, the erasure would silently never happen.

## A test that could not fail

The first test waited six seconds after the takeover, and passed without the fix. The erasure had not happened yet. Gateways saved the
cursors that the erasure vote waits for once a second only while the removed keyper was connected, and otherwise once a minute. The test now
waits for the erasure itself, and the cursors are saved promptly in both cases, which took it from 68 s to 14 s.
