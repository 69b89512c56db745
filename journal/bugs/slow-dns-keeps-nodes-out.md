# A slow or partly dead DNS kept restarted nodes out

**Found by** a model that ran a network with DNS names and a stub nameserver.

**How it showed.** With the first nameserver down, or one that answered after 2 s, no restarted node reached any peer. Two such keypers of four stopped all releases.

**Cause.** One timeout of 1.5 s covered the lookup and the connection, and its end cancelled the lookup. The resolver waits 5 s for a nameserver, so no retry got further than the first.
`net.Dialer` also gives each address of a family at least 2 s, so the mesh never tried the second one after a dead first.

| Option | Verdict |
|---|---|
| A longer timeout | After a partition, each dial would then sit in TCP's back-off. Every lane would pay 5 s for its lookup, and the Raft lane is declared dead after 5 s. Not built |
| A separate timeout for the lookup | The same 5 s for each lane. Not built |
| A cache that honours TTLs | Go's resolver does not return them. It would also delay a changed address, and fail once DNS is down for longer than the TTL. Not built |
| Separate A and AAAA lookups, as in RFC 8305 | The first design. Dropped on paper: a host without an AAAA record would continue through the search domains, and could get another host's address |
| **Lookups that outlive a dial, kept addresses, hedged queries and a race of the addresses** | `internal/wire/dialer`. No caller's timeout changes |

Go's resolver cannot be told which nameserver to ask, but it moves on at once if its `Dial` fails. A hedge therefore refuses to dial the first one or two, and `resolv.conf` needs no parser.
Only the unhedged query can fail a lookup, because a public fallback nameserver denies private names.

One run each, with ten nodes on loopback and a stub nameserver:

| Fault | Three restarted nodes are ready: before | After | `bid submit`: before | After |
|---|---|---|---|---|
| None | | | 0.06 s | 0.05 s |
| First nameserver dead | Not in 45 s | 0.6 s | 5.1 s | 0.46 s |
| Two nameservers dead | | | Fails after 10 s | 0.58 s |
| Answers after 2 s | Not in 45 s | 2.2 s | 2.2 s | 2.2 s |
| Two dead addresses before the live one | Not in 12 s | 0.8 s | 4.2 s | 0.7 s |
| Dead IPv6 | 0.5 s | 2.0 s | 0.5 s | 0.45 s |

**Mistakes.** The first version started the second address at once, because the finished lookup's channel woke the race. The test of a silent address found it.
It also moved an address to the back that the deadline had cut short. With twelve addresses, a distant one was then always started too late.

**Limits.** A process that starts while no nameserver answers has no kept addresses; its status names the peers that do not resolve.
An address that answers with the wrong certificate stays first, because the dialer sees only that bytes arrive.

**Tests.** `dialer.TestRepeatedDialsConnect` and the others of that package, on virtual time, and `transport.TestUnresolvedPeerAddressIsReportedUntilItResolves`.
