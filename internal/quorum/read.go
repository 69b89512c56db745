package quorum

import (
	"context"
	"errors"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// checkAnswer fails if the keyper knows of a takeover after serving, or of members whose entries this node would not trust.
func (c *Client) checkAnswer(serving *network.Roster, request *peerpb.QuorumRequest, answer *peerpb.QuorumResponse) error {
	if answer.GetCommitteeVersion() > serving.Version {
		return fmt.Errorf("its serving committee is that of roster version %d, expected %d", answer.GetCommitteeVersion(), serving.Version)
	}
	if own := c.topology.GetRosterVersion(); (request.GetQuery() != nil || len(answer.GetEntries()) > 0) && answer.GetRosterVersion() > own {
		return fmt.Errorf("it has roster version %d, expected %d", answer.GetRosterVersion(), own)
	}
	return nil
}

// fetchEntries returns the trusted entries of serving, and of each of predecessors that it has not copied. It may return some with an error.
func (c *Client) fetchEntries(ctx context.Context, serving *network.Roster, predecessors []*network.Roster, request *peerpb.QuorumRequest) ([]*entry, error) {
	answers, err := c.collectAnswers(ctx, serving, serving, request)
	if err != nil {
		return nil, err
	}
	entries := c.selectTrusted(serving, answers)
	for _, committee := range predecessors {
		copierCount := 0
		for _, answer := range answers {
			if answer.GetHandoverVersion() > committee.Version {
				copierCount++
			}
		}
		// One of that many is correct, and has returned the predecessor's entries.
		if copierCount >= getMinimum(serving) {
			continue
		}
		earlier, err := c.collectAnswers(ctx, committee, serving, &peerpb.QuorumRequest{Query: request.GetQuery()})
		if err != nil {
			return entries, fmt.Errorf("read the previous committee, of roster version %d: %w", committee.Version, err)
		}
		entries = append(entries, c.selectTrusted(committee, earlier)...)
	}
	return entries, nil
}

// listCommittees returns the committees that a read needs.
func (c *Client) listCommittees() (serving *network.Roster, predecessors []*network.Roster, err error) {
	if serving, err = c.GetServingCommittee(); err == nil {
		predecessors, err = c.topology.ListPredecessors(serving)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrNoQuorum, err)
	}
	return serving, predecessors, nil
}

// collectAnswers sends request to committee, which is serving or precedes it. A threshold must answer within CallTimeout.
func (c *Client) collectAnswers(ctx context.Context, committee, serving *network.Roster, request *peerpb.QuorumRequest) ([]*peerpb.QuorumResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	keypers := listKeypers(committee, c.isConnected)
	if err := checkCount(committee, len(keypers), committee.Threshold, nil); err != nil {
		return nil, err
	}
	var answers []*peerpb.QuorumResponse
	var cause error
	unreadableCount := 0
	for result := range transport.CallAll(ctx, keypers, c.newCall(request)) {
		err := result.Err
		switch {
		case err != nil:
		case committee != serving && result.Value.GetCommitteeVersion() <= committee.Version:
			// It could still confirm the write of a member that has missed the takeover too.
			err = errors.New("it does not know of the takeover")
		default:
			err = c.checkAnswer(serving, request, result.Value)
		}
		// An unreadable keyper counts like a wiped one, but only as often as keypers may be faulty.
		if err == nil && result.Value.GetIsUnreadable() {
			if unreadableCount++; unreadableCount >= getMinimum(committee) {
				err = errUnreadable
			}
		}
		if err != nil {
			cause = err
		} else {
			answers = append(answers, result.Value)
		}
	}
	return answers, checkCount(committee, len(answers), committee.Threshold, cause)
}
