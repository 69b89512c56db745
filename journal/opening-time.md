# Which time a keyper attests

## Problem

A keyper dated a release as the time of its highest trigger plus the monotonic time since that trigger arrived. That is a lower
bound: a trigger can be arbitrarily old on arrival. After a registry outage, valid proofs gave an `opened_at` up to 26 s before
anybody held the key. The simulation asserted the wrong direction (attested time at most the true time), and the checker looked
only at outages of keypers, with a whole period of slack.

My first test killed two of three registry nodes for 5 s. It passed 3 of 3 times on the faulty code, because the fault needs the
survivor's stale tick to win a race. The test that I kept has no race: keypers restart while the registry is down, and get an
old trigger relayed by a gateway. It failed 3 of 3 times, 2.0 s early.

## Options

These were compared by reasoning and in the simulation, not by timing.

| Option | Result |
|---|---|
| The keyper's wall clock, or the later of it and the old rule | Any number of keypers may have slow clocks. The `clock-skew` scenario sets half of them back by an hour. |
| A probe answer plus one period. Old registry nodes answer probes, so this would work during any upgrade | Answers follow the clamped clock. A correct node that sees only a bare majority with one slow clock is held back by that clock's whole error. Also up to a period late. |
| The highest of a majority's raw clocks | Sound, but one fast, near node makes every proof late. |
| The (f+1)th lowest of all answers so far, waiting while no correct clock is known to be near it (chosen) | Sound with f wrong clocks. Healthy, it ends with the first majority. |
| The same, minus the monotonic time between the release and the query | Tighter after an outage, but early if a keyper's monotonic clock is slewed, as time daemons do by several percent. Not taken. |

With a bare majority up and one of those fast, nothing tells the fast clock from two slow ones. The proof is then late, never early.

## While the registry does not answer

Old registry nodes cannot report their raw clocks to a keyper, so they do not count. The first draft kept releases in memory until
they had a time. A keyper that was upgraded before the registry would then have stopped after 65,536 rounds, and blocked erasures
meanwhile. Now, after one query has timed out, releases are saved without an attestation. They are attested on the way out, with the
time of the latest query that began after they were held. The round log's format is unchanged, and no slot is ever rewritten.

The cost is an upgrade order: a keyper that is upgraded before a registry majority attests late, though soundly.

## Cost

One query per round: a call to each registry node. A backlog shares queries, at most ten a second per keyper at a period of 1 s.

## Checks

The simulation compares every attested time with the true moment of the release: never earlier, and within two round trips once healed.
Both planted bugs are found (the lowest clock is attested; a fast clock is not outvoted). The checker now has no slack, covers registry
outages, and reports an `opened_at` more than 1 s after a client saw the release.

## A release behind a gap

`opened_at` was up to 4.1 s early when a second outage interrupted a backlog. A backlog's rounds finish out of order. Keypers dated each one as soon as they held it,
but serve none behind an unfinished round. They now date only what they serve. The simulation had compared the attested time with the time of holding, which is the same mistake.
It now also fails if a keyper dates a round that it does not serve, which several of its default seeds showed at once.
