# A clock step made a first stream skip rounds

**Found by** a model-run tester, on real processes. A first `round stream` waited 12 s for the network, as after a boot, and time synchronization stepped its clock by −60 s.
It began at round 22 instead of 10, so an acknowledged bid was never printed. `round watch` has the same start.

**Cause.** The client added the present clock's offset to a reading of the earlier clock.

**Fix.** It counts back from the nodes' time, by the longer of the wall clock's and the monotonic clock's ages. The monotonic clock alone would omit a suspension, and skip rounds in the same way.

**Cost.** None. As before, a forward step makes the stream start earlier than it need. A start time in a cursor file has no monotonic reading, so a step between two processes that both ended before the network answered is not seen.

**Test.** `client.TestStartTimeSurvivesABackwardStepAndASuspension`, seen to fail with the old formula. The tester's script passes.
