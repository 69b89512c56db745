# An unknown drand chain hash read the whole schedule

Known from [the design](../drand-chain-index.md).

## How it showed

With `serve_drand`, the first request for an unknown chain hash after a gateway's start read every schedule entry. That took 0.6 s of one core for a year of hourly epochs, and the index then held 100 bytes per epoch.

## Cause

A chain hash does not name its epoch, so only a search of all epochs can show that it is unknown.

## Fix

A gateway with `serve_drand` builds the index in the background after its start. A request then reads only the entries that are new.
A limit on the search would answer 404 for old chains, and a stored index would be one more file format. Neither was built.

## Cost

The read is moved, not removed: such a gateway spends that time and memory after every start, asked or not. A request that arrives meanwhile shares the search.

## Test

`TestUnknownChainHashReadsABoundedPartOfTheSchedule` was an expected failure. It now runs the background task first.
