# The first named market was accepted while old keypers served

Found by a model that tested roster changes and upgrades on real processes.

## How it showed

The keypers were upgraded by replacement. Before the takeover, `market create` succeeded. The serving keypers could not verify that roster, and no later round got a proof.

## Cause

The registry checked the versions of the latest roster's nodes only. It also checked only the proposal, and not the approvals, of which the last commits.

## Fix

Every approval checks the nodes of all rosters with an epoch that is not erased, and needs a threshold of each committee connected.

## Cost

The first market waits for an erasure if the former committee is stopped early.

## Test

`TestFirstMarketWaitsForTheKeypersThatStillServe`
