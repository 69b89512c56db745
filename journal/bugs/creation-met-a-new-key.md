# `auction create` failed if it met a new long-term key

A model-run tester saw `conflict: ... is not the newest long-term key` in the first second after a takeover. The client fetches the key and then signs the command, and any new key can enter the log between the two.

After a conflict for a name that it finds unused, `CreateAuction` now fetches the key again, and repeats the command if the key has changed. A market uses a name once, so at most one of the commands is recorded.

Test: `client.TestCreationIsRepeatedWithANewLongTermKey`, against a mock gateway with the log's rules. It was not repeated on real processes.
