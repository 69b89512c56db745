# A cursor that never outlives its rounds

## Problem

`round stream --cursor C >> F` synced C after every round and never synced F. After a power loss the cursor could be
ahead of the file, and the rounds in between were never printed again.

Looking for the whole kind found two more ways to skip a round:

- `renameio` syncs a file's contents but not its directory (read in its source). The first cursor, which pins `--from latest`,
  could vanish, and the restart would then resolve `latest` again. Every file that the CLI writes had the same gap.
- A crash in the middle of a line leaves it without a newline. The repeated round was appended to that line, so no JSON reader got it.

## Options for the torn line

| Option | For | Against |
|---|---|---|
| Record the output's size in the cursor, and truncate to it | Exactly once | Destroys data if the cursor is used with another file |
| Record the size, and write a newline if the file is longer | Never reads the output | Adds an empty line after every crash between the two syncs; a new cursor format |
| Read the output's last byte | No format change, no empty line | A shell opens the output write-only, so it is opened again by name |

The third was chosen. If the output cannot be read, the newline is written anyway. A pipe cannot be synced, so
what reads from one has to keep a cursor of its own. `TestRoundStreamSurvivesPowerLoss` covers the order of the
syncs, a failing sync and the torn line. No test observes the directory's sync.
