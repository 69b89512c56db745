# A Node program did not exit after `watchReleases`

Found by a model that tested the clients. The stream's sockets stayed open after a `break` or an abort.

With `redirect: "error"`, the `fetch` of Node 20 ignores the abort of an unfinished response once a garbage collection has run.
The SDK now passes `"manual"` and treats a redirect as a failed node. A streamed upload keeps `"error"`, so that Node does not copy its body early.

Tests: the last two of the TypeScript SDK's `dropped-connections.test.js`.

A model that tested this fix found that a submission still had the problem, because its streamed body needs `redirect: "error"`: a response that stalled half-way kept the process running.
Its body now passes through a pipe that the abort cancels.
