package network

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/internal/jsonfields"
)

// GenesisFormatVersion is the version of the genesis file that this package writes.
const GenesisFormatVersion = 1

// Limits of a genesis file.
const (
	MinPeriod = 10 * time.Millisecond
	MaxPeriod = 24 * time.Hour
)

// maxUnixMilli is the last millisecond of the year 2200. No round is due later,
// which keeps every trigger time within the range of time.Duration and RFC 3339.
const maxUnixMilli = 7_289_654_399_999

// Genesis is the root of trust of a network. Its JSON form is the network file
// that nodes and clients load.
type Genesis struct {
	FormatVersion int `json:"format_version"`
	// Time is the trigger time of round 1, in whole milliseconds.
	Time time.Time `json:"genesis_time"`
	// PeriodMillis is the time between two rounds.
	PeriodMillis uint64 `json:"period_ms"`
	// EpochRounds is the number of rounds that a new epoch is assigned.
	EpochRounds uint64 `json:"epoch_rounds"`
	// Exchange may read bids, enrol traders and change the gateways.
	Exchange Identity `json:"exchange"`
	// Roster is roster version 0.
	Roster Roster `json:"roster"`
}

// LoadGenesis reads and validates a network file.
func LoadGenesis(path string) (*Genesis, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read network file: %w", err)
	}
	genesis, err := ParseGenesis(data)
	if err != nil {
		return nil, fmt.Errorf("network file %s: %w", path, err)
	}
	return genesis, nil
}

// ParseGenesis parses and validates the contents of a network file.
func ParseGenesis(data []byte) (*Genesis, error) {
	var genesis Genesis
	if err := DecodeJSON(data, &genesis); err != nil {
		return nil, err
	}
	if err := genesis.Validate(); err != nil {
		return nil, err
	}
	return &genesis, nil
}

// DecodeJSON parses one JSON document into value. It accepts a UTF-8 byte order
// mark and refuses unknown fields and trailing data.
func DecodeJSON(data []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return fmt.Errorf("parse UTF-8 JSON: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return fmt.Errorf("parse UTF-8 JSON: unexpected data after offset %d", decoder.InputOffset())
	}
	return jsonfields.CheckNames(data)
}

// Validate checks the parameters and the initial roster.
func (g *Genesis) Validate() error {
	switch {
	case g.FormatVersion != GenesisFormatVersion:
		return fmt.Errorf("format_version is %d, expected %d", g.FormatVersion, GenesisFormatVersion)
	case g.Time.Before(time.UnixMilli(1)) || g.Time.After(time.UnixMilli(maxUnixMilli)):
		return fmt.Errorf("genesis_time %s is outside the years 1970 to 2200", g.Time.Format(time.RFC3339))
	case g.Time.Nanosecond()%int(time.Millisecond) != 0:
		return fmt.Errorf("genesis_time %s is not a whole millisecond", g.Time.Format(time.RFC3339Nano))
	case g.PeriodMillis < uint64(MinPeriod.Milliseconds()) || g.PeriodMillis > uint64(MaxPeriod.Milliseconds()):
		return fmt.Errorf("period_ms is %d, expected %d to %d", g.PeriodMillis, MinPeriod.Milliseconds(), MaxPeriod.Milliseconds())
	case g.EpochRounds == 0 || g.EpochRounds > uint64(g.GetMaxRound()):
		return fmt.Errorf("epoch_rounds is %d, expected 1 to %d", g.EpochRounds, g.GetMaxRound())
	case g.Exchange == Identity{}:
		return errors.New("exchange identity is missing")
	case g.Roster.Exchange != Identity{}:
		return errors.New("roster.exchange is not allowed in a genesis")
	case g.Roster.ProofVersion != 0:
		return errors.New("the roster of a genesis must have no proof_version; a roster change sets it")
	case g.Exchange.Validate() != nil:
		return fmt.Errorf("exchange: %w", g.Exchange.Validate())
	case g.Roster.Version != 0 || g.Roster.Previous != Hash{}:
		return fmt.Errorf("roster has version %d or a previous hash, expected version 0 and none", g.Roster.Version)
	}
	return g.Roster.Validate()
}

// ComputeID returns the network ID, which every signature in the network binds.
// It hashes the whole roster, so callers on a hot path keep the result.
func (g *Genesis) ComputeID() Hash {
	roster := g.Roster.ComputeHash()
	return digest.New("tuvalo/genesis/v1").AddUint64(uint64(g.Time.UnixMilli())).AddUint64(g.PeriodMillis).
		AddUint64(g.EpochRounds).AddFixed(g.Exchange[:]).AddFixed(roster[:]).Sum()
}

// GetPeriod returns the time between two rounds.
func (g *Genesis) GetPeriod() time.Duration {
	return time.Duration(g.PeriodMillis) * time.Millisecond
}

// GetMaxRound returns the highest valid round.
func (g *Genesis) GetMaxRound() Round {
	return Round(uint64(maxUnixMilli-g.Time.UnixMilli())/g.PeriodMillis) + 1
}

// CheckRound refuses round 0 and rounds whose trigger time is not representable.
func (g *Genesis) CheckRound(round Round) error {
	if round == 0 || round > g.GetMaxRound() {
		return fmt.Errorf("round %d is outside the valid range 1 to %d", round, g.GetMaxRound())
	}
	return nil
}

// GetTriggerTime returns the time at which round is due. A round that fails
// CheckRound is clamped to the valid range, so the result never wraps.
func (g *Genesis) GetTriggerTime(round Round) time.Time {
	round = min(max(round, 1), g.GetMaxRound())
	return time.UnixMilli(g.Time.UnixMilli() + int64(uint64(round-1)*g.PeriodMillis)).UTC()
}

// GetDueRound returns the highest round that is due at instant, or 0 before genesis.
func (g *Genesis) GetDueRound(instant time.Time) Round {
	if instant.Before(g.Time) {
		return 0
	}
	if instant.After(time.UnixMilli(maxUnixMilli)) {
		return g.GetMaxRound()
	}
	return Round(uint64(instant.UnixMilli()-g.Time.UnixMilli())/g.PeriodMillis) + 1
}

// EstimateSchedulingTime returns the time by which a schedule that ends at lastScheduled, while the round triggered is
// current, should reach round. It assumes that the schedule keeps its length, and so gains one epoch per epoch duration.
func (g *Genesis) EstimateSchedulingTime(round, lastScheduled, triggered Round) time.Time {
	epochRounds := Round(g.EpochRounds)
	epochCount := (round - min(round, lastScheduled) + epochRounds - 1) / epochRounds
	return g.GetTriggerTime(min(max(triggered+epochCount*epochRounds, 1), round))
}

// FindRoundAt returns the first round whose trigger time is not before instant,
// so a bid sealed to it stays secret at least until instant.
func (g *Genesis) FindRoundAt(instant time.Time) (Round, error) {
	if last := g.GetTriggerTime(g.GetMaxRound()); instant.Before(g.Time) || instant.After(last) {
		return 0, fmt.Errorf("time %s is outside the network's range %s to %s",
			instant.Format(time.RFC3339), g.Time.Format(time.RFC3339), last.Format(time.RFC3339))
	}
	return g.GetDueRound(instant.Add(-time.Nanosecond)) + 1, nil
}
