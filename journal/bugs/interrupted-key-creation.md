# A power loss during the creation of keys left a directory that never started

Found by a model that cut the power of real file systems.

## How it showed

After a power loss between a node's two key files, `tuvalo devnet` failed at every start with "identity.key: no such file or directory".

## Cause

The files are created one after the other, and the first one's existence was taken for a whole pair.

## Fix

The identity key, which is written last, marks a whole pair. Without it, the creation keeps an existing seed and goes on. An empty key file, which holds no key, is replaced.

## Cost

None. No key is overwritten.

## Test

`TestGenerateCompletesAnInterruptedCreation`
