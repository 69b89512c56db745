# A wiped successor of a dead registry node did not tick

Found by a model that tested the operator's tools on real processes.

## How it showed

Two of three registry nodes died in turn and were replaced. The first successor got a new disk. It voted but did not tick, so rounds stopped when one more node went down.

## Cause

An added node waits until a majority of the roster before it knows the change, and remembers that in one file. Without the file it waited for that majority again, which was dead.

## Fix

A later change of the registry nodes stands for that majority's knowledge. The node still waits until the removed node's clock samples have expired.

## The second fix

The first counted only an added node as a later change. A later tester replaced one of five nodes, removed two more and wiped the successor, which did not tick.
It also relied on a rule for operators: every live node must show a roster before the next is proposed. Nothing enforced that, and two quick removals were enough for disjoint majorities.

A registry node now refuses to approve a change of the registry nodes until it has itself seen both conditions of a join hold for the last change. Any later change then counts.
Nodes that were declared lost, or dropped by a recovery, count as knowing the change. Otherwise a registry that had lost its majority could replace only one node.

## Cost

Within about two epochs of a change, the first approval of the next can take 3 s. A node of the previous version enforces nothing, so the operators' rule holds until all are upgraded.

## Tests

`TestWipedSuccessorTicksOnceTheRegistryHasChangedAgain` and `TestWipedSuccessorTicksOnceTheRegistryHasShrunk` failed before, and so did `registry.TestRegistryNodesChangeAgainOnlyOnceTheOldMajorityKnows`.
`TestNoProbeMajorityIsDisjointFromATickMajority` tries random changes, and requires a violation once the check is left out.
