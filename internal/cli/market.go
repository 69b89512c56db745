package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func newMarketCommand() *cobra.Command {
	return newGroup("market", "List, create and retire independent groups of gateways",
		newMarketListCommand(), newMarketCreateCommand(), newMarketRetireCommand())
}

type marketOutput struct {
	Name           string       `json:"name"`
	ID             network.Hash `json:"market_id"`
	CreatedVersion uint64       `json:"created_version"`
	State          string       `json:"state"`
	Gateways       []string     `json:"gateways"`
}

func newMarketListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "Print each market's name, ID, state and gateways", Args: cobra.NoArgs}
	showsRetired := command.Flags().Bool("retired", false, "also list retired markets, whose evidence is verified by ID")
	return attachSession(command, sessionFlags{timeout: defaultTimeout, spansMarkets: true}, func(s *session, _ []string) error {
		chain, err := s.client.UpdateChain(s.ctx)
		if err != nil {
			return err
		}
		for _, market := range describeMarkets(chain) {
			if err == nil && (market.State != "retired" || *showsRetired) {
				err = printResult(command, market, "%-16s %s  %-8s  %s",
					market.Name, market.ID, market.State, strings.Join(market.Gateways, " "))
			}
		}
		return err
	})
}

// describeMarkets returns the latest roster's markets, followed by the retired ones, newest first.
func describeMarkets(chain *network.Chain) (outputs []marketOutput) {
	latest := chain.GetLatestRoster()
	for roster, err := latest, error(nil); err == nil; roster, err = chain.GetRoster(roster.Version - 1) {
		for _, market := range roster.ListMarkets() {
			output := marketOutput{
				Name: market.GetDisplayName(), ID: market.ComputeID(chain.ID), CreatedVersion: market.CreatedVersion, State: "open",
				Gateways: convert.Map(market.Gateways, func(member network.Member) string { return member.Name }),
			}
			if roster != latest {
				output.State = "retired"
			} else if market.Retiring {
				output.State = "retiring"
			}
			if !slices.ContainsFunc(outputs, func(other marketOutput) bool { return other.ID == output.ID }) {
				outputs = append(outputs, output)
			}
		}
	}
	return outputs
}

func newMarketCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "create NAME DESCRIPTOR...", Short: "Propose a market with the described gateways", Args: cobra.MinimumNArgs(2),
		Long: "The exchange and a threshold of the keypers must approve, with \"committee approve\", and every node must be upgraded.\n" +
			"Start the new gateways with --bootstrap, before or after the last approval.",
		Example: "  tuvalo market create closing closing-*/descriptor.json --network network.json --key exchange.key",
	}
	isConfirmed := command.Flags().BoolP("yes", "y", false, "create the network's first named market without asking")
	return attachSession(command, approverFlags, func(s *session, arguments []string) error {
		name := arguments[0]
		gateways, err := loadDescriptors(arguments[1:])
		if err := errors.Join(network.CheckMarketName(name), err); err != nil {
			return err
		}
		if err := descriptor.AssignMarket(gateways, name); err != nil {
			return err
		}
		if _, _, err := listProposals(command, s); err != nil {
			return err
		}
		chain := s.client.GetChain()
		if _, exists := chain.GetLatestRoster().FindMarket(name); exists {
			return fmt.Errorf(`market %q exists; change its gateways with "tuvalo committee propose --market"`, name)
		}
		next, err := descriptor.DeriveRoster(chain, nil, gateways, 0)
		if err != nil {
			return err
		}
		if len(describeMarkets(chain)) == 1 && !*isConfirmed {
			if err := confirmFirstMarket(command); err != nil {
				return err
			}
			// The wait for the answer does not count toward --timeout.
			var cancel context.CancelFunc
			s.ctx, cancel = withTimeout(command.Context(), s.timeout)
			defer cancel()
		}
		return approveRoster(s, next)
	})
}

func confirmFirstMarket(command *cobra.Command) error {
	printNote(command, "Clients and SDKs from before markets cannot verify a roster that has one, and will stop working\n"+
		"on this network for good, in the default market too. Type \"yes\" if all of them are upgraded.")
	// A read of a terminal cannot be interrupted. After a signal it ends with the process.
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n') // A missing answer is a refusal.
		answers <- answer
	}()
	select {
	case answer := <-answers:
		if strings.EqualFold(strings.TrimSpace(answer), "yes") {
			return nil
		}
	case <-command.Context().Done():
	}
	return errors.New(`the first named market needs confirmation: answer "yes", or pass --yes`)
}

func newMarketRetireCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "retire NAME", Short: "Stop a market's admission, and remove it once its bids have expired", Args: cobra.ExactArgs(1),
		Long: "It stops admission. Acknowledged bids still open. Once they are past their retention,\n" +
			"a call with --remove removes the market, and its gateways can be stopped. Both need the exchange's approval.",
	}
	isRemoval := command.Flags().Bool("remove", false, "remove a retiring market for good; its anchors can then no longer be exported")
	isForced := command.Flags().Bool("discard-bids", false, "with --remove, ignore the bids that the market's gateways may still hold")
	return attachSession(command, approverFlags, func(s *session, arguments []string) error {
		if *isForced && !*isRemoval {
			return errors.New("--discard-bids needs --remove")
		}
		if _, _, err := listProposals(command, s); err != nil {
			return err
		}
		chain, name := s.client.GetChain(), arguments[0]
		next, err := descriptor.DeriveRetirement(chain, name, *isRemoval)
		if err != nil {
			return err
		}
		market, _ := chain.GetLatestRoster().FindMarket(name)
		if market.Retiring && !*isForced {
			if err := checkBidsExpired(s, market); err != nil {
				return fmt.Errorf("market %q is retiring, but cannot be removed yet: %w", name, err)
			}
		}
		if err := approveRoster(s, next); err != nil || market.Retiring {
			return err
		}
		printNote(command, "once the bids of market %q are past their retention, save its anchors and remove it with --remove", name)
		return nil
	})
}

