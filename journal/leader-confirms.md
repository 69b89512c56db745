# The leader confirms for the group

## Problem

At peak, each of five gateways called 64 keypers 25 times a second, and the registry 60 times. A receipt waited 19 of its 35 ms for that pacing.
Each registry node replaced a file for every call, which took 35% of its CPU. An empty round caused 2.7 calls of the keypers per gateway ([the profile](round-fixed-cost.md)).

## The registry's file

| Option | Verdict |
|---|---|
| The append log of the keypers' registers | One fsync, but it also writes the file's size, and an earlier version could not read the directory |
| Two slots in one file | The table grows with the markets, so a slot has no fixed offset |
| **Two slot files beside the old file** | One `fdatasync` without metadata. A slot that is too small is replaced. A clean stop leaves only the old file |

A torn slot cannot be told from a damaged one, whose write may have been acknowledged. So the node keeps the other slot's value, but catches up like a wiped node.

## Notices

The prototype delayed the leader's answer to a forwarded proposal until it was confirmed. That holds the admission window during the confirmation, and needs a second answer to release it.
Instead, the answer leaves at the commit as before, and the leader sends a separate notice of the confirmed entry. The latency is the same, and replication and admission are unchanged.

### Why no promise is weaker

A gateway used to store entry `e` of generation `g` and term `t` at both witnesses, and to require four things. The leader now does each of them before its notice.

1. **Both witnesses hold `e` or a later entry, and have answered with no higher generation and no fence above `t`.** So every claim or fence comes later, and finds the entry.
   This is a fact about the entry. It does not depend on who has stored it, and it never expires.
2. **The entry stands for the bid.** The waiting gateway requires the same generation and term before its admission, after it and in the notice, and an index that is not below its own.
   One term has one log, so the notice's entry has the bid's entry before it. In any other case the gateway confirms by itself.
3. **The registry was not restored between the two answers.** The leader compares the keypers' fetch tokens, and calls the registry again after a change.
4. **Each holder of the position holds the reservation of the bid's round.** The notice lists the rounds that the leader had confirmed before its write, which names them as a dependency.
   A bid for any other round is confirmed by its own gateway. The reservation before the proposal is unchanged.
   The leader also reserves each open round that has bids. Otherwise distant rounds and auctions would cost both its confirmations and those of the followers.

A confirmation also showed that the group was current at some time during the call. A notice shows that only for an entry that the call has appended, because its confirmation then began after the call did.
So duplicates, lookups and all final refusals keep their own. For `TOO_LATE` that also stores the term starts that the refusing gateway has seen.

A bid set needed only that the keypers had written a position behind the close, or had had 1 s. A second kind of notice states that, before the registry's disks have answered.
Each gateway still announces closes to the registry by itself.

A notice is accepted from any current gateway of the market. Raft trusts those already, and each of them can sign a receipt.

### When no notice comes

A gateway waits only if it has a notice of the current term, which each close brings. So a leader of the previous version costs no timeout, and no wire level is checked.
After 300 ms without a notice, or a disconnection, it stops waiting until the next one. A leader that reaches no witness therefore delays receipts once.

A follower knows only an upper bound of its bids' index, which may be a later attestation. The leader therefore confirms every entry for 300 ms after an append.

## Each change's gain

The load of `peak` for 14 s, with 64 keypers on one machine with 32 virtual AVX2 cores. Three alternating runs each, without the first 4 s. CPU is per node and round. All times are in ms.

