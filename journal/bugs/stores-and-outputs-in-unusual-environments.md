# Four failures of stores and output files

A model-run tester found the first on separate processes, and the listing and the sync by reading. The proxy's page was found in a review of its other answers.

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| Under `flock DIRECTORY COMMAND`, `-o FILE` could not replace a file, and failed after 60 s | Writers excluded each other by the directory's lock | A temporary lock file for each path. A lock of the output file itself would meet `flock FILE COMMAND` | `outputfile.TestFileIsSavedWhileAnotherProgramLocksItsDirectory` |
| A proxy's maintenance page read as an altered head or a damaged file | A static page has status 206, an ETag and a date, like an object | A response of the type `text/html` is an outage | `archive.TestPageOfAProxyIsNeitherAnObjectNorAListing` |
| A listing that stalled in its body blocked a holder, which kept its lease | Only the header had a timeout | A minute without a name fails the listing | `archive.TestStalledListingFails` |
| A store or a journal could not be a mount point in autofs | The sync of its parent fails with `EINVAL` | That error is ignored for the parent | `outputfile.TestMountPointMayHaveAParentThatCannotBeSynced` |

**Cost.** A crash can leave an empty `.tuvalo-*.lock`, which the next writer of that path removes. A program of an earlier version and one of this version do not exclude each other while they replace the same file.
