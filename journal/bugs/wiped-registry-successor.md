# A wiped successor of a dead registry node did not tick

Found by a model that tested the operator's tools on real processes.

## How it showed

Two of three registry nodes died in turn and were replaced. The first successor got a new disk. It voted but did not tick, so rounds stopped when one more node went down.

## Cause

An added node waits until a majority of the roster before it knows the change, and remembers that in one file. Without the file it waited for that majority again, which was dead.

## Fix

A later change of the registry nodes stands for that majority's knowledge. The node still waits until the removed node's clock samples have expired.

## Cost

Two changes in quick succession now rely on the documented rule that every live node shows a roster before the next is proposed.

## Test

`TestWipedSuccessorTicksOnceTheRegistryHasChangedAgain`
