# The cursor passed rounds that were still in a pipe

Found by a model that tested the command line. It piped `round stream --cursor` into a busy reader, killed both and restarted them.
The reader got rounds 4, 11 and 12: the stream had taken a write to the pipe for a saved round.

The stream now writes one round, waits until the pipe or socket is empty, and then saves that round, not the next, as the cursor. A reader
that has read a round has finished the one before. The last round of `--count` is passed once it has been read.

Two other designs were considered and not built. Refusing `--cursor` with a pipe would break working programs. Probing with the next line's first
byte would repeat one round at most, but leave a torn line at many more crashes.

It costs a repeat of up to two rounds after a restart, and the stream no longer writes ahead of its reader. The writer cannot see past
the first reader, so rounds that a filter such as `tee` has passed on are not covered. The code for systems other than Linux was not run.

Test: `TestCursorDoesNotPassRoundsThatTheReaderHasNotHandled`.

## Network sockets, filters and a second stream

A model found that the same skip remained with a TCP socket: its queue is empty once the peer's kernel has the bytes. `--cursor` now refuses any socket that is not a Unix one.

No observation of the output can cover `tee`, so `--acknowledge` lets the last reader say what it has finished. The cursor is the lower of that and the last exported round.

| Choice | Reason |
|---|---|
| Round numbers on the standard input | It works through a FIFO, a subprocess's pipes, `ssh` and a socket. A count of lines would go wrong with `--early` and after a dropped line |
| A number covers all earlier rounds | A filter may drop empty rounds |
| The stream writes ahead | Waiting for each acknowledgement would deadlock behind such a filter, or one that buffers |
| Not the default | Existing readers send nothing. So a plain pipe into `tee` can still skip rounds, as the guide says |

Two streams on one cursor also both printed every round. The cursor now has a lock, on a second file because each save replaces the first. A second stream waits 3 s and fails;
waiting for good would hide a duplicated service.

With 96 kills of four consumers in 60 s, a reader behind `tee` settled 220 consecutive rounds, one of them twice.

Tests: `markettest.TestCursorNeitherSkipsNorDuplicatesRounds`, which failed before, and `cli.FuzzAcknowledgements`.

## Pipes are refused by default

A model-run tester showed two skips that remained: behind `tee` or `jq` without `--acknowledge`, and into a named pipe whose reader was restarted between two rounds.
There the new reader's read counted as the old one's, and the reader settled rounds 5, 6, 7, 9, 10 and 11.

A cursor or consumer now refuses every pipe and socket unless the caller passes `--acknowledge`, or states with `--reader-is-final` what the stream cannot see.
A named pipe needs `--acknowledge` in any case. Polling it for `POLLERR` between rounds was the other option, but a new reader can open the pipe before the old one has died.
A named pipe is recognized by its device, which differs from that of a fresh anonymous pipe.

It costs an upgrade step for every pipeline, also for the correct ones. A pseudo-terminal still counts as a file.

Test: `markettest.TestCursorNeitherSkipsNorDuplicatesRounds`, whose two new cases failed before.
