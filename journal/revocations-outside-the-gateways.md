# Revocations that survive a recovery

## Problem

A recovery may lose a revocation, so it ends every credential that was issued before it. Credentials are issued offline, and their time comes from the
issuer's clock. One from a clock two hours ahead was revoked, and worked again after a recovery. A slow clock on the recovering gateway does the same.

## Options

No rule on times can work: that credential equals one that a correct clock issues two hours later.

| Option | Verdict |
|---|---|
| Refuse a credential until its issue time | It revives two hours later |
| The credential names the recovery that it follows | Needs no clock, but issuing needs the network, and the second version's CLI and SDK could issue nothing after a recovery |
| Revocations in the registry's log | Needs a new format and the registry's leader |
| Each registry node keeps a growing set in a file | Chosen. A majority stores a revocation before it is acknowledged, and a recovered gateway asks a majority before it accepts a credential |

The rule on times stays, for a registry that is lost together with the gateways. The cost: without a registry majority `credential revoke` takes effect but
reports a retryable error, and a restarted gateway of a recovered group accepts only the root key.

The second option [later replaced the rule on times](bugs/gateway-clock-decides-access.md#the-grant-names-its-generation).
