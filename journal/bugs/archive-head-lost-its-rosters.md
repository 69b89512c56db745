# The archiver removed the rosters from its head

A model-run tester found it. After a rotation of the root key, a start beside one silent gateway wrote a `head.json` without the rosters. No reader then knew the signer's issuer, and after a crash neither did `archive run`.

The head took its rosters from the client, whose background poll had not answered yet. The store was opened with that chain too.

The writer's chain now only grows, and starts with the stored head's. It signs nothing that a reader would refuse with that chain. `archive run` fetches the rosters before it opens the store, which also repairs such a head.
A second way to the same state was a crash between the first file of a new root key and its head, so a longer chain is now stored before that file.

A reader of a head that an earlier version left takes the rosters from the evidence in the last file. They prove themselves, so the file's signer need not be known first. An encrypted file needs `--identity` for that, or `--rosters`.

Cost: one request at each start.

Tests, which failed before: `archive.TestWriterWithAnOutdatedChainKeepsTheRostersOfTheHead`, `archive.TestArchiveOpensAfterACrashBeforeTheFirstHeadOfANewRootKey` and `archive.TestArchiveWhoseHeadLacksTheRostersOpens`.
