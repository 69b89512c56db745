# A keyper's new address took effect at the commit

Found by a model that tested roster changes on real processes.

## How it showed

Two of four keypers announced new addresses for their keys, and kept running at the old ones until the takeover, as the runbook says. No round was released after the commit.

## Cause

A later roster's address replaced an earlier one's, and the mesh closed the existing connections.

## Fix

A peer is dialled at the address of every roster in use, in turn, and a working connection stays. If the operator starts the new process beside the old one,
the old one finds its keys at its new address, and now also refuses inbound connections. Otherwise its peers would have stayed with it.

## Cost

An address that drops packets delays a first connection by one dial timeout.

## Test

`TestPeerIsReachedAtItsFormerAddressUntilItMoves`
