// Package auction holds the rules of the auction log, which decides whether and when an auction's key is released.
// It performs no I/O and reads no clock. docs/design/auctions.md has the terms and the security argument.
//
// The exchange signs a Command. The registry's leader collects commands, locks and sharings in a Draft, which yields
// a Record. Signatures of the registry and of each keyper's Voter make it a final Certificate, and every node applies
// that to its State. VerifyHistory runs the same rules offline, over the excerpts of one auction.
//
// Invariants:
//   - A State is a pure function of its records and the roster chain.
//   - Nothing follows an auction's lock or cancellation, and its name is never used again.
//   - A lock opens within the terms, and no earlier than any command has set.
//   - Opening rounds never decrease along the lock numbers.
//   - A Voter signs one record per index.
//
// # Encodings
//
// Integers are big-endian and take 8 bytes unless a size is given. A list or a field marked * follows a 2-byte count.
//
//	definition:   market ID | name* | public key | earliest | latest | permissions before (1) and after (1) the close
//	command:      definition | version | action (1) | closing round | opening round | last round
//	signed:       command | grant* | signature
//	operation:    1 | auction number | signed
//	              2 | lock number | auction number | identity | version | opening round | list of closing rounds | epoch | epoch hash
//	              3 | epoch | roster version | roster hash | public key | list of verification keys | votes
//	              4 | digest of an omitted operation
//	              5 | epoch | votes
//	              6 | takeover
//	takeover:     roster version | votes
//	header:       index | previous hash | round | roster version | committee's version | successor's version
//	certificate:  1 | header | list of operations | probe votes | registry's version | its votes | committee's | successor's
//	              2 | the same fields | the takeover whose roster has given the committee's votes
//	votes:        list of index (2) and signature
//
// With the digest D of docs/design/cryptography.md, and N the network ID:
//
//	D(auction; N, definition*)                       the identity
//	D(auction-command; N, command*)                  signed by the exchange or its delegate
//	D(auction-operation; operation*)                 an operation's digest
//	D(auction-record; N, header, each such digest)   the record's hash, signed by keypers
//	D(auction-probe; hash)                           signed by a registry node that has ticked no round after the record's
//	D(auction-decision; hash, registry's version)    signed by a registry node, for one record per index
//	D(auction-erasure; N, epoch hash)                a keyper's approval of an Erasure
//	D(auction-takeover; N, roster hash)              a keyper's approval of a Takeover
//	D(auction-release; N, lock*, key)                has the threshold signature of a release; lock is the operation without its kind
//	D(auction-attestation; N)                        replaces N in the attestations of a release
package auction
