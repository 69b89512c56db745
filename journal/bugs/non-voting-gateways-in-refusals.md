# Non-voting gateways raised the number of refusals that ends a call

Found by a model that tested the clients. With three voting gateways and a non-voting one, and one of each kind down, `round stream` hung once its credential had ended,
and did not load the renewed file.

A refusal is unsigned, so it ends a call only once a majority has given it. Both SDKs counted all gateways, and so needed three refusals from a market that served with two.
A majority of the voters now suffices too. The refusals of non-voting gateways still count only toward a majority of all. The fix has no cost.

Tests: `client.TestMajorityOfTheVotersRefusesACall` and `non-voting.test.js`.
