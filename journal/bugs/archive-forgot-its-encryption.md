# An archive forgot its encryption after an early crash

Two model-run testers found it. The first run had `--recipient`, and was killed before its first file. A run without the flag then stored bids in plaintext, in a file that is never replaced.

Only the last file said whether the archive was encrypted, and only a takeover looked at it. The head now says so from the first start, and a standby checks its flags when it starts.
Earlier versions ignore the new field. The recipients themselves are not recorded, because changing them is allowed.

Test: `cli.TestArchiveStaysEncryptedAfterACrashBeforeItsFirstFile`, which failed before.
