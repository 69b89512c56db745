# Logs, signals and key modes

## A blocked log

`slog` wrote straight to standard error under its own mutex. With a full pipe the first line blocked, and every goroutine that
logged next blocked behind it. The test fills a pipe before the node starts; the old code never served a round.

| Option | Why not, or why |
|---|---|
| `O_NONBLOCK` on descriptor 2 | The flag belongs to the open file, so it also changes the shell's or the supervisor's descriptor. It does nothing for a file on a stalled disk |
| A write deadline | Go supports it only on descriptors that are already non-blocking |
| A bounded queue and one writer | Chosen. It costs the queued lines at a SIGKILL or a panic, normally none |

Two more paths stopped a node. Go ends the process on `EPIPE` from descriptor 2 unless SIGPIPE is subscribed. And the command's
final error was printed directly, so a node that could not start never exited and was never restarted.

`signal.Ignore(SIGHUP)` alone is not enough: the certificate task's `signal.Notify` undoes it, and its `signal.Stop` at shutdown
would restore the default action. A subscription that is never read stays for the life of the process.

## Key modes

Kubernetes mounts a secret as root with the pod's group. The rule is PostgreSQL's: the group may read a key only if root owns it.

## A trader list with a header

The released parser skipped a header and took the second column as the rate. With extra columns allowed, `identity,account` would
have turned an account number into a rate in silence, and ignoring every unknown column would have dropped a rate named `max`. Both
are now refused with the fix, but only when they are ambiguous.
