# One failed accept ended a node

Found by a model that injected the failures that similar systems have reported.

## How it showed

After one `ENOBUFS`, `ENOMEM` or `EPROTO` from `accept4` at the public listener, a node of any role exited.

## Cause

`net/http` retries only errors that call themselves temporary.

## Fix

The public, admin and opener listeners mark every error but that of a closed listener as temporary. The peer listener already retried all.

## Cost

None.

## Test

`TestListenerOutlastsAcceptErrors`