// checkBidsExpired requires that a majority of the market's gateways report no retained bid, and that none reports one.
func checkBidsExpired(s *session, market network.Market) error {
	ctx, cancel := context.WithTimeout(s.ctx, s.timeout/2)
	defer cancel()
	emptyCount := 0
	for _, report := range s.client.GetStatus(ctx) {
		if report.Market != market.Name || report.Err != nil || report.Status.LastBidRound == nil {
			continue
		}
		if round := network.Round(report.Status.GetLastBidRound()); round > 0 {
			return fmt.Errorf("the bids of round %d, due at %s, are not past their retention",
				round, formatTime(s.genesis.GetTriggerTime(round)))
		}
		emptyCount++
	}
	if emptyCount <= len(market.Gateways)/2 {
		return fmt.Errorf("only %d of its %d gateways confirm that they hold no bids; if they are lost, pass --discard-bids",
			emptyCount, len(market.Gateways))
	}
	return nil
}

// assignGateways puts the gateways that "committee propose" adds into the market of --market, which must exist.
// Without that, a gateway whose descriptor names no market joins that of the removed ones.
func assignGateways(chain *network.Chain, hasMarketFlag bool, removed []string, added []descriptor.Descriptor) error {
	if !chain.IsDefaultMarket() {
		if err := descriptor.AssignMarket(added, chain.GetMarketName()); err != nil {
			return err
		}
	}
	roster, growth := chain.GetLatestRoster(), map[string]int{}
	for _, market := range append([]network.Market{{Gateways: roster.Gateways}}, roster.Markets...) {
		for _, gateway := range market.Gateways {
			if slices.Contains(removed, gateway.Name) {
				growth[market.Name]--
			}
		}
	}
	vacatedMarkets := slices.Collect(maps.Keys(growth))
	for index := range added {
		member := &added[index]
		if member.Role != network.RoleGateway {
			continue
		}
		if member.Market == "" && !hasMarketFlag && len(vacatedMarkets) == 1 {
			member.Market = vacatedMarkets[0]
		}
		if _, exists := roster.FindMarket(member.Market); !exists {
			return fmt.Errorf(`gateway %q belongs to market %q, which does not exist; see "tuvalo market create"`,
				member.Name, member.Market)
		}
		growth[member.Market]++
	}
	return checkGrowth(growth)
}

// checkGrowth refuses a replacement that ends in another market, where the successor's key would have to stay.
// growth maps a market's name to the change of its gateway count.
func checkGrowth(growth map[string]int) error {
	var shrinking, growing string
	for _, name := range slices.Sorted(maps.Keys(growth)) {
		description := fmt.Sprintf("market %q", name)
		if name == "" {
			description = "the default market"
		}
		if growth[name] < 0 {
			shrinking = description
		} else if growth[name] > 0 {
			growing = description
		}
	}
	if shrinking == "" || growing == "" {
		return nil
	}
	return fmt.Errorf("%s would lose a gateway and %s would gain one; change one market in each proposal", shrinking, growing)
}

// describeMarketChanges tells an approver what next does to the markets, apart from their members.
func describeMarketChanges(current, next *network.Roster) (changes []string) {
	for _, market := range next.Markets {
		before, exists := current.FindMarket(market.Name)
		if !exists {
			changes = append(changes, "create market "+market.Name)
		}
		if market.Retiring && !before.Retiring {
			changes = append(changes, "stop admission in market "+market.Name)
		} else if before.Retiring && !market.Retiring {
			changes = append(changes, "resume admission in market "+market.Name)
		}
	}
	for _, market := range current.Markets {
		if _, remains := next.FindMarket(market.Name); !remains {
			changes = append(changes, "remove market "+market.Name)
		}
	}
	return changes
}

// guardMarket adds --market to a command that has --admin, which then acts only on a gateway of that market.
func guardMarket(command *cobra.Command) *cobra.Command {
	market := command.Flags().String("market", "", "fail unless --admin is a gateway of the market with this `NAME` or ID")
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if adminURL, _ := command.Flags().GetString("admin"); *market != "" {
			if err := checkGatewayMarket(command.Context(), adminURL, *market); err != nil {
				return err
			}
		}
		return run(command, arguments)
	}
	return command
}

func checkGatewayMarket(ctx context.Context, adminURL, market string) error {
	ctx, cancel := withTimeout(ctx, defaultTimeout)
	defer cancel()
	target := strings.TrimRight(adminURL, "/") + "/markets/" + url.PathEscape(market)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	if err := cmp.Or(network.CheckURL(adminURL), err); err != nil {
		return err
	}
	response, err := node.NewAdminClient().Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s is not the admin listener of a gateway of market %.80q (%s)", adminURL, market, response.Status)
	}
	return nil
}
