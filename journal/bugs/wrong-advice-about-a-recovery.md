# `status` omitted a necessary recovery, and advised a needless one

**Found by** models that tested the operator's tools and checked records of requests.

**How it showed.** With two of five gateways wiped and one dead, no node showed `needs_recovery` or any advice. A removed registry node with a new disk showed it for a healthy registry.

**Cause.** A majority counted as lost only if it was so even with every unreachable voter. The members do not answer a removed node, which took that silence for their state.

**Fix.** If a majority runs, but lost disks leave it unable to elect a leader, `status` names the voters to start and the command for the case that they are gone.
A removed node reports a loss only if it has the newest replica and hears every connected member.

**Cost.** A group with one wiped member shows `needs_recovery` after 4 s without its last necessary voter, although that one may yet return.

**Tests.** `TestStatusNamesTheRecoveryOfAGroupWithAWipedAndADeadGateway`, `TestWipedRemovedGatewayAsksForNoRecovery`.
