# Any local user could run `admin recover` and `admin declare-lost`

The [security review](../security-review.md) had accepted loopback as the admin listener's only credential, before any of its calls could discard data on request.

**Cause.** The listener checked only the caller's address and host name.

**Fix.** Both calls need a signature of the node's identity key on a nonce, the port and the procedure. The node refuses an unsigned call with the nonce and the
key's path, and the command signs and repeats it. So the commands have no new flag, and still work with nodes of the released version. The port is
signed so that a user who listens on another one cannot have the operator sign a real node's nonce.

A token file in the data directory was considered. A full or wiped disk is just when these calls are needed, and the key directory is read-only.

**Cost.** One more local request. The released version's commands, and scripts that post to the two services, are refused. So is a call through a forwarded port.

**Test.** `operationstest.TestOnlyAReaderOfTheNodesKeysCanDiscardData` failed before the fix.

**A bug of this fix, which CI found.** The signed repetition of a call once went out with an empty body, and the command reported an unknown outcome.
Connect's `GetBody` rewinds the reader of the first attempt, which net/http may still be draining. Each attempt now has its own reader.
`TestRepeatedAdminRequestHasItsOwnBody` forces that order.