| | Receipt p50 | Its p99 | Keyper CPU | Registry CPU | Gateway CPU |
|---|---|---|---|---|---|
| Before (65429007) | 39.6, 39.3, 39.2 | 134, 131, 116 | 83, 83, 78 | 361, 425, 420 | 1,214, 1,114, 1,108 |
| Slots at the registry, and a keyper keeps its log open | 41.5, 38.2, 39.0 | 164, 157, 102 | 79, 71, 77 | 315, 284, 306 | 1,211, 1,072, 1,157 |
| And notices, every 8 ms | 18.5, 18.7, 18.0 | 93, 104, 101 | 76, 78, 74 | 236, 243, 229 | 1,096, 1,107, 1,100 |
| The same every 4 ms | 15.7, 14.9, 14.4 | 104, 86, 78 | 100, 98, 96 | 291, 283, 278 | 1,286, 1,228, 1,200 |

With a `round stream` and no bids, 40 rounds caused 40 calls of the keypers in the whole group. A reader of proofs adds a call by its gateway for each change of the attestations.

The first change has one part for each role, so the two CPU columns separate them. By the last two rows, a confirmation costs a keyper 0.18 ms and a registry node 0.38 ms.

### One interval for appends and confirmations

A bid waited for the leader's [append interval](replication-pacing.md), and then again for the next confirmation. If appends are the rarer of the two, each commit is confirmed at once. Measured as above:

| Append interval, confirmation spacing | Receipt p50 | Its p99 | Keyper CPU | Registry CPU | Gateway CPU |
|---|---|---|---|---|---|
| 3, 8 | 19.9, 18.2, 17.9 | 111, 112, 86 | 84, 78, 75 | 253, 246, 233 | 1,261, 1,151, 1,082 |
| 6, 5 | 15.7, 16.6, 15.4 | 90, 96, 88 | 85, 86, 80 | 254, 261, 239 | 1,081, 1,117, 1,054 |
| **8, 6** | 16.8, 16.8, 16.5 | 86, 89, 78 | 72, 74, 74 | 228, 228, 226 | 1,042, 971, 1,023 |

A close also waits for the interval, so 6 ms was chosen at first. But the keypers then used more CPU than before any of these changes, and the goal of 15 ms was missed all the same.

That setting (ddc9bf63) also alternated with a8101f2, which confirmed nothing. The host withheld much CPU time in the first pair:

| | Receipt p50 | Its p99 | Keyper CPU | Registry CPU |
|---|---|---|---|---|
| a8101f2 | 13.6, 11.8, 12.8 | 113, 65, 70 | 34, 33, 37 | 173, 172, 197 |
| ddc9bf63 | 27.8, 20.8, 16.3 | 187, 122, 83 | 96, 103, 85 | 292, 318, 254 |
| ddc9bf63 with a period of 100 ms, 24 keypers and 5,000 bids/s | 28.1, 20.1, 16.3 | 188, 46, 36 | 18, 19, 17 | 39, 43, 35 |

So a registry node's CPU is not back at that of a8101f2. By arithmetic, 125 confirmations a second explain about 48 ms of the 227 that remain.

### Cheaper confirmations

One build switched between the options every 2 s, in one network with 64 keypers, 5,000 bids/s from one SDK client and a period of 1 s, on 32 virtual cores.
Each cell has three intervals, 16 s apart. CPU is in ms per node and round. The keypers' CPU rose during the run, so compare the same positions in a column.
A third of it was the key shares that a new process computes ahead for an epoch of an hour, so these figures exceed those above.

| | Keyper CPU | Registry CPU | Mean receipt, at the gateway | Kept |
|---|---|---|---|---|
| Unchanged | 89, 111, 110 | 276, 276, 259 | 19.6, 18.7, 19.1 | |
| A cancellation waits for the connection's next frame | 86, 112, 111 | 272, 267, 258 | 18.9, 20.7, 19.9 | No |
| **And only the fastest 47 keypers are called** | 76, 102, 104 | 273, 273, 281 | 18.4, 19.3, 21.0 | Yes |
| **And a keyper's handler writes the entry itself** | 72, 97, 99 | 267, 263, 262 | 21.7, 17.6, 23.1 | Yes |
| The fourth row, and probes go to three registry nodes | 75, 99, 96 | 243, 248, 266 | 21.1, 18.6, 21.8 | No |
| The fourth row, and appends every 6 ms instead of 8 | 87, 94, 105 | 295, 301, 283 | 23.6, 19.9, 19.4 | No |

