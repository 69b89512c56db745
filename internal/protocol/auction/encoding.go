package auction

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	formatVersion = 1
	// substitutedVersion is the format of a certificate that has a Substitute.
	substitutedVersion = 2
	maxNameSize        = 63
)

const (
	kindChange = iota + 1
	kindLock
	kindSharing
	kindOmission
	kindErasure
	kindTakeover
)

func (*Change) getKind() uint8   { return kindChange }
func (*Lock) getKind() uint8     { return kindLock }
func (*Sharing) getKind() uint8  { return kindSharing }
func (*Omission) getKind() uint8 { return kindOmission }
func (*Erasure) getKind() uint8  { return kindErasure }
func (*Takeover) getKind() uint8 { return kindTakeover }

// codec either appends each visited field to data or fills it from data. One list of
// fields per type thus defines both directions. Encoding does not write to a field.
type codec struct {
	data      []byte
	isParsing bool
	err       error
}

type encodable interface{ visitFields(*codec) }

func encode(value encodable) []byte {
	var c codec
	value.visitFields(&c)
	return c.data
}

func parse(name string, data []byte, value encodable) error {
	c := codec{data: data, isParsing: true}
	if value.visitFields(&c); len(c.data) > 0 {
		c.recordError(fmt.Errorf("%d trailing bytes", len(c.data)))
	}
	if c.err != nil {
		return fmt.Errorf("parse auction %s: %w: %w", name, ErrMalformed, c.err)
	}
	return nil
}

// Encode returns the command's only encoding.
func (c *SignedCommand) Encode() []byte { return encode(c) }

// ParseCommand reverses SignedCommand.Encode. It checks only the layout.
func ParseCommand(data []byte) (command SignedCommand, err error) {
	err = parse("command", data, &command)
	return command, err
}

// Encode returns the certificate's only encoding.
func (c *Certificate) Encode() []byte { return encode(c) }

// ParseCertificate reverses Certificate.Encode. It checks only the layout.
func ParseCertificate(data []byte) (*Certificate, error) {
	certificate := &Certificate{}
	if err := parse("record", data, certificate); err != nil {
		return nil, err
	}
	return certificate, nil
}

func (c *codec) recordError(err error) { c.err = cmp.Or(c.err, err) }

func (c *codec) visitBytes(field []byte) {
	switch {
	case !c.isParsing:
		c.data = append(c.data, field...)
	case len(c.data) < len(field):
		c.recordError(io.ErrUnexpectedEOF)
	default:
		c.data = c.data[copy(field, c.data):]
	}
}

func visitIntegers[T ~uint8 | ~uint16 | ~uint64](c *codec, fields ...*T) {
	for _, field := range fields {
		var buffer [8]byte
		binary.BigEndian.PutUint64(buffer[:], uint64(*field))
		if c.visitBytes(buffer[len(buffer)-binary.Size(*field):]); c.isParsing {
			*field = T(binary.BigEndian.Uint64(buffer[:]))
		}
	}
}

func visitList[T any](c *codec, name string, list *[]T, maxCount int, visitItem func(*T)) {
	count := uint16(len(*list))
	if visitIntegers(c, &count); c.isParsing && int(count) > maxCount {
		c.recordError(fmt.Errorf("%d %s, expected at most %d", count, name, maxCount))
	}
	for i := 0; i < int(count) && c.err == nil; i++ {
		if c.isParsing {
			*list = append(*list, *new(T))
		}
		visitItem(&(*list)[i])
	}
}

func (c *codec) visitString(name string, field *string, maxSize int) {
	text := []byte(*field)
	size := uint16(len(text))
	if visitIntegers(c, &size); !c.isParsing {
		c.visitBytes(text)
	} else if int(size) > maxSize {
		c.recordError(fmt.Errorf("%s has %d bytes, expected at most %d", name, size, maxSize))
	} else {
		text = make([]byte, size)
		c.visitBytes(text)
		*field = string(text)
	}
}

func (c *codec) visitVotes(votes *[]network.Vote) {
	visitList(c, "votes", votes, network.MaxKeypers, func(vote *network.Vote) {
		visitIntegers(c, &vote.Index)
		c.visitBytes(vote.Signature[:])
	})
}

