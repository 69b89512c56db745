// Package proof verifies what a network states about its rounds, offline and
// from the genesis alone: releases, proofs of who signed them and when, files of
// such proofs, the gateways' receipts and bid sets, anchors, exports of whole rounds, and the histories and exports of auctions.
//
// The package performs no network I/O. A function that returns no error has
// checked every field that it reports.
package proof

import (
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// VerifyRelease checks the key and the signature of a round that entry covers.
func VerifyRelease(chain *network.Chain, entry *network.ScheduleEntry, release *network.Release) error {
	return VerifyReleases(chain, entry, []network.Release{*release})
}

// VerifyReleases is VerifyRelease for rounds of one entry, with one pairing check
// for all of them. The error names an invalid round.
func VerifyReleases(chain *network.Chain, entry *network.ScheduleEntry, releases []network.Release) error {
	return threshold.NewRoundDomain(chain).VerifyReleases(entry, releases)
}
