package witness

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// An announcement is a confirmation that does not wait for the registry's disks. It precedes the
// answers that show a close or a proof, which must go on while those disks hang.

var errBelowFence = errors.New("the gateways have restarted since this one applied its last command")

// Position is the entry behind what a gateway has read from its replica.
type Position struct{ record *record }

// ReadPosition runs read, which reads the applied state and must be idempotent, and returns the entry behind it.
func (c *Client) ReadPosition(read func()) Position {
	for {
		before := c.group.GetApplied()
		read()
		closedRound, after := c.log.GetClosedRound(), c.group.GetApplied()
		// An entry of a later term does not stand for earlier ones that a rollback may have removed in between.
		if before.Generation == after.Generation && before.Committed.Term == after.Committed.Term {
			return Position{c.newOwnRecord(after, uint64(closedRound))}
		}
	}
}

// check fails if the group may have gone on without the position, according to known.
func (p Position) check(known *record) error {
	switch order := getGeneration(known).Compare(getGeneration(p.record)); {
	case p.record.GetGroupId() == 0:
		return errors.New("this gateway has no data yet")
	case order > 0:
		return errObsolete
	case order == 0 && known.GetFenceTerm() > p.record.GetTerm():
		return errBelowFence
	}
	return nil
}

// Announce returns nil once no restore of the gateways' disks can lose position undetected.
func (c *Client) Announce(ctx context.Context, position Position) error {
	if err := position.check(c.getRecord()); err != nil {
		return err
	}
	c.learnRecord(position.record)
	if _, err := c.callMajority(ctx, transport.KindGeneration, &peerpb.GenerationRequest{Record: c.getRecord()}); err != nil {
		return err
	}
	return position.check(c.getRecord())
}

// Prepend returns message after the position, so that one transmission announces it. See Server.MergePrefix.
func (p Position) Prepend(message []byte) []byte {
	encoded, _ := proto.Marshal(p.record) // It has no string that could be invalid.
	return append(protowire.AppendBytes(nil, encoded), message...)
}

// MergePrefix takes the position from a result of Position.Prepend, and returns the message.
// It fails if the group of gateway may have gone on without that position.
func (s *Server) MergePrefix(gateway network.Identity, payload []byte) ([]byte, error) {
	market := s.runtime.Mesh.GetPeerMarket(gateway)
	position, message, err := parsePrefix(payload)
	if err != nil || market == (network.Hash{}) {
		return nil, errors.Join(fmt.Errorf("%s sent no position of a market's log", gateway), err)
	}
	if err := s.follower.CheckGateway(gateway); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := position.check(s.getRecord(market.String())); err != nil {
		return nil, err
	}
	s.mergeRecord(market.String(), position.record)
	return message, nil
}

func parsePrefix(payload []byte) (_ Position, message []byte, err error) {
	encoded, size := protowire.ConsumeBytes(payload)
	if size < 0 {
		return Position{}, nil, protowire.ParseError(size)
	}
	parsed := &record{}
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, parsed); err != nil {
		return Position{}, nil, err
	}
	return Position{parsed}, payload[size:], checkRecord(parsed)
}
