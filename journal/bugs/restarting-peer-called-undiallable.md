# A restarting node was reported as running but not diallable

Seen in two earlier fault checks, for nodes that restarted several times in 15 s. It was not reproduced; the cause is from reading.

The warning needs four failed dials of a peer whose frames have just arrived. A process that stops causes one or two, and only a successful dial reset the count,
so the failures of several short-lived processes could add up. A connection from a new process, which has a new certificate, now resets it too.

Test: `TestFailedDialsOfDifferentProcessesDoNotAddUp`.
