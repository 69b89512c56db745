# Limits that count rounds

Most limits were chosen for a period of 1 s, and last a tenth as long at 100 ms. Each was sorted by what it bounds.
Those that stand for a time go through `roundlimit.Scale`, which multiplies them by at most ten.

| Limit | At 100 ms before | Now |
|---|---|---|
| The registry's answers about anchors, and the gateways' collectors and decisions | | Already durations: 70 minutes and 1 minute |
| Anchor coverage: 60 rounds, and an alert at 3 of 10 | One election raised the alert | Scaled |
| The needed margin, over 60 closes | 6 s | Scaled |
| The rounds whose Merkle leaves are hashed before their close, 2 | 200 ms, too short for a closing round | Scaled |

These stay counts.

| Limit | Why |
|---|---|
| `maxWindowRounds`, 16 | It is replicated, and the previous version must reach the same verdicts. A command that takes longer than its 1.6 s is only checked again |
| `timelyOpeningRounds`, 4 | Replicated too. A later opening costs one key of 25 bytes, and the retention clock already allows 1 s |
| `maxWatchedRoundCount`, 64 | Each watch takes two of a proxy's 768 connections. A large round's bids are fetched from 6.4 s ahead, not 30 |
| The release machine's `backlogWindow`, 4,096 | A window of work, which moves through a longer backlog |
| The archive's `maxInboxRounds`, 4,096 | Memory per keyper, who may lie. The puller fetches the rest |
| The gateway's file of 4,096 unstored decisions | It is rewritten whole. The registry has the others for 70 minutes |
| A keyper's 4,096 key shares ahead | Ten times as many would take about 9 MB, and eight minutes of extra CPU after each start. They would save an outage of ten minutes 1,900 signatures, under a second |

The figures of the last row are estimates.
