# Streams and proofs hid anchors and marks

Found by models that tested the evidence, the Go client and recoveries.

## How it showed

- With one gateway cut off from two registry nodes, `round stream` and its exports called anchored rounds unanchored.
- A named market's gateway that was cut off from its peers served proofs without their anchors.
- The proof of a round that a recovery had marked had no mark. That of a discarded round passed `--require-anchor`.

## Cause

Only inclusion proofs asked the registry about a missing anchor. `GetProofs` read anchors from a replica that might not have closed the round,
did not compare them with the round's current bids, and had no field for the mark.

## Fix

- An opening, `GetProof` and `ExportProofs` ask the registry about a recent round without an anchor. An anchor of other bids leaves the round unanchored.
- A gateway serves a proof only once it has closed the round, and not while its generation is in doubt. Before it omits the anchor of a round
  of the last 5 s of its log, it catches up with its leader. A named market's requests to the default market skip all of that.
- A marked round's proof has its signed `incomplete_root`. An anchor of other bids becomes its `lost_anchor`.

A proof needs no opt-in, because it shows the release and a whole history must stay exportable. Verifiers of the previous version refuse the new fields.

## Cost

An unanchored round opens one round trip to the registry later, or 1 s later if registry nodes are silent. They delay each batch of proofs with such rounds by up to 2 s.

The recovery tests' client now reaches no registry node, so that they still check what the gateway itself holds.

## Tests

`TestGatewaysCannotHideARecentAnchor`, `TestGatewayServesNoProofOfARoundThatItHasNotClosed`, `TestProofOfAMarkedRoundStatesItsMarkAndLostAnchor`,
`TestProofsAndTheLivePageShowWhatARecoveryHasLost`.
