# Every scenario once, at full size

**The question for a borrowed machine:** does every scenario file still hold, unchanged, with 64 keypers or at its own scale? About twenty of them
[did not run for the fifth version](sweep-of-scenarios.md). Together they need 32 idle cores for an hour and a half, so one machine of that size is the smallest that answers it.
