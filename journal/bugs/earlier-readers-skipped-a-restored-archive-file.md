# Readers of the previous version skipped a restored archive file

A model-run tester found it, before a release. A file was absent while the 64th was written, and was then restored. The previous version's `archive query` lacked its bid, with status 0.

**Cause.** The summary marked that part as unknown under a reserved tag, which only the new reader looks up.

**Fix.** Such a summary is stored under the manifest's `partial_summaries`, and its entry in `summaries` has the offset −1, which every version refuses. The levels above it inherit the tag, and so the encoding.

| Option | Verdict |
|---|---|
| Set the part's bit for every known trader | Misses a trader who is only in that file |
| Raise `format_version` | All files of an archive must state the same one |
| **An invalid reference** | Chosen. Only the calls that need that summary fail |

Cost: the previous version's queries of the files under such a summary fail for good with "block of 0 bytes at offset -1 is outside its section", and its archiver stops at the next level's summary. Upgrading them helps.

Test, which failed before: `archive.TestPartialSummaryIsUnreadableForEarlierVersions`.
