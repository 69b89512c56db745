# A replaced root key changed traders through a gateway that was behind

Models that tested access and followed up leads found it. After `credential rotate-root`, a gateway that started, had a wiped disk or had been
paused committed `EnrollTraders`, `RevokeTraders` and `SetCutoffMargin` for the former key.

**Cause.** The gateway compared the token with its own copy of the roster, and skipped every catch-up for the root key. The call then waited up
to 5 s for a leader, and was not checked again. The same gateway refused the new key as `unauthenticated`, which tells a client not to retry.

**Fix.** A write waits for a read index and then for a probe of a registry majority, which counts no answer from a node that knows a later
roster. The check follows both, and `replication.WithProposalCheck` repeats all of it before each attempt to reach a leader. A token with a
wrong signature is refused only after a probe.

That left a second in which a cut-off gateway served reads to the former key. So the registry now acknowledges a rotation only a second after a
majority of its nodes serves the new roster.

A test that held the forwarded command on its way to the leader then showed it commit after a revocation. So the command is forwarded with its
caller's grant, and the leader checks that after a read index of its own. The leader does not probe: one that reached no registry majority would stop every change.
A check inside the state machine would be simpler, but replicas of the released version would apply the command differently. A leader of that version checks nothing.

**Cost.** Up to three read indexes and two probes per administrative call, and no such call without a registry majority. A rotation takes a second longer.

**Tests.** `gateway.TestGatewayThatMissedARotationCommitsNothingForTheFormerRootKey` and
`gateway.TestFormerRootKeyReadsNothingOnceItsRotationIsAcknowledged` failed before their fixes, and
`gateway.TestChangeThatIsDelayedOnItsWayToTheLeaderDoesNotOutliveItsCredential` showed the delayed commit.
`replication.TestProposalIsCheckedAgainWhileItWaitsForALeader` covers the repetition.
