# `bid stream` did not answer a blank line

Found by a model that tested the clients. A caller that read one answer per line hung after a blank one, or paired receipts with the wrong orders.

The reader skipped blank lines, for files that people save. They now get a `bad_line` answer. They do not count toward the exit status, so such a file still succeeds.

Tests: `cli.TestBidLinesAreReadAsPeopleSaveThem` and `testdata/evidence.txtar`. Both had asserted that the line is skipped.
