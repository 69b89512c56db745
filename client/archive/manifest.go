package archive

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	formatVersion = 1
	headName      = "head.json"
	// filesPerDirectory keeps a directory quick to list.
	filesPerDirectory = 10_000
	// maxFanOut is the number of bits in a summary's value.
	maxFanOut = 64

	// The domains differ, so that nobody can make the head of a shorter archive from one of its manifests.
	manifestDomain = "tuvalo/archive-manifest/v1"
	headDomain     = "tuvalo/archive-head/v1"
)

func formatFileName(sequence uint64) string {
	return fmt.Sprintf("%06d/%012d.tuvalo", sequence/filesPerDirectory, sequence)
}

func parseFileName(name string) (sequence uint64, isValid bool) {
	_, err := fmt.Sscanf(name, "%d/%d.tuvalo", new(uint64), &sequence)
	return sequence, err == nil && name == formatFileName(sequence)
}

// origin is the same in the head and all manifests of an archive.
type origin struct {
	FormatVersion int `json:"format_version"`
	// ArchiveID is random, so that no file of another archive can replace one of this.
	ArchiveID  network.Hash  `json:"archive_id"`
	MarketID   network.Hash  `json:"market_id"`
	StartRound network.Round `json:"start_round"`
	// FanOut is the number of parts that a summary covers.
	FanOut uint64 `json:"fan_out"`
}

func (o origin) checkSupported(chain *network.Chain) error {
	switch {
	case o.FormatVersion != formatVersion:
		return fmt.Errorf("format_version is %d, expected %d", o.FormatVersion, formatVersion)
	case o.MarketID != chain.MarketID:
		return fmt.Errorf("the archive is of the market with ID %s, not of market %q of this network", o.MarketID, chain.GetMarketName())
	case o.FanOut < 2 || o.FanOut > maxFanOut:
		return fmt.Errorf("fan_out is %d, expected 2 to %d", o.FanOut, maxFanOut)
	}
	return nil
}

// File describes one file of an archive.
type File struct {
	Sequence   uint64        `json:"sequence"`
	FirstRound network.Round `json:"first_round"`
	LastRound  network.Round `json:"last_round"`
	BidCount   uint64        `json:"bid_count"`
	// AuctionCount includes cancelled auctions.
	AuctionCount uint64 `json:"auction_count"`
	// IncompleteRounds may lack acknowledged bids, after a recovery of the gateways.
	IncompleteRounds []network.Round `json:"incomplete_rounds,omitempty"`
	// IncompleteAuctionCount auctions have such a closing round. The bids of LostAuctionCount had expired. Earlier versions state neither.
	IncompleteAuctionCount uint64 `json:"incomplete_auction_count,omitzero"`
	LostAuctionCount       uint64 `json:"lost_auction_count,omitzero"`
	IsEncrypted            bool   `json:"encrypted"`
}

// GetName returns the file's name in its store.
func (f File) GetName() string { return formatFileName(f.Sequence) }

func (f File) getRounds() Range { return Range{f.FirstRound, f.LastRound + 1} }

type manifest struct {
	origin
	File
	// Previous is the SHA-256 of the previous file's first line, and zero in file 0.
	Previous network.Hash `json:"previous"`
	// Replaces is the Previous of the next file, if this one was written after the loss of the file with that hash.
	Replaces network.Hash `json:"replaces,omitzero"`
	// IrregularEnd is the sequence after that of the last earlier irregular file, or 0. Earlier versions have none.
	IrregularEnd *uint64 `json:"irregular_end,omitempty"`
	// LateAuctionCount auctions have opened before the round with which they are archived.
	LateAuctionCount uint64 `json:"late_auction_count,omitzero"`
	// From UndecidedRound on, unless it is 0, an auction may open that no file has yet, because a command about it was undecided or its lock overdue.
	UndecidedRound network.Round `json:"undecided_round,omitzero"`
	// The content is all that follows the first line: the summaries, and then the body.
	SummariesSize int64        `json:"summaries_size"`
	ContentSize   int64        `json:"content_size"`
	ContentHash   network.Hash `json:"content_hash"`
	// Summaries is indexed by level.
	Summaries []blockRef `json:"summaries"`
	// PartialSummaries has, by level, those with unknownTag. Summaries then has invalidRef, because earlier versions would skip the unknown parts.
	PartialSummaries map[int]blockRef `json:"partial_summaries,omitempty"`
	// PartBounds has, by level, the first round of each part of a summary, and then the round after the last part.
	// A bound that the writer could not read is 0. Earlier versions have none.
	PartBounds map[int][]network.Round `json:"part_bounds,omitempty"`
	// AuctionCursor and RecentFiles, which earlier versions lack, are among the summaries. The others are in the body.
	AuctionCursor blockRef `json:"auction_cursor"`
	RecentFiles   blockRef `json:"recent_files,omitzero"`
	Index         blockRef `json:"index"`
	Entries       blockRef `json:"entries"`
	Auctions      blockRef `json:"auctions"`
}

