# An unknown drand chain hash reads the whole schedule

Open. Known from [the design](../drand-chain-index.md).

## How it shows

With `serve_drand`, the first request for an unknown chain hash after a gateway's start reads every schedule entry. That took 0.6 s of one core for a year of hourly epochs, and the index then holds 100 bytes per epoch.

## Cause

A chain hash does not name its epoch, so only a search of all epochs can show that it is unknown.

## Why it is not fixed

A limit on the search would answer 404 for old chains, which must keep answering. A stored index would end the search, but is a new file format with its own damage and repair; it was not built.

## Test

`TestUnknownChainHashReadsABoundedPartOfTheSchedule` is an expected failure.
