# A round without a whole copy can stop all bids (open)

Known from the [review of the bid path](../bid-path-review.md).

Admission checks each bid's ID against all retained ones. If no gateway has a complete ID index, and one retained round has no whole copy, no index can be completed.
No bid is admitted until `admin recover --discard-lost-rounds` marks that round, as `status` says.

No fix was built. Any new bid may have the ID of a lost one, so admitting it could store an ID twice while the lost bid's round is unmarked and a copy may still return.
Marking the round without an operator would discard its intact bids. Repair now combines the blocks of all copies, so this needs the same block to be lost everywhere.

`TestBidsAreAdmittedBesideARoundThatNoGatewayHolds` shows it as an expected failure.
