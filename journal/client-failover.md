# Failover in the Go SDK

## Problem

A killed node resets its connections, so a client notices at once. A paused or black-holed node keeps them open and says
nothing. Most calls here are long polls that are silent until the trigger anyway, so silence alone means nothing. The goal was
to lose at most about 250 ms on a LAN, without misbehaving on a WAN or an overloaded machine.

## Options

Only the chosen design was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| HTTP/2 pings at 100 ms that close the connection | A false alarm kills every call on the connection. On a slow link or a loaded machine nothing would ever finish. Pings stay at 5 s, only to discard dead connections |
| A status poll of every gateway every 100 ms | 1,000 subscribers and 5 gateways make 50,000 requests a second, and a gateway that is cut off from its peers still answers |
| Send everything to every gateway | Five times the signature checks and pairings, all the time |
| A short timeout per attempt | Like pings, it destroys slow work that would have finished |

## Chosen: hedge, and never cancel the slow attempt

A false alarm then costs duplicate work and no progress.

- One function, `callNodes`, serves every unary call: the next node at once after an error, a further node after 150 ms of silence.
  For a long poll the 150 ms start at the trigger time. A wrong local clock can postpone that by at most 2 s.
- Releases are cheap, so two nodes are always asked and one failure costs nothing.
- Submission adds twice the mean acknowledgement time to the delay, so that overload does not multiply itself.
- Opening measures lag from the first message of any other stripe. That needs no clock and also catches a gateway that is up but stuck.
- Only failed gateways are polled, to restore them. No user's request is spent on finding out that one is back.

## Measured

`go test ./client -run xxx -bench Paused -benchtime 3x`: 4 keypers and 5 gateways on one 32-core machine at a load average of about 30
from other work. A follower gateway gets SIGSTOP; the figure is the slowest of 15 calls.

| Call | Slowest |
|---|---|
| `GetRelease`, from the trigger time | 16 ms |
| `OpenRound` of an empty round, from the trigger time | 173 ms |
| `Submit` | 159 ms |

A paused leader adds the gateways' election and was not timed here.

## What hedging does to refusals

With two copies of a bid in flight, a refusal of one says nothing about the other. Gateway B can answer `RATE_LIMITED` while the paused
gateway A later wakes and commits the bid. Reporting "refused" would then be a wrong answer. So the client counts the copies that may
have reached a gateway (a failed dial does not count) and reports a refusal only if it is the sole copy or the verdict is the same at
every gateway for good, as `TOO_LATE` is. Otherwise the outcome is unknown. `EXPIRED` is always unknown.

## A stale answer that verifies

"Latest release" and "current trigger" from a node that is cut off are valid but old, and `+N` counted from them gives a closed round.
Asking three nodes every time would triple the cost. The client instead accepts the first answer if it agrees with the local clock, and
otherwise takes the highest of three. The clock can only save requests; it never chooses the round.

## Finding the wrong gateway

If the stripes of a round do not add up to the signed root, the client cannot tell which gateway dropped or changed a bid. It repeats
the round as a single stripe, where a mismatch names its sender, and moves on to the next gateway. Per-stripe Merkle proofs would avoid
the repeat, but would cost every round for a case that needs a faulty gateway.

## Batching without a timer

A linger timer adds its delay to every bid at low load. Instead there are 32 request slots: a bid leaves at once if one is free and
otherwise joins the next request. One client with 2,048 closed-loop submitters reached 25,200, 24,500 and 32,200 bids/s
(`-bench BenchmarkSubmit -benchtime 100000x`), with every receipt verified, on the same machine at a load average of 30 to 57. These
first figures are not a ceiling, and they do not show 50,000 bids/s. Requests have since been spaced 0.9 ms apart, which still sends
the first bid at once: see [gateway-latency.md](gateway-latency.md).

## One node's error code is not a refusal

The Go SDK told a proxy's HTTP status from a node's own error by `connect.IsWireError`. Connect also sets that flag for any JSON
body, so a proxy's `{"message": "denied"}` with 401, 403 or 404 ended a submission, a lookup or an enrolment without failover. So did
one gateway with a wrong clock, which refuses the exchange's token, and in both SDKs a body with a Connect code.

Inspecting the body more closely cannot work, since nothing authenticates it. Both SDKs now need the same code from a majority.
Counting per code matters too: before, the last of three refusals chose the error, so one node could turn "beyond the schedule"
into "before the schedule". A genuine refusal costs two more round trips with five gateways; no successful call costs more.
