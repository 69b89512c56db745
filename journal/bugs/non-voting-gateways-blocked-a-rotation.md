# Stopped non-voting gateways blocked a rotation of the root key, and openings

**How it showed.** A second reader of [the fix for a revived root key](restored-registry-revived-a-root-key.md) started three voting and three non-voting gateways, and killed the latter.
`credential rotate-root` reported an unknown outcome: "3 gateways have stored roster version 1, expected at least 4".
After a restart of the registry without its keypers, no credential worked and no round opened, although every voter was up.

**Cause.** The copy of the roster and the fetch of the peers' rosters both counted a majority of all of a market's gateways. Non-voting ones only add opening capacity, and may be switched off.

**Fix.** Both count the voters. Their two majorities still intersect, and a non-voting gateway asks the voters like any other.
A roster change adds and removes at most one voter, but any number of other gateways.

**Test.** `recoverytest.TestStoppedNonVotingGatewaysBlockNeitherARotationNorAnOpening` failed before.
