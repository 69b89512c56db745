# Receipt times

A regulator asks when each bid was received. [The stored record](bid-packs.md#receipt-times) had room for a time, and nothing set it.

## Whose time

| Option | Why not, or why |
|---|---|
| Each replica's clock when it applies the bid | Differs between gateways, and a repair would change it |
| The leader's clock | The leader forwards commands unparsed, and the time would include the queue and a hop between regions |
| **The admitting gateway's clock at the arrival of the request** | Chosen. It travels in the command, so it is replicated with the bid, and the running hash of the segment covers it |

The bids of one request share a time, so the command has one item of 12 bytes for each change of time. A duplicate gets the time from the ID lookup that finds it.
A gateway with an incomplete ID index asks a peer, whose answer had no time: that request has a second version at wire level 5.
A round that is still in format 1 drops the time, so applying reports that, or the receipt would state a time that no lookup repeats.

## The signature on a receipt

Released verifiers refuse unknown fields, and the receipt's digest had to stay.

| Option | Signatures for 64 receipts | Fields added |
|---|---|---|
| A second signature for each receipt | 65 | 2 |
| A second Merkle tree with its own signature | 2 | 3 |
| **The digest of the time as the first sibling in the existing path** | 2 | 1 |

The path sorts its siblings and needs no positions, so a released verifier takes that digest for another receipt's. Deleting `received_at` therefore leaves a receipt that it accepts.
A client that sends one bid for each request pays no further signature at all. The path limit of 6 hashes is the released one, which is why a group has 32 receipts instead of 64.
The gateway adds the time only on request, so what released clients and plain HTTP callers save is unchanged.

## The signature on an opened bid

One signature for a whole round would need a pass over its file and one more call for each export. Instead, each answer of `GetSealedBids`, up to 1,024 bids, has one signature on its hashes and times.
The opening does not verify it: the signer is the gateway at the other end of the connection, so the check would only delay the round. An export verifies it.
The export has the times on lines of their own, because its first line is limited in size, and `sed` can then make it readable for a released verifier.

The first version had only those lines. The released `round audit` took them for bids, and reported that the export "was altered", which is a false accusation. A field in the first line now makes it report an unknown field.
