# An erasure that replaced keypers could not parse stopped the auction log

A model-run tester upgraded a network except for two of four keypers, and replaced those. They were down for 5 s during the handover, or cut off from the registry's leader.
Afterwards every node was ready, but no auction changed or opened: `unknown operation kind 5`.

The first erasure required wire level 6 of the latest roster, and of replaced keypers only while they were connected. But they vote until their handover ends, and a signed record cannot be replaced.

The leader now also requires level 6, as last seen, of every committee that the log or an unreleased lock needs. It checks that again for the draft, since the committees can change after the approvals.
The registry keeps boards under the earlier, weaker condition, so the wait prunes none. No rule of the log changes.

It costs a later first erasure, at the end of the handover, if a replaced keyper has not connected to the leader's process.

Test: `registry.TestFirstErasureWaitsForReplacedKeypersThatTheAuctionsNeed`, which fails without the check of the committees. The tester's script now passes on real processes, with either fault.
