# A restarted keyper seemed to stay unready after damage to its disk

**Reported** from one run that made random disk blocks unreadable: a keyper stayed unhealthy after damage to a schedule entry or a board. Its log was lost.

| Networks of ten nodes with 50 ms rounds, on four cores | Unreadable blocks | A restarted keyper was not ready within 25 s |
|---|---|---|
| One or two | Up to four per restart | In none of 38 restarts |
| Four | Up to four per restart | In all four networks |
| Four | None | In three of four networks |

Each such keyper reported 98 to 587 rounds that it had not released. So this symptom needs no damage, only a busy host.
The likely cause is that a keyper verifies fetched releases at a low priority. We did not confirm that, nor that the first report had this symptom, and changed nothing.
