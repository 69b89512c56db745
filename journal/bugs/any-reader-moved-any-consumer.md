# Any reader could move or remove another's consumer

The archive's author named it, and a model that tested the archive confirmed it. A reporting job with `round stream --consumer archive` passed rounds that no file held, and they then expired.

| Option | Verdict |
|---|---|
| A scope for consumers | Every stream with a standby needs it, and can then move the others |
| The consumer belongs to a credential's ID | A renewal and a recovery both change the ID |
| The consumer's name must start with the credential's | Needs no state, but the archive's default name would fit no credential |
| **The consumer belongs to the name of the credential that added it** | Chosen. Only the root key assigns names, and no credential can have the name `root` |

The state machine ignores a change by anyone else but the root key, and the gateway then answers `permission_denied`. A standby sends one renewal without effect when it starts to wait. It would otherwise learn of a wrong credential only at the takeover.
A consumer that the root key adds belongs to it alone. Letting the first holder claim it would have left the same gap until then.

Any reader can still add a consumer of its own, which delays the expiry and raises the alert.

Test: `cli.TestOnlyItsOwnerAndTheRootKeyChangeAConsumer`, whose stream with another credential succeeded before.

**A later finding.** While one gateway was silent or rejoining, the refused removal of another owner's consumer ended with an unknown outcome. The client now asks first, with a renewal that changes nothing.
`recoverytest.TestRemovalOfAnotherOwnersConsumerIsRefusedBesideASilentGateway` failed before.
