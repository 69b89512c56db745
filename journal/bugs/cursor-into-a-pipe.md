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
