package auctionlog

import (
	"context"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Survey is one attempt to fetch the final records of a quorum of role, which is keyper or registry.
// It returns the record after them that one of that quorum has signed, or nil.
//
// The keypers' quorum shares a correct node with the voters of each final record. So a record that was final
// before the call is now in the copy or is the result, unless the result ends a handover.
func (l *Log) Survey(ctx context.Context, role network.Role) (*auction.Certificate, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	peers := l.follower.ListPeers(role)
	if l.host.Role == role {
		peers = append(peers, l.host.Self)
	}
	var answered []network.Identity
	var highest *auction.Certificate
	var cause error
	for result := range transport.CallAll(ctx, peers, func(ctx context.Context, peer network.Identity) (*auction.Certificate, error) {
		return l.fetchSignerStatus(ctx, peer, role)
	}) {
		if result.Err != nil {
			cause = result.Err
			continue
		}
		if signed := result.Value; signed != nil && (highest == nil || signed.Index > highest.Index) {
			highest = signed
		}
		if answered = append(answered, result.Peer); l.checkQuorum(role, answered) == nil {
			break
		}
	}
	if err := l.checkQuorum(role, answered); err != nil && cause != nil {
		return nil, fmt.Errorf("%w; one failed with %.200q", err, cause.Error())
	} else if err != nil || highest == nil || highest.Index <= l.GetIndex() {
		return nil, err
	}
	return highest, nil
}

// fetchSignerStatus returns once the copy has the records that peer claims, so a false claim is no answer.
func (l *Log) fetchSignerStatus(ctx context.Context, peer network.Identity, role network.Role) (*auction.Certificate, error) {
	status, err := transport.NewCall[peerpb.AuctionSignerStatus](l.caller, transport.KindAuctionSignerStatus, &peerpb.AuctionHead{})(ctx, peer)
	if err != nil {
		return nil, err
	}
	if err := l.FetchThrough(ctx, peer, status.GetHeadIndex()); err != nil || len(status.GetSignedRecord()) == 0 {
		return nil, err
	}
	signed, err := auction.ParseCertificate(status.GetSignedRecord())
	if err != nil || signed.Index <= l.GetIndex() {
		return nil, err
	}
	verify := signed.VerifySigned
	if role == network.RoleRegistry {
		verify = signed.VerifyProbed
	}
	if err := verify(l.follower.GetChain()); err != nil {
		return nil, err
	}
	return signed, l.FetchThrough(ctx, peer, signed.Index-1)
}

func (l *Log) checkQuorum(role network.Role, answered []network.Identity) error {
	rosters, err := l.listSurveyedRosters(role)
	for _, roster := range rosters {
		members, minimum, count := roster.GetMembers(role), auction.GetQuorumSize(roster, role), 0
		for _, member := range members {
			if slices.Contains(answered, member.Identity) {
				count++
			}
		}
		if count < minimum {
			return fmt.Errorf("read the auction log: %d of the %d %s nodes of roster version %d have answered, expected %d", count, len(members), role, roster.Version, minimum)
		}
	}
	return err
}

// SurveyNeedsCommittee reports whether a Survey of the keypers needs a quorum of a roster version that isSelected accepts.
func (l *Log) SurveyNeedsCommittee(isSelected func(rosterVersion uint64) bool) bool {
	rosters, _ := l.listSurveyedRosters(network.RoleKeyper) // An error leaves none.
	return slices.ContainsFunc(rosters, func(roster *network.Roster) bool { return isSelected(roster.Version) })
}

func (l *Log) listSurveyedRosters(role network.Role) ([]*network.Roster, error) {
	chain := l.follower.GetChain()
	if role == network.RoleRegistry {
		return []*network.Roster{chain.GetLatestRoster()}, nil
	}
	if takeover, roster := l.GetTakeover(); takeover != nil {
		return []*network.Roster{roster}, nil
	}
	if committee := l.getCommittee(); committee != nil {
		return []*network.Roster{committee}, nil
	}
	// Without a record the log's committee is unknown, but it is not retired.
	oldest, err := chain.GetRoster(l.follower.GetOldestRosterVersion())
	if err != nil {
		return nil, err
	}
	return []*network.Roster{oldest, l.follower.GetNewestCommittee()}, nil
}

func (c *Copy) getCommittee() (committee *network.Roster) {
	c.View(func(state *auction.State) { committee = state.GetCommittee() })
	return committee
}
