# A recovery succeeded although a settled round was lost

Found by a model that checked its record of clients' requests on real processes.

One block of a settled round was damaged at the only survivor, and no scrub had read it. `admin recover` needed no flag and marked nothing. The round then failed to open with a retryable error,
and no status named the cause. The recovery scrubbed only the unsettled rounds, and the survivor never learnt of the damage from the failed requests of its peers.

A recovery now scrubs the whole history for up to 2 s. A large one takes days, and the market must not wait for that, so damage can still appear afterwards. A peer's failed request then
makes the holder check that segment, and `status` warns of each round that no gateway has, with the command that marks it. Such a round is never served as whole.

Tests: `TestRecoveryFindsLatentDamageInASettledRound`, `TestOnlyHolderLearnsOfItsDamageFromAPeersRequest` and `TestGatewaysThatCannotLookUpIDsAreNotReady`.
