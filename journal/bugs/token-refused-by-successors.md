# Gateways that were replaced at their addresses refused the exchange's token

**Found by** a model that tested the runbook on real processes.

## How it showed

After a majority of the default market's gateways had been replaced at the old addresses, `trader list`, `trader enroll`, `cutoff set` and `round stream`
failed with `unauthenticated` in 30% to 75% of the calls, for good.

## Cause

The Go SDK's token names the gateway that it is for. A client of the default market starts from the genesis roster and fetches the later ones in the background,
so its first call could name the old identities. A majority of refusals ended that call. A running client had the same gap for up to 5 s after a replacement.

## Fix

After a call or an opening has been refused as `unauthenticated`, the client fetches the rosters, and repeats it if the gateways have changed since its start.
Waiting for the rosters in `Connect` would have left the gap of a running client. The TypeScript SDK sends no token.

**Cost.** A real refusal is reported two round trips later, or up to 5 s later if no node answers for the rosters. The successors still log the first, refused token.

## Test

`client.TestExchangeAuthenticatesToSuccessorsAtTheOldURLs` failed before the fix.
