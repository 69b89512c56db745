# A stream that was behind hung once its credential had ended

Found by a model that tested the Go client. If the credential expired or was revoked while `round stream` replayed rounds, it printed nothing more, did not exit, and ignored the renewed file.

The watches of a released round end with its summary, so only `GetSealedBids` and `GetBidKeys` met the refusal. The client took every refusal of those, except expiry, for one gateway's invalid
answer, because a wrong bid count from another gateway can cause it. That holds only for refusals of an index. All others now count toward a majority's verdict, at no cost.

Test: `client.TestCredentialThatEndsAfterTheWatchesEndsTheOpening`.
