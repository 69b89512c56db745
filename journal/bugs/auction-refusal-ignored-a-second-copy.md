# A creation that was refused for a limit was recorded

A model-run tester created and cancelled auctions at the limit of 100 for one round, and paused one gateway at a time. 28 of 4,273 creations that had returned `ErrAuctionLimit` existed.

After a second, the client sends the command to another gateway. It took that one's refusal for the call's result. The paused gateway later forwarded its copy, when the limit had room again.

The client now reports an unknown outcome if another copy is unanswered and the cause can pass: a limit, a missing authority or auction, or terms that allow more after the close.
"Too late" could pass too, by reading, because a draft's round may be up to a second ahead and the next draft's need not be. The leader now refuses only once that round is due.

A leader that remembers its refusals was rejected. Its successor would not, and a new call in the same round signs the same bytes, so it would be refused for a cause that has passed.

Test: `client.TestRefusalThatCanPassIsNoAnswerWhileAnotherGatewayHasTheCommand`. The wait for the draft's round has no test of its own.