func (c *codec) visitOperation(operation *Operation) {
	if !c.isParsing {
		visitIntegers(c, new((*operation).getKind()))
		(*operation).visitFields(c)
		return
	}
	var kind uint8
	switch visitIntegers(c, &kind); kind {
	case kindChange:
		*operation = &Change{}
	case kindLock:
		*operation = &Lock{}
	case kindSharing:
		*operation = &Sharing{}
	case kindOmission:
		*operation = &Omission{}
	case kindErasure:
		*operation = &Erasure{}
	case kindTakeover:
		*operation = &Takeover{}
	default:
		c.recordError(fmt.Errorf("unknown operation kind %d", kind))
		return
	}
	(*operation).visitFields(c)
}

func (d *Definition) visitFields(c *codec) {
	c.visitBytes(d.MarketID[:])
	c.visitString("name", &d.Name, maxNameSize)
	c.visitBytes(d.PublicKey[:])
	visitIntegers(c, &d.Terms.EarliestRound, &d.Terms.LatestRound)
	visitIntegers(c, &d.Terms.BeforeClose, &d.Terms.AfterClose)
}

func (c *Command) visitFields(fields *codec) {
	c.Definition.visitFields(fields)
	visitIntegers(fields, &c.Version)
	visitIntegers(fields, &c.Action)
	visitIntegers(fields, &c.ClosingRound, &c.OpeningRound, &c.LastRound)
}

func (c *SignedCommand) visitFields(fields *codec) {
	c.Command.visitFields(fields)
	fields.visitString("grant", &c.SignedGrant, maxGrantSize)
	fields.visitBytes(c.Signature[:])
}

func (c *Change) visitFields(fields *codec) {
	visitIntegers(fields, &c.Auction)
	c.SignedCommand.visitFields(fields)
}

func (l *Lock) visitFields(c *codec) {
	visitIntegers(c, &l.Number)
	visitIntegers(c, &l.Auction)
	c.visitBytes(l.Identity[:])
	visitIntegers(c, &l.Version)
	visitIntegers(c, &l.OpeningRound)
	visitList(c, "closing rounds", &l.ClosingRounds, MaxClosingRounds, func(round *network.Round) { visitIntegers(c, round) })
	visitIntegers(c, &l.Epoch)
	c.visitBytes(l.EpochHash[:])
}

func (s *Sharing) visitFields(c *codec) {
	record := &s.Record
	visitIntegers(c, &record.Epoch)
	visitIntegers(c, &record.RosterVersion)
	c.visitBytes(record.RosterHash[:])
	c.visitBytes(record.PublicKey[:])
	visitList(c, "verification keys", &record.VerificationKeys, network.MaxKeypers, func(key *network.G1) { c.visitBytes(key[:]) })
	c.visitVotes(&s.Endorsements)
}

func (o *Omission) visitFields(c *codec) { c.visitBytes(o[:]) }

func (e *Erasure) visitFields(c *codec) {
	visitIntegers(c, &e.Epoch)
	c.visitVotes(&e.Approvals)
}

func (t *Takeover) visitFields(c *codec) {
	visitIntegers(c, &t.RosterVersion)
	c.visitVotes(&t.Approvals)
}

func (h *Header) visitFields(c *codec) {
	visitIntegers(c, &h.Index)
	c.visitBytes(h.Previous[:])
	visitIntegers(c, &h.Round)
	visitIntegers(c, &h.RosterVersion, &h.CommitteeVersion, &h.SuccessorVersion)
}

func (c *Certificate) visitFields(fields *codec) {
	version := uint8(formatVersion)
	if c.Substitute != nil {
		version = substitutedVersion
	}
	if visitIntegers(fields, &version); version == substitutedVersion && fields.isParsing {
		c.Substitute = &Takeover{}
	} else if version != formatVersion && fields.isParsing {
		fields.recordError(fmt.Errorf("format version %d, expected %d or %d", version, formatVersion, substitutedVersion))
	}
	c.Header.visitFields(fields)
	visitList(fields, "operations", &c.Operations, MaxOperationCount, fields.visitOperation)
	fields.visitVotes(&c.ProbeVotes)
	visitIntegers(fields, &c.RegistryVersion)
	fields.visitVotes(&c.RegistryVotes)
	fields.visitVotes(&c.CommitteeVotes)
	fields.visitVotes(&c.SuccessorVotes)
	if c.Substitute != nil {
		c.Substitute.visitFields(fields)
	}
}
