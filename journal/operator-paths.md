# Operating a network from the manual

The founding, exchange and replacement procedures were followed from the docs on real processes, over TLS and under load. All of them worked
and no round was late. What was in the way was what the system did not say, and what happens after years of changes.

## When a keyper change takes effect

A change or an early DKG starts after the last scheduled round. `committee status` said only "keep them running", and `request-dkg` printed
a bare round number. At the defaults the wait is 72 to 132 minutes. (The registry's page said 65 to 125; the DKG's lead time is 12 minutes, not 5.)

| Option | Verdict |
|---|---|
| Reassign scheduled rounds | No. Bids may be sealed to them, and an acknowledged bid must open |
| Reassign rounds without bids | No. The registry sees no bid, and timelock clients submit nothing |
| Print the round and time | Chosen. It is a lower bound until the new committee's epoch is scheduled, because a DKG in progress or an extension adds rounds |

A test compares each announced round with the proofs' signers. In the 64/43 run below, the last approval announced "in 24s" and the change was
seen in effect 23.9 s later.

## When a removed node can stop

One page said "once the new keypers have signed a release" and another "once its last epoch is erased". Only the second shows that a threshold
of the new committee holds the history. No command reported it, and a retired keyper's `/readyz` said "0 keypers are reachable", like an outage. The node
now says that it is retired, and the alerts ignore it. Exiting instead would look like a crash to a supervisor.

That still lost data. Erasure shows that the releases are safe, but a proof needs the old committee's attestations, and only the gateways keep those. A reader of the code noticed it; no test had a gateway
outage and a takeover together. With the gateway stopped across the takeover of three keypers of four, a round of the outage never got its proof: the old keypers were disconnected 3 s after the erasure.

| Option | Verdict |
|---|---|
| The runbook says to export the proofs before stopping | No fix: the peers refuse a retired keyper whether or not it runs |
| Gateways keep retired keypers as peers until they are archived | Needs a second meaning of "retired" in the mesh and in `/readyz`, and keeps old keys usable on the gateways only |
| Every erasure waits for the gateways | The exchange could then stop key changes at any time, by letting 64 boards pile up |
| Only an erasure that retires a keyper waits | Chosen. One call from each voter, answered from the archive's stored cursors |

The wait ends after 48 hours, or operators who stopped their keypers too early would block all later erasures. The cursors are stored every second instead of every minute while a removed keyper is connected.
`TestGatewayOutageDuringATakeoverLosesNoProof` fails without the change.

An independent review, made by a model, found two faults in that fix. It waited only at a removal, but a committee that first grows and then loses a founder passes the check with a threshold of the larger committee, which need not
include a threshold of the first. Every change of keypers or threshold now waits. And the call was charged as one round, so a keyper could make a gateway read 131,000 cursors a second, 0.3 cores (computed); it is now charged as 256.
A new keyper's cursor starts at the first round and moves about 1,000 rounds a second, so a second large change soon after the first can wait 8.5 hours for each year of history (computed, not fixed).

Writing the test showed a limit that is not fixed: the SDK calls only the newest roster's nodes. If a change replaces every keyper, the new ones are not started and all gateways are down, `round get` finds no node, although the old keypers release.

## When no founder is left

An empty node trusts only the genesis keys, on both sides of the peer handshake. Once every founder has rotated its key, no new or wiped node
could ever join. The existing tests always kept one founder.

| Option | Verdict |
|---|---|
| Fetch roster changes from the genesis URLs | Needs no configuration, but makes a node's start depend on old DNS names and the web PKI |
| Add the changes to the network file | Changes a format that both SDKs parse and that operators compare |
| `roster_file`, verified against the genesis | Chosen. It works offline and from an untrusted source |

Clients need one genesis URL that any current node answers. That worked already, except in `status`, which gave up when no genesis identity
answered. A client has no roster file: if every URL is gone, it cannot connect. The exchange's key cannot be rotated either.

## Measured

64/43 at 5,000 bids/s on one 32-core Zen 5 machine that other work shared; one run each, with no violation.

| Run | Load average | Release, max | Open, max | Acknowledged and opened | Too late |
|---|---|---|---|---|---|
| `scenarios/rolling-restart.toml` | 40 to 105 | 122 ms | 265 ms | 279,908 | 2 |
| 21 keypers replaced; 43 CLI approvals in 3.9 s; epochs of 10 s | 23 to 54 | 202 ms | 371 ms | 249,526 | 51 |

In the rolling restart a keyper used 12 ms of CPU per round and at most 37 MiB, a registry node 0.4 cores and 68 MiB, and a gateway
1.2 cores and 677 MiB. The runbook's sizing comes from these.

The 21 old keypers were retired and stopped within 2 s of the takeover.

## Packaging

- The three units share one drop-in. Their exposure score is 1.5. No systemd instance was available, so they were never started. Instead the three
  roles ran under strace, and all 54 system calls that they used are within the filter.
- `--bootstrap` is not in the units: after the loss of every disk it would found an empty group instead of waiting for an operator.
- `increase()` misses damage that a node finds before its first scrape, so those alerts compare a counter with its value an hour ago.
- Two clones with different paths, umasks and build caches gave identical archives. The arm64 binary ran under qemu as a keyper, a gateway and the
  client in an amd64 network, on data directories that amd64 had written and on an empty one.