// countAuction takes the entry of an auction, with the fields that the writer or an audit sets.
func (m *manifest) countAuction(counted *entry) {
	m.AuctionCount++
	if counted.mayBeIncomplete {
		m.IncompleteAuctionCount++
	}
	if counted.Kind == kindLoss {
		m.LostAuctionCount++
	}
	if counted.Kind != kindCancellation && counted.auction.OpeningRound < counted.Round {
		m.LateAuctionCount++
	}
}

// head is written after each file, so a crash can leave it one file behind.
type head struct {
	origin
	FileCount uint64       `json:"file_count"`
	LastFile  network.Hash `json:"last_file"`
	// Continuation lets a writer start although the last file is damaged. Earlier versions have none.
	Continuation *continuation `json:"continuation,omitempty"`
	// IsEncrypted is set once a writer has had a recipient, even before its first file.
	IsEncrypted bool `json:"encrypted,omitzero"`
	// FileDuration is the writer's option, in nanoseconds.
	FileDuration time.Duration `json:"file_duration,omitzero"`
	// RosterChanges show the exchange's root keys to a reader that has only the network file.
	RosterChanges []network.RosterChange `json:"roster_changes,omitempty"`
}

// continuation is what the next file needs of the last one, besides its hash.
type continuation struct {
	FirstRound       network.Round `json:"first_round"`
	LastRound        network.Round `json:"last_round"`
	NextIrregularEnd uint64        `json:"next_irregular_end"`
	UndecidedRound   network.Round `json:"undecided_round,omitzero"`
	Cursor           auctionCursor `json:"auction_cursor"`
}

// signedLine is a manifest or a head with the signature of the exchange's credential.
type signedLine struct {
	Statement json.RawMessage   `json:"statement"`
	Signer    network.Identity  `json:"signer"`
	Grant     string            `json:"grant,omitempty"`
	Signature network.Signature `json:"signature"`
}

func (l *signedLine) computeDigest(domain string) network.Hash {
	return digest.New(domain).AddVariable(l.Statement).AddFixed(l.Signer[:]).AddVariable([]byte(l.Grant)).Sum()
}

func signLine(domain string, statement any, signer client.Credential) ([]byte, error) {
	encoded, err := json.Marshal(statement)
	if err != nil {
		return nil, err
	}
	line := signedLine{Statement: encoded, Signer: network.GetIdentity(signer.Key), Grant: signer.SignedGrant}
	line.Signature = network.Sign(signer.Key, line.computeDigest(domain))
	encoded, err = json.Marshal(line)
	return append(encoded, '\n'), err
}

// parseLine accepts only the bytes that signLine would write. The caller then checks that the signer acts for the exchange.
func parseLine(domain string, data []byte, statement any) (line signedLine, _ error) {
	if err := json.Unmarshal(data, &line); err != nil {
		return line, fmt.Errorf("its first line was altered: %w", err)
	}
	if canonical, err := json.Marshal(line); err != nil || !bytes.Equal(append(canonical, '\n'), data) || !line.Signer.Verify(line.computeDigest(domain), line.Signature) {
		return line, errors.New("its first line was altered: the signature does not match")
	}
	return line, json.Unmarshal(line.Statement, statement)
}
