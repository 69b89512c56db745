# `credential revoke` went to the wrong market

A model that tested access followed the guide for a leaked credential of a named market. The command reported success, and the credential kept reading bids.

**Cause.** Without `--market` the revocation went to the default market. Credentials are issued offline, so no gateway can tell that an ID is foreign.

**Fix.** A file is revoked in the market that its grant names, and a different `--market` is an error. An ID is revoked in every market in which the
key is valid, and the command fails unless all of them confirm. The result names the markets, and `credential issue` and `show` print the market's ID.
A file with a plain key is refused.

An ID with an explicit `--market`, or with a delegated key, still reaches only that market. The command then says so. Putting the market into the
ID would not help with the IDs that exchanges have already recorded.

**Cost.** The revocation of an ID fails while any market is down, although it is in force in the others. `--market` avoids that.

**Test.** `markettest.TestRevocationReachesTheMarketOfTheCredential` failed before the fix.
