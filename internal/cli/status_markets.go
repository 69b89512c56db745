package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// The health of a market, from the worst to the best.
const (
	healthNotOpening = "not_opening"
	healthNotReady   = "not_ready"
	healthLimited    = "limited"
	healthUnanchored = "unanchored"
	healthOK         = "ok"
)

type marketStatusOutput struct {
	Name              string       `json:"market"`
	ID                network.Hash `json:"market_id"`
	Health            string       `json:"health"`
	IsRetiring        bool         `json:"retiring,omitempty"`
	SpareGatewayCount int          `json:"spare_gateways"`
	// RecentRoundCount is 0, and SpareSignerCount nil, if no gateway reports on anchors.
	RecentRoundCount   uint32 `json:"recent_round_count"`
	AnchoredCount      uint32 `json:"anchored_count"`
	SpareSignerCount   *int   `json:"spare_anchor_signers,omitempty"`
	CutoffMarginMillis *int   `json:"cutoff_margin_ms,omitempty"`
	NeededMarginMillis *int   `json:"needed_margin_ms,omitempty"`
	// LimitingGateways are those whose links or disks make others refuse bids.
	LimitingGateways []string          `json:"intake_limited_by,omitempty"`
	IncompleteRounds roundRanges       `json:"incomplete_rounds,omitempty"`
	Consumers        []client.Consumer `json:"consumers,omitempty"`
	// Causes explains Health.
	Causes []string `json:"causes,omitempty"`
}

// summarizeMarkets describes each market that has a gateway among reports.
func summarizeMarkets(chain *network.Chain, reports []client.NodeReport) (markets []marketStatusOutput) {
	for _, market := range chain.GetLatestRoster().ListMarkets() {
		var voters []*tuvalov1.NodeStatus
		voterCount := 0
		for _, report := range reports {
			if report.Role != network.RoleGateway || report.Market != market.Name || report.Member.NonVoting {
				continue
			}
			if voterCount++; report.Err == nil {
				voters = append(voters, report.Status)
			}
		}
		if voterCount == 0 {
			continue
		}
		output := marketStatusOutput{Name: market.GetDisplayName(), ID: market.ComputeID(chain.ID), IsRetiring: market.Retiring}
		output.addOpening(voters, voterCount/2+1, chain.Genesis)
		output.addIntake(voters)
		output.addAnchors(voters)
		output.addConsumers(voters)
		output.Health = cmp.Or(output.Health, healthOK)
		markets = append(markets, output)
	}
	return markets
}

// addConsumers takes the report of the leader if that has answered, because another voter may be cut off.
func (m *marketStatusOutput) addConsumers(voters []*tuvalov1.NodeStatus) {
	for _, status := range voters {
		if m.Consumers == nil || status.GetRaftState() == "leader" {
			m.Consumers = nil
			for _, consumer := range status.GetConsumers() {
				m.Consumers = append(m.Consumers, client.DecodeConsumer(consumer))
			}
		}
		if status.GetRaftState() == "leader" {
			return
		}
	}
}

// addFinding is called in order of severity.
func (m *marketStatusOutput) addFinding(health, cause string) {
	m.Health, m.Causes = cmp.Or(m.Health, health), append(m.Causes, cause)
}

func (m *marketStatusOutput) addOpening(voters []*tuvalov1.NodeStatus, majority int, genesis *network.Genesis) {
	var votingCount, readyCount int
	var leader *tuvalov1.NodeStatus
	for _, status := range voters {
		if state := status.GetRaftState(); state == "leader" || state == "follower" {
			if votingCount++; isReady(status) {
				readyCount++
			}
		}
		// A deposed leader may not know of its successor yet.
		if status.GetRaftState() == "leader" && status.GetRaftTerm() >= leader.GetRaftTerm() {
			leader = status
		}
		if ranges := status.GetIncompleteRounds(); len(ranges) > 0 {
			m.IncompleteRounds = readRoundRanges(ranges)
		}
	}
	// If none is ready, the cause is shared, such as a lack of triggers.
	m.SpareGatewayCount = cmp.Or(readyCount, votingCount) - majority
	switch {
	case votingCount < majority:
		m.addFinding(healthNotOpening, fmt.Sprintf("%d gateways can vote, and %d are needed", votingCount, majority))
	case leader == nil:
		m.addFinding(healthNotOpening, "the gateways have no leader")
	case node.IsBacklogLate(genesis, leader.GetUnclosedRoundCount()):
		m.addFinding(healthNotOpening, fmt.Sprintf("%d released rounds are not closed", leader.GetUnclosedRoundCount()))
	case len(leader.GetProblems()) > 0 && !slices.ContainsFunc(voters, isReady):
		m.addFinding(healthNotReady, "no gateway is ready: "+leader.GetProblems()[0])
	}
	if leader != nil {
		m.CutoffMarginMillis = new(int(leader.GetCutoffMarginMs()))
	}
}

