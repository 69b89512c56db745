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

## What remains

A later tester replaced one of five nodes, removed two more and wiped the successor. It did not tick, because only an added node counts as a later change.
Counting a removal makes the test below tick. It was left out for now: an addition followed by a removal is an ordinary replacement, so the rule
under "Cost" would then guard against early ticks much more often. That needs a test of disjoint majorities first.

## Tests

`TestWipedSuccessorTicksOnceTheRegistryHasChangedAgain`, and the expected failure `TestWipedSuccessorTicksOnceTheRegistryHasShrunk`.
