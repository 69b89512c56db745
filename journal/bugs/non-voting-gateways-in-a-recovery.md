# Two non-voting gateways blocked every recovery

**Found by** a model that followed up leads from reading the code.

**How it showed.** Each of two running non-voting gateways called the other unreachable, so no automatic recovery started. The advised `--ignore-unreachable` at the
one that lagged dropped the bids that the other held.

**Cause.** Non-voting members sent each other no status, but a survey expects one from every member.

**Fix.** All members exchange statuses. The flag also no longer covers a member that is connected.

**Cost.** Four more small messages a second between each pair of non-voting gateways.

**Test.** `TestNonVotingMembersSurveyEachOther`.
