# A check of recorded facts

A model that wrote none of these changes tested them against their docs: the [three anchor states](../docs/design/anchors.md), [verified repair](verified-repair.md),
the retirement of gateways, generations in grants, the verifiers' defaults, and the refusal of old peers. It read the code, and then ran unchanged programs as separate processes:
3 or 5 registry nodes, 4 or 7 keypers and 3 gateways per market, on three shared cores. The previous version is c8ecc101.

## Promises and results

| Promise | Test | Result |
|---|---|---|
| No round is both anchored and unanchored, and no correct node signs both | Random faults; a restore after lost packets | Finding 1 |
| A decision stays, and gateways and interfaces agree on it | Random faults | Finding 3 |
| Undecided rounds are decided after healing, at a bounded cost | A long outage | Held |
| An acknowledged bid opens, or its round is marked | Random faults; damaged files | Held |
| A salvage takes records only from the current history | Reading, then a test within one process | Finding 2 |
| A recovery ends every credential; a grant for a later generation is refused | 9 recoveries, with both versions' issuers | Held |
| A removed gateway retires only after a commit | A non-voting one was removed while all voters were down. All nodes then restarted, with the voters and one registry node wiped | Held. The market was recovered from it with all 5 bids, and it then retired |
| Each version's verifiers read what the other writes by default | 88 files from the CLI, the TypeScript SDK and HTTP, in all three states and a named market; 208 runs of the CLI | Held. Refused as documented: old proofs of absence, and files without their roster |
| Older nodes are no peers, but their data opens | Networks of wire levels 1, 2 and 3 | Held. `status` named the old peers, and all bids opened after a full stop |

## Random faults

Each run had 2 to 3 minutes of faults, rounds of 500 ms and 30 bids a second. It recorded `GetProofs` and `GetInclusion` at every gateway, `GetCountersignature` at every registry node,
`round stream`, which uses the Go SDK, and the TypeScript SDK's `checkInclusion`. Any nodes were killed or paused. A minority was wiped, restored, replaced, or lost or truncated files.

| Further faults | Runs | Rounds | Statuses recorded | Result |
|---|---|---|---|---|
| None, or full registry disks | 5 | 1,879 | 86,455 | No violation. After the fix of finding 1, each of 3 restarts of the whole registry left one round undecided |
| Nodes of both versions | 3 | 1,051 | 59,415 | Finding 3 |
| Restores of the whole registry and of all gateways | 3 | 1,164 | 50,840 | No contradiction, and no unmarked round lacked a bid. Lost decisions became undecided. `SubmitAnchor` restored 4 anchors, and refused only those of marked rounds |

## Findings

**1. A restored registry denied an anchored round.** Fixed. Reading found it; no random run did. A restarted node could deny a round if a gateway had kept running and had no anchor of it.
That is an inference from silence. With the registry's packets to the gateways dropped for one round, a client fetched five countersignatures. After a restore of the whole registry,
every gateway said `unanchored`, and three nodes had signed both statements. A gateway now states only when the round closed. The same script then ends with `undecided` and no denial.

**2. A salvage served a superseded bid root from a peer of the previous version.** Fixed. Such a peer serves its whole archive file after it has rejoined a recovered group.
`backfill.TestSalvageCopiesNoSupersededRecordOfAnOutdatedPeer` failed with the wrong root. It imitates that peer's reads, and does not run its binary.

| Option | Verdict |
|---|---|
| Restore the former check of the peer's inventory | It passes a peer whose rounds have expired |
| Fail every salvage while such a peer has not verified the segment | It cannot verify it before that salvage, so the group would stall |
| Ignore its unverified records | It may be the survivor, with the only copy of a proof |
| Ignore them, but wait for an operator if one lies in a remaining gap | Chosen |

The first attempt used `Inventory.FindMissing` and changed nothing, because a salvage's view has no extents. An old gateway still salvages by its own rules, and upgraded ones copy its result.

**3. During an upgrade, an unanchored round can become undecided for good.** Fixed in part. The log takes denials only once all gateways are upgraded. Until then only their signers had them on disk,
and 37 rounds of one run went back to undecided. Upgraded gateways now save them in a file. The same seed then wiped or restored the only upgraded gateway and the signers, one minority at a time,
and 62 rounds went back. No answer is false, and saved denials still verify. More copies would need a format that the previous version cannot read, or a replication of denials in the registry. Neither was tried.

## Other observations

- **A named market serves a changed proof without a mark.** That is no wrong answer. After the default market had lost all disks, both markets served the same new signers for the same keys,
  and the files from before and after verified together. The mark says that bids may be missing, and the named market had all of its own.
- **Cost of an outage.** One registry node was down and one paused for 2,381 rounds of 100 ms. A gateway went from 24% to 29% of a core, and from 129 to 165 MiB. It grew as much in a run whose rounds were mostly anchored.
  All traffic grew from 1.6 to about 2 MB/s. Within 30 s of healing, 236 of 239 sampled rounds were denied without a client's call.
  The client waits for the paused node: rounds opened after 1.04 s instead of 0.04 s, and a backlog at 14 rounds a second.
- **Damaged files.** 19 times, the same archive range and bid file were zeroed, cut or deleted at all gateways, often with the ID index, the inventory or the divergence file, and up to two gateways were wiped.
  No unmarked answer had another root or lacked a bid.
- **A damaged divergence file is expensive.** With damage in the archive too, a sole survivor discarded and marked every round of that segment. The refusal before that does not say how many rounds are at stake.

## Wrong guesses

- After `--discard-lost-rounds`, two gateways kept three rounds unavailable for 45 s while the third served them. They adopt its result at a later salvage, which runs every 30 s. A second run took 20 s.
- Two concurrent runs got almost no anchor for three minutes after a restart of the registry. The machine's load average reached 988, and a CLI call took over a second.
  The same seeds anchored rounds again at a third of that load, so starvation is the likely cause.
- The first run of the outage had 2,160 anchored rounds, so its paused node must have resumed. The harness's shell had exited at that moment.

## Not covered

Lying nodes, wrong clocks, power loss, read errors, full gateway disks, 64 keypers, browsers and the live page. The registry's pruning after 70 minutes and the expiry of bids.
Salvages, recoveries and replacements among real gateways of both versions. Old verifiers on marked rounds. Random faults in a named market.
