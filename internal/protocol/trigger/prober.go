package trigger

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// Probe asks a registry node for the highest round that it may have ticked.
type Probe struct {
	// Session is random per process, so that an answer to an earlier process is not counted.
	Session uint64
	// Sequence increases with each probe of a session, from 1.
	Sequence uint64
}

// Answer is a registry node's reply to a probe. The peer connection authenticates it.
type Answer struct {
	Probe
	// Round is a round above which the node had ticked nothing when it answered.
	Round network.Round
	// RosterVersion is the latest version that the node knows.
	RosterVersion uint64
	// AssignmentCount is the number of assignments that the node may have signed, or UnknownAssignmentCount.
	AssignmentCount uint64
}

// UnknownAssignmentCount is the answer of a node whose disk may be an old copy. Its RosterVersion may be too low as well.
const UnknownAssignmentCount = math.MaxUint64

const probeSize, answerSize = 16, 40

// Encode returns the probe's wire format.
func (p Probe) Encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, answerSize), p.Session), p.Sequence)
}

// ParseProbe reverses Probe.Encode.
func ParseProbe(encoded []byte) (Probe, error) {
	if len(encoded) != probeSize {
		return Probe{}, fmt.Errorf("probe has %d bytes, expected %d", len(encoded), probeSize)
	}
	return Probe{Session: binary.BigEndian.Uint64(encoded), Sequence: binary.BigEndian.Uint64(encoded[8:])}, nil
}

// Encode returns the answer's wire format.
func (a Answer) Encode() []byte {
	encoded := a.Probe.Encode()
	for _, field := range []uint64{uint64(a.Round), a.RosterVersion, a.AssignmentCount} {
		encoded = binary.BigEndian.AppendUint64(encoded, field)
	}
	return encoded
}

// ParseAnswer reverses Answer.Encode.
func ParseAnswer(encoded []byte) (Answer, error) {
	if len(encoded) != answerSize {
		return Answer{}, fmt.Errorf("probe answer has %d bytes, expected %d", len(encoded), answerSize)
	}
	probe, err := ParseProbe(encoded[:probeSize])
	return Answer{
		Probe:           probe,
		Round:           network.Round(binary.BigEndian.Uint64(encoded[16:])),
		RosterVersion:   binary.BigEndian.Uint64(encoded[24:]),
		AssignmentCount: binary.BigEndian.Uint64(encoded[32:]),
	}, err
}

// Prober matches answers to probes. Any number of probes may be in flight: an
// answer also counts for every earlier probe, because it was given after that
// probe was sent. A lost probe is therefore repaired by the next one.
type Prober struct {
	last    Probe
	answers map[network.Identity]Answer
}

// NewProber returns a prober for one session.
func NewProber(session uint64) *Prober {
	return &Prober{last: Probe{Session: session}, answers: map[network.Identity]Answer{}}
}

// StartProbe returns the next probe, which the caller sends to every registry node.
func (p *Prober) StartProbe() Probe {
	p.last.Sequence++
	return p.last
}

// AddAnswer records the answer of a registry node, unless it is stale or answers no probe.
func (p *Prober) AddAnswer(node network.Identity, answer Answer) {
	if answer.Session == p.last.Session && answer.Sequence <= p.last.Sequence && answer.Sequence > p.answers[node].Sequence {
		p.answers[node] = answer
	}
}

// Result bounds the registry's state at the time when a probe was started.
type Result struct {
	// Round is a round above which no trigger existed.
	Round network.Round
	// AssignmentCount is not below the number of entries that any node has served. It may be UnknownAssignmentCount.
	AssignmentCount uint64
}

// GetResult returns the result of the probe with sequence. ok is false until a
// majority of roster has answered. An answer under a later roster version does
// not count, because roster's majority need not intersect that version's.
func (p *Prober) GetResult(roster *network.Roster, sequence uint64) (result Result, ok bool) {
	rounds, counts := make([]network.Round, 0, network.MaxRegistries), make([]uint64, 0, network.MaxRegistries)
	for _, member := range roster.Registries {
		if answer, found := p.answers[member.Identity]; found && answer.Sequence >= sequence && answer.RosterVersion <= roster.Version {
			rounds, counts = append(rounds, answer.Round), append(counts, answer.AssignmentCount)
		}
	}
	majority := roster.GetRegistryMajority()
	if len(rounds) < majority {
		return Result{}, false
	}
	// The highest answer of any majority is a bound, and the lowest majority gives the tightest.
	slices.Sort(rounds)
	slices.Sort(counts)
	return Result{Round: rounds[majority-1], AssignmentCount: counts[majority-1]}, true
}
