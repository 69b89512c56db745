# What happens when an auction's key is lost

One auction could stop all later ones and the hourly keys for good: by a [lost release](lost-auction-release-stopped-all-auctions.md), a [lost handover](lost-handover-stopped-auctions-and-hourly-keys.md),
or [64 live keys](handover-stopped-at-64-keys.md). The aim was that only the affected auctions are lost, that they say so, and that no single party and no timeout can void an auction that could still open.
The rules are [E1 to E4 and H5](../../docs/design/auctions.md#lost-keys). The argument is model-written. The rejected options were judged by reading, and none was built.

## Which locks may be skipped

| Option | Why not |
|---|---|
| Release locks in any order | It needs no evidence. But a lost lock would be requested for good, and its sharing and its retired committee would stay needed |
| Keep the releases at the registry too | One more copy, which can be lost too |
| Skip what the registry has pruned | One registry node could void an auction |
| A field in the hourly erasure | It changes a signed digest, and a lock can be made after its opening round |
| One watermark of released locks | It would also skip a lock whose sharing is live, and which can be released again |
| **An erasure per sharing, in the auction log** | Chosen. The log is already stored and verified everywhere, and every node that knows the lock learns its erasure |

The approvals are inside the operation. If keypers checked their own releases when they vote, a record that the registry had signed could lack votes for good.

Locks of two sharings alternate, so the erased locks are a set. The release machine keeps its one watermark, and the driver raises it through an erased lock only once every earlier one is held or erased.

"Lost" is never a fact, since a backup may exist. So it is each gateway's current view: the lock is erased, the gateway hears from a threshold of keypers, and no peer has advertised it in two samples 1.5 s apart.

## Hourly keys

The hourly erasure also retired the old committee, which is why it waited for the handover without a limit. A plain deadline would let a registry leader, or 22 old keypers, void auctions by stalling.
So the two are separate now. The erasure waits for 48 hours or 56 epochs, and the mesh keeps the committee for as long as the auctions need it. The wait remains because a node of wire level 5 keeps nobody.

A node adds a committee to its peers only if the log names it. An unreleased lock merely delays its removal: otherwise a wiped node would admit every retired committee until it had fetched the old releases.
The exception is [the last replaced committee with a lock](restart-dropped-the-committee-of-a-lock.md).

## A lost committee

| Option | Why not |
|---|---|
| Give up after 48 hours | A long outage would void auctions |
| A second log | Every number, set key and stored lock would need a log's ID |
| A field in the roster | It has the approvals and their storage already. But released clients could not verify that roster, and would lose rounds too |
| Replace the record that waits for the lost committee | It may be final at some node, and one record per index is what lemma 1 rests on |
| A new status for the affected auctions | Archives, retention and older clients know only locks and cancellations |
| **Finish that record with substitute votes, then record a takeover** | Chosen. The affected auctions are locked as usual under an erased sharing, so they end as a lost release does |

**Safety.** Let V be the latest committee. A takeover needs a threshold of V's operators, and V must still be the latest, because retired keys may be stolen.

- If V has a key in the log, it has voted on every record since, so there is one final record per index, and its auctions keep promise 9.2.
- Otherwise a lying registry could hide a cancellation that the old committee has finished, and have V finish a lock in its place. V has no share of that key. An old keyper that applies V's record erases
  its sharing in the same step, and sends no share. So a cancelled auction stays closed.
  The first version still let that keyper deal its sharing, so a lying registry could have left out the takeover's record and had the key reshared to V. A second reader found that, and
  `TestLongTermShareIsNotDealtAfterSubstituteVotes` failed with it.
- That step depends on the certificate and not on the record, so two nodes can differ in it until the takeover's record. No validation reads it.

The consent is a line in the keyper's configuration, since 43 operators may need days and it must survive restarts.

## Limits

- A takeover by the latest committee also gives up keys that an intermediate committee could still have passed on. Take over before the next change of the keypers.
- A lock that names the old sharing of a key which was reshared within its last ten seconds is lost, although the new committee has the key.
- A node that is down since before the leader's start delays the first erasure, and the registry then prunes as before. If a release is lost without an erasure, a takeover repairs that only for a replaced committee.
- An old committee that is lost can still delay the hourly erasure by 48 hours, for the attestations of its rounds.
