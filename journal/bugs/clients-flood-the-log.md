# Each TCP health check logged a warning

**Found by** a model that put a load balancer's checks in front of the nodes.

**Cause.** `net/http` reports every failed TLS handshake, also of a client that sent nothing, and its `ErrorLog` had no limit. Three other lines that clients can cause each had a limiter of their own.
A repeated roster approval, which anyone can copy from the public API, had none.

| Option | Verdict |
|---|---|
| One more limiter | The next such line would be forgotten too |
| One budget for the whole log | A flood would hide every other line |
| A budget for each message text | `net/http` and Raft put values into the text, so the number of budgets has no bound |
| **A budget for each call site, in the handler** | `slog` already records the program counter. It replaces the three limiters |

**Fix.** Each statement writes 100 lines at once and then one a second, with `suppressed_count`. Debug lines and the records of authenticated acts are exempt; an approval that changes nothing is not.
A handshake that the client abandons is a debug line, and other errors of `net/http` are cut to 512 characters.

**Cost.** Evictions from a full listener now log once a second, not once in 10 s.

**Tests.** `node.TestTCPHealthCheckLogsNoWarning` failed before the fix. `loglimit.TestEachStatementHasItsOwnLimit` tests the handler.
