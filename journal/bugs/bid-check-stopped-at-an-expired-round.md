# `bid check` stopped at the first expired round

A model that tested the clients suspected it from the code, and a test confirmed it. In a file of receipts that grows for longer than the retention,
the first expired bid ended the command, so no later bid was checked. A round that a recovery had marked took the same path.

The command now goes on, names those rounds, and exits with 1 at the end. Any other error still ends it.

Test: `TestBidCheckContinuesPastAnExpiredRound`. It has no marked round.
