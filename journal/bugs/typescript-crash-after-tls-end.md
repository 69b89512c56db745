# The TypeScript SDK crashed its process after a TLS connection ended

**Found by** a model-run tester, who killed one nginx at a time under Node traders.

**How it showed.** After 6 to 13 kills, Node 20 ended with an uncaught `ERR_INTERNAL_ASSERTION` in `socketOnData`.

**Cause.** The SDK resets the connection of an unanswered upload. It closed the TCP socket first, and a TLS socket above a closed one emits `close` synchronously.
Inside Node's `socketOnEnd`, that freed the HTTP parser, which `socketOnEnd` then freed again. Two later connections shared it.

**Fix.** `destroyWithReset` destroys the TLS socket first, and turns the close of the TCP socket that follows into a reset. The reset still happens before the call returns.

**Options.** Not destroying a request from its `error` event covers only one caller. Destroying the TLS socket in a later tick leaves it writable above a closed socket.

**Test.** "TLS connections that end during uploads leave later requests intact". `kernel-buffer.test.js` shows that the reset still works.
