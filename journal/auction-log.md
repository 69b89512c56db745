# The auction log's sequencer

The [design](auctions-design.md) left open how the registry's leader, the keypers and the gateways move a record. Nodes sign one record per index, so the one thing that must never happen
is that the registry signs two: the votes could split, and the log would stop for good.

## Who decides on a record

| Option | Result |
|---|---|
| The plan: commit the record in Raft, store it at 43 keypers with the fence (generation, term), then commit each node's signature and the votes | Three new Raft commands, a snapshot format, and four sources for the next record. A restore of every registry disk keeps the generation and lowers the term, so that fence does not order the leaders |
| **Paxos in the register, with ballots that are read from it** | No Raft command and no change to the registry's recovery. Raft only chooses the leader. A new leader costs three writes at the keypers, and only in a network that has auctions |

The register was needed in both, and it is already an acceptor: a write returns any higher fence, and a read syncs its fence first.

- The first version merged proposals by index, and a new leader that found none wrote nothing. A proposal at a few keypers could then be finished by the leader after next,
  although the one between had refused its command as too late. Now a new leader writes an empty proposal with its ballot.
- That empty proposal has no probe, so with the order by index one false entry would have hidden all later proposals. They now merge by ballot first.
- The plan called the registry honest if a majority is. That is wrong with or without Raft: a lying leader has each of two records signed by itself and two others.
  The design page now says so. The bound of 21 keypers does not depend on it.

## How a gateway knows that it is current

The plan put the last final index into the probe's answers. That changes the format of every bid's probe, and needs a case for released nodes. A call of its own, which concurrent callers share
and which runs beside the probe, takes no longer and costs rounds nothing. It also has room for the rule that a restarted registry node reads the keypers before it answers.
Without that rule, `TestRestoredRegistryDoesNotHideAnAcknowledgedCancellation` fails.

## Smaller choices

| Choice | Reason |
|---|---|
| Final records are announced and fetched, not pushed | One mechanism also repairs a missed record. It costs one more round trip. Keypers and gateways announce 200 ms later, so that nodes fetch from the registry and do not open a bulk connection to every keyper |
| A record is visible before its fsync | It proves itself. A full disk at a gateway then delays no reader, and a fetched batch takes one fsync |
| A replay does not verify the votes again | The files have checksums. A record with 43 votes and one command then takes 0.08 ms instead of 2.9 ms (`BenchmarkReplay`, one busy core) |
| A keyper reads its peers at its first vote, not at its start | A network without auctions would otherwise make 64 × 64 calls at each start |
| A wiped keyper counts itself among those 43 | The plan excluded it. But an old disk, which has lost the same vote, was counted, and 43 keypers could not have made the first record. The keyper is one of the 21 faulty ones until it has read the others |
| Only the leader checks revocations | The check reads a file, and the gateway has already made it |

## Waiting commands filled a connection

10,000 creations from 400 callers took 80 s in 318 records, so 32 per record instead of 128. A connection has at most 32 calls, and each command holds one until it is final.
While the keypers were down, the gateway's other bulk calls to the registry's leader were therefore refused as overloaded. A gateway now sends 24 commands at a time.
Several commands per call would raise the rate to 512 a second; nothing has needed that.

## The checks in the node simulation

Each promise's checks were run against a deliberate bug, on seeds that have auctions.

| Bug | Check | Seeds that find it |
|---|---|---|
| Keypers send their shares three rounds early | `early_auction_key` | 4 of 6 |
| `GetAuction` does not wait until the gateway is current | `lost_auction_change` | 5 of 6 |
| The leader makes no locks | `missing_auction_opening` | 2 of 2 |
| An export lacks its last closing round | `invalid_auction_evidence` | 6 of 6 |

Two failures in the first 150 seeds were the checks' own. The workload recorded a bid's unknown outcome as a refusal. And the deadline for a key was measured at its proof,
which a named market gets from the default market's gateways, without their outages. The opening and the proof now each have a deadline.

## Measurements

4 keypers and 3 registry nodes in one process, on disks in memory: the first long-term key arrives 0.13 s after its request. A command takes 6 ms on an idle log, and 250 ms directly after another record.
