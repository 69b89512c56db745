package client

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
)

// ErrIncomplete marks a request about a round that may lack acknowledged bids, because the
// gateways were recovered from a lost majority. Options.AcceptIncomplete reads such a round.
var ErrIncomplete = errors.New("incomplete round")

// markIncomplete wraps the gateways' refusal of such a round in ErrIncomplete.
func markIncomplete(err error) error {
	if hasDetail(err, &tuvalov1.IncompleteRounds{}) {
		return fmt.Errorf("%w: %w", ErrIncomplete, err)
	}
	return err
}

// hasDetail reports whether err is a node's refusal with a detail of message's type.
func hasDetail(err error, message proto.Message) bool {
	refusal, isRefusal := errors.AsType[*connect.Error](err)
	return isRefusal && slices.ContainsFunc(refusal.Details(), func(detail *connect.ErrorDetail) bool { return detail.Type() == string(proto.MessageName(message)) })
}

// warnOfIncompleteRounds tells a trader that it has bid in marked rounds, at most once a second.
func (c *Client) warnOfIncompleteRounds(rounds []uint64) {
	if len(rounds) == 0 {
		return
	}
	if second := time.Now().Unix(); c.warnedSecond.Swap(second) != second {
		cmp.Or(c.options.Logger, slog.Default()).Warn("the bid is stored, but its round is marked as incomplete: "+
			"submit again any bid from before the gateways' recovery, and ask the exchange whether it holds this auction", "round", rounds[0])
	}
}
