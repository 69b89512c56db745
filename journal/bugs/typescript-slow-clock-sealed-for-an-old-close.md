# With a slow clock, a new TypeScript client sealed for a close that had been postponed

**Found by** a search for other uses of the local clock, after a model-run tester had found one in `bid check`.

**How it showed.** A client with a clock 4 minutes slow sealed its first bid for a saved state. The bid was `too_late`, although the auction had a later close.

**Cause.** The choice of the closing round preceded the client's first query for the current round, so only the local clock decided it.

**Fix.** That query now comes first. The seal made it anyway, so there is no further request.

**Test.** "a new client with a slow clock seals for the postponed close".