The shortlist saves a keyper 7 to 10 ms, and the direct write 4 to 5. With one bid per request, the third row took 67, 91 and 92 against 97, 90 and 104.
No option moved the receipts beyond their spread, so the goal of 15 ms is still missed, and the saving was not spent on more frequent appends.

- **The rule is unchanged.** A write to the shortlist succeeds only with 43 holders. After 30 ms it is repeated with all keypers, and only that attempt can time a keyper out or settle for 22.
  A write has always returned at its 43rd answer, so no argument counted on the others. They now lag by up to 250 ms under load.
- **Four spare keypers,** because a write to exactly 43 would wait for the slowest. Between regions a lost packet stalls a connection for a round trip, so distant keypers get no shortlist.
- **The cost:** if five or more of the 47 pause, the confirmations in flight take 30 ms longer, once.
- **Probes to a majority** used a fixed three, to measure the most that they could gain: up to 9% of a registry node at peak, and 13 to 27% with one bid per request.
  A real version needs a ranking and a hedge on the path of every bid. It was not built.

A registry node's profile is flat: 19% in the scheduler, 17% in writes to sockets, 16% in writing and syncing its slot, and 8% in answering probes. Its goal needs fewer probes and confirmations.

### Faults

With the first row's settings, 21 keypers were paused for 4 s. The slowest receipt around that pause took 165, 166 and 160 ms, against 220, 201 and 118 before it.
We had expected their timeouts to hold receipts, but a confirmation ends at the 43rd answer. Only a 22nd silent keyper costs 2 s, once.
One run of `slow-disk-key-change` had 1.71 fsyncs per round at the busiest keyper, and a receipt p50 of 18 ms.

## The round trips between regions

A receipt takes three round trips in series at the leader (probe, append, confirmation), and one more at a follower. Notices change none of them.
With 80 ms between all nodes, four keypers and 1,000 bids/s, the median was 343, 339 and 342 ms before them, and 340, 344 and 344 with them.
In a later run the means were 255 ms at the leader and 338 at a follower, of which the probe took 79 and the proposal 168.
Each way to remove one was worked through on paper. None was built.

| Option | Saves, of 320 ms at a follower and 240 at the leader | Verdict |
|---|---|---|
| The probe runs beside the append | 80 | A late bid is then in the log, and a later leader can commit it. See below |
| A probe that is already in flight, or a lease from its answer | 80 | An answer says nothing about a bid that arrived after the probe had left, except by the gateway's clock. A frozen machine stops that clock, and would admit a bid after its key |
| The confirmation runs beside the append | 80 | The witnesses then hold entries that may never commit. After a power loss of all gateways and the loss of the leader, that looks like a restore, and marks rounds that promise 4 keeps complete |
| The witnesses answer the origin | 40, at followers | Each keyper would send five answers for one. Its 125 calls a second already are about 30% of its CPU at peak |
| The registry answers a follower's probe to the leader too, while the bids are forwarded | 40, at followers | Sound. It doubles the registry's answers, and the leader would hold and refuse proposals. It gains nothing for traders beside the leader |

Only the first is both sound and enough for 180 ms beside the leader. It needs tentative bids, in either of two forms:

- **Applied, and voided after a late close.** Segments, the ID index, quotas, sessions and every reader must then handle a bid that is taken back.
- **Staged in the log, and released by a second entry.** The state machine stays as it is, but the confirmation must overlap that second commit, or nothing is saved.
  A restore can then lose the release of an acknowledged bid and keep its staged entry. So each new leader must fence and read the registry before it applies anything, which adds a round trip to every election.

Both change the rules of recovery. They need more testing than there was time for, so the goals of 180 ms in four regions and 220 ms at distant followers are missed.
