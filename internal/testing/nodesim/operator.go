package nodesim

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	adviceInterval = time.Second
	adminTimeout   = 15 * time.Second
)

// advicePattern captures the flag and the first word of the node's name.
var advicePattern = regexp.MustCompile(`"tuvalo admin recover ?([a-z-]*)" at ([\w-]+)`)

const ignoreUnreachableFlag, discardLostRoundsFlag = "--ignore-unreachable", "--discard-lost-rounds"

// followAdvice runs each recovery that the status of a member of selected advises, until the run ends.
func (s *simulation) followAdvice(selected *group) {
	for ; ; time.Sleep(adviceInterval) {
		target, flag := s.findAdvice(selected)
		switch {
		case target == nil || !target.isRunning():
		case flag == ignoreUnreachableFlag && (!s.plan.ignoresUnreachable || selected.loss == nil || target.isWiped):
			// The advice is first to start the unreachable nodes, and every fault ends.
		case flag == discardLostRoundsFlag && selected.loss == nil:
			// A majority has the rounds, so the node must get them without an operator.
		default:
			// Only the command finds out that a damaged survivor lacks rounds. Without such damage, its refusal is wrong.
			err := s.recoverGroup(target, flag)
			isDamaged := slices.ContainsFunc(selected.listMembers(), func(member *machine) bool { return len(member.damagedSegments) > 0 })
			if flag == "" && selected.loss != nil && isDamaged && strings.Contains(fmt.Sprint(err), "pass "+discardLostRoundsFlag) {
				_ = s.recoverGroup(target, discardLostRoundsFlag) // The next advice follows a failure.
			}
		}
	}
}

func (s *simulation) findAdvice(selected *group) (target *machine, flag string) {
	members := s.cluster.listActive().filter(func(member *machine) bool { return member.group == selected })
	for _, adviser := range members {
		for _, text := range slices.Concat(adviser.getStatus().GetProblems(), adviser.getStatus().GetWarnings()) {
			// Advice without a flag gives up the least, and so takes precedence.
			if match := advicePattern.FindStringSubmatch(text); match != nil && (target == nil || (flag != "" && match[1] == "")) {
				named := members.filter(func(member *machine) bool { return member.Name == match[2] })
				// "this gateway" and "one registry" are not names.
				target, flag = append(named, adviser)[0], match[1]
			}
		}
	}
	return target, flag
}

// runAdminCommand calls the admin listener from the node's own machine, and prints the outcome.
func (s *simulation) runAdminCommand(target *machine, command string, call func(context.Context, *http.Client, string) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), adminTimeout)
	defer cancel()
	s.printEvent("operator at %s: %s", target.Name, command)
	err := call(ctx, node.NewAdminClientWithDialer(target.host.DialContext), "http://"+target.config.AdminListen)
	s.printEvent("operator at %s: %s returns %q", target.Name, command, fmt.Sprint(err))
	return err
}

func (s *simulation) recoverGroup(target *machine, flag string) error {
	selected := target.group
	if selected.role == network.RoleGateway && selected.loss != nil {
		s.recordHeldProofs(cmp.Or(selected.market, network.DefaultMarketName))
	}
	loss := selected.loss
	if loss != nil && flag == ignoreUnreachableFlag {
		// The operator gives up what only the other nodes hold.
		loss.StartedAt = cmp.Or(loss.StartedAt, checker.Now())
		for _, member := range selected.listMembers() {
			if member != target && (!member.isUsable() || !target.isUsable() || !member.hasTimelyDisk() || !s.areConnected(member.host, target.host)) {
				loss.LostNames = append(loss.LostNames, member.Name)
			}
		}
	}
	request := &tuvalov1.RecoverGroupRequest{IgnoreUnreachable: flag == ignoreUnreachableFlag, DiscardLostRounds: flag == discardLostRoundsFlag}
	selected.runningCommandCount++
	defer func() { selected.runningCommandCount-- }()
	err := s.runAdminCommand(target, "admin recover "+flag, func(ctx context.Context, admin *http.Client, url string) error {
		_, err := tuvalov1connect.NewRecoveryServiceClient(admin, url).RecoverGroup(ctx, connect.NewRequest(request))
		return err
	})
	if err == nil && loss == nil && selected.loss == nil {
		s.reportViolation("unnecessary_recovery", "%s has recovered the %s, although a majority had its data", target.Name, selected.name)
	}
	return err
}

// requestRecoveries tries a recovery at random nodes, whatever their status advises. A node must refuse one that would lose data.
func (s *simulation) requestRecoveries(current *step) {
	selected := drawElement(current.random, s.cluster.registry, s.drawMarket(current))
	for _, target := range selected.listMembers().shuffle(current.random) {
		go func() { _ = s.recoverGroup(target, "") }() // Most nodes refuse.
		time.Sleep(current.duration / 8)
	}
}

// declareLost tells the running members of a group not to wait for those that are down. The runbook allows
// that if those hold no only copy, which is certain only in a run in which no node loses data.
func (s *simulation) declareLost(*step) {
	if slices.ContainsFunc(s.plan.steps, func(planned *step) bool { return planned.action.losesData }) {
		return
	}
	for _, absent := range s.cluster.listActive() {
		if absent.process != nil || (absent.Role != network.RoleRegistry && absent.Role != network.RoleGateway) {
			continue
		}
		for _, target := range absent.group.listMembers().filter((*machine).isRunning) {
			// A node may refuse, for example if the absent one has returned.
			_ = s.runAdminCommand(target, "admin declare-lost "+absent.Name, func(ctx context.Context, admin *http.Client, url string) error {
				request := connect.NewRequest(&tuvalov1.DeclareReplicaLostRequest{Name: absent.Name})
				_, err := tuvalov1connect.NewReplicaAdminServiceClient(admin, url).DeclareReplicaLost(ctx, request)
				return err
			})
		}
	}
}

func (s *simulation) requestDKG(current *step) {
	// A registry without a leader may refuse.
	_ = s.runAdminCommand(drawElement(current.random, s.cluster.registry.listMembers()...), "admin request-dkg",
		func(ctx context.Context, admin *http.Client, url string) error {
			_, err := tuvalov1connect.NewRegistryAdminServiceClient(admin, url).RequestDkg(ctx, connect.NewRequest(&tuvalov1.RequestDkgRequest{}))
			return err
		})
}
