# The auction example kept a wrong `-from`

A model that tested the clients suspected it from the code, and a test confirmed it. `examples/auction` saved `-from` in its cursor before it opened that round,
and the cursor then overrode a corrected flag.

The cursor is now marked as initial until a round has been processed, and `-from` replaces such a cursor. Not saving it would let a restart without the flag skip rounds.

Test: `TestCorrectedFirstRoundReplacesAnUnusedCursor`.
