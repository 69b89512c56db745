# A cursor passed the rounds that were written to a terminal

Found by reading the fix for [pipes](cursor-into-a-pipe.md). A pseudo-terminal counted as a file, so the cursor passed a round once the kernel had its bytes.
`ssh -t` and `docker run -t` pass that output on, and a crash would lose the rounds in between.

`round stream` with `--cursor` or `--consumer` now refuses a terminal unless it has `--acknowledge`. `--reader-is-final` does not lift that, because the stream cannot see what a terminal's reader has read.

Cost: to watch such a stream, write it to a file and follow that. A stream without a cursor still prints to a terminal.

Test: the terminal's case of `markettest.TestCursorNeitherSkipsNorDuplicatesRounds`, which failed before.
