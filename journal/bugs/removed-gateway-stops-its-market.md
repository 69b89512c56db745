# A removed gateway could stop its market through the registry

**Found by** a model that read the code.

**Cause.** The gateways refuse a removed member once it has no vote, but the mesh accepts its key for about two more epochs. During that time the registry took its
claim of a higher generation, which stops the working group, and its revocations.

**Fix.** The registry and the keypers refuse such a gateway while a gateway of the roster reports a leader. Refusing it always would end the
[recovery from a replaced gateway](recovery-ignores-a-replaced-gateway.md).

**Not changed.** A non-voting gateway may claim a generation, because it may hold the newest data. It is a member of the Raft group, so one that lies can stop the market
anyway, as SECURITY.md says. An honest one claims only after its survey has found a majority of the voters running and no leader.

**Cost.** None was seen. A stolen key can still claim after the group has had no leader for a few seconds.

**Test.** `gateway.TestRemovedGatewayCannotSupersedeAWorkingGroup`.
