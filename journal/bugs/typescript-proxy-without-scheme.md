# The TypeScript SDK refused `HTTPS_PROXY=HOST:PORT`

**Found by** a model-run tester.

**How it showed.** The CLI got a receipt through the proxy. The TypeScript call timed out.

**Cause.** `findProxy` required a scheme, whereas Go and curl assume `http://`. `NO_PROXY` also lacked Go's subnets.

**Fix.** Both now work as in Go. Go's exemption of loopback was not copied: it would change the route of programs that work today, and `NO_PROXY` can name loopback.

**Test.** "HTTPS_PROXY without a scheme is an HTTP proxy, and NO_PROXY may have subnets".
