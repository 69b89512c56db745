# The SDKs reported "too late" for a bid that the exchange had opened

Found by the [node simulation](../node-simulation.md), as `refused_bid_opened` in two of about 300 seeds.

## How it showed

A bid was committed, and the exchange opened it with its round. Its receipt was still waiting for a confirmation when a majority of the gateways was restored from backups.
The recovery lost the bid and marked the round. The trader's call was still running, asked for an inclusion proof, and took the absence for a final `TOO_LATE`.

The first guess was that the survivor, a deposed leader, had brought back an uncommitted entry. The term starts showed that it had not: the bid was in the round before the recovery, and not after.

## Fix

In both SDKs, the absence from a marked round is an unknown outcome. That also holds for a round that closed after the recovery, because its root does not say when it closed.

Tests: `client.TestAbsenceFromAMarkedRoundIsAnUnknownOutcome`, `sdk/typescript/test/recovery.test.js`.