func isReady(status *tuvalov1.NodeStatus) bool { return len(status.GetProblems()) == 0 }

func (m *marketStatusOutput) addIntake(voters []*tuvalov1.NodeStatus) {
	if !slices.ContainsFunc(voters, (*tuvalov1.NodeStatus).GetIntakeLimited) {
		return
	}
	for _, status := range voters {
		if peer := status.GetIntakeLimitingPeer(); peer != "" && !slices.Contains(m.LimitingGateways, peer) {
			m.LimitingGateways = append(m.LimitingGateways, peer)
		}
	}
	m.addFinding(healthLimited, "intake is limited by the link or disk of "+cmp.Or(strings.Join(m.LimitingGateways, ", "), "a gateway"))
}

// addAnchors takes the best figure of any gateway, because one gateway's offer is enough for an anchor.
func (m *marketStatusOutput) addAnchors(voters []*tuvalov1.NodeStatus) {
	var causes []string
	for _, status := range voters {
		if needed := int(status.GetNeededMarginMs()); needed > 0 && (m.NeededMarginMillis == nil || needed < *m.NeededMarginMillis) {
			m.NeededMarginMillis = &needed
		}
		anchors := status.GetAnchors()
		if anchors == nil {
			continue
		}
		causes = append(causes, anchors.GetFailureCause())
		if cmp.Or(cmp.Compare(anchors.GetRoundCount(), m.RecentRoundCount), cmp.Compare(anchors.GetAnchoredCount(), m.AnchoredCount)) > 0 {
			m.RecentRoundCount, m.AnchoredCount = anchors.GetRoundCount(), anchors.GetAnchoredCount()
		}
		if spare := int(anchors.GetSignerCount()) - int(anchors.GetThreshold()); m.SpareSignerCount == nil || spare > *m.SpareSignerCount {
			m.SpareSignerCount = &spare
		}
	}
	// A gateway that has just restarted has seen too few rounds to report a failure.
	failures := slices.DeleteFunc(slices.Clone(causes), func(cause string) bool { return cause == "" })
	if 2*len(failures) > len(causes) {
		m.addFinding(healthUnanchored, failures[0])
	}
}

// limitSpareSigners counts only the ready registry nodes of roster, unless none is ready. A gateway does not see their other problems.
// A node that latest has removed has left its replication group and is never ready, so it counts if it answers.
func limitSpareSigners(markets []marketStatusOutput, roster, latest *network.Roster, reports []client.NodeReport) {
	readyCount := 0
	for _, report := range reports {
		_, isSigner := roster.FindMember(network.RoleRegistry, report.Member.Identity)
		_, isListed := latest.FindMember(network.RoleRegistry, report.Member.Identity)
		if isSigner && report.Err == nil && (isReady(report.Status) || !isListed) {
			readyCount++
		}
	}
	for _, market := range markets {
		if readyCount > 0 && market.SpareSignerCount != nil {
			*market.SpareSignerCount = min(*market.SpareSignerCount, readyCount-proof.GetAnchorThreshold(roster))
		}
	}
}

// writeMarketRows writes tab-separated cells.
func writeMarketRows(table io.Writer, markets []marketStatusOutput) {
	formatOptional := func(value *int, unit string) string {
		if value == nil {
			return "-"
		}
		return fmt.Sprintf("%d%s", *value, unit)
	}
	fmt.Fprintln(table, "MARKET\tHEALTH\tSPARE GATEWAYS\tANCHORED\tSPARE ANCHOR SIGNERS\tMARGIN\tNEEDED\tNOTES")
	for _, market := range markets {
		anchored, notes := "-", slices.Clone(market.Causes)
		if market.RecentRoundCount > 0 {
			anchored = fmt.Sprintf("%d/%d", market.AnchoredCount, market.RecentRoundCount)
		}
		if market.IsRetiring {
			notes = append(notes, "retiring")
		}
		if len(market.IncompleteRounds) > 0 {
			notes = append(notes, fmt.Sprintf("rounds %s may lack acknowledged bids", market.IncompleteRounds))
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%s\t%s\t%s\n", market.Name, market.Health, market.SpareGatewayCount, anchored,
			formatOptional(market.SpareSignerCount, ""), formatOptional(market.CutoffMarginMillis, "ms"),
			formatOptional(market.NeededMarginMillis, "ms"), joinNotes(notes))
	}
}

// joinNotes keeps a node's text within one cell.
func joinNotes(notes []string) string {
	return strings.Join(strings.Fields(strings.Join(notes, "; ")), " ")
}
