# A malformed `auction create` made the network's first long-term key

A model-run tester gave an invalid name. The command exited with 1, but the network had a long-term key from then on, so each later committee change needed a handover.

The SDK checks a creation before it asks for the key. The CLI called `PrepareAuctions` first, so that `+N` counts from after the DKG. It now resolves and checks the name and the times
before that call too, with `Exchange.CheckAuction`. A well-formed creation that the registry refuses still makes the key, because a command must name it.

Test: `operationstest.TestFirstAuctionNamesWhyItHasNoKey`.
