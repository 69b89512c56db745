package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	maxTraderListSize = 64 << 20
	byteOrderMark     = "\ufeff"
	traderTimeout     = time.Minute
)

// attachTraderList makes command pass the traders of its arguments and of --file to apply.
func attachTraderList(command *cobra.Command, defaultRate *uint32, apply func(*session, *client.Exchange, []client.Trader) error) *cobra.Command {
	path := command.Flags().String("file", "", "read one trader per line from `FILE`, or from standard input for -")
	return attachSession(command, sessionFlags{key: exchangeKey, timeout: traderTimeout}, func(s *session, arguments []string) error {
		exchange, err := s.client.NewExchangeWithCredential(s.credential)
		if err != nil {
			return err
		}
		var traders []client.Trader
		if *path != "" {
			data, err := readInput(command, *path, maxTraderListSize)
			if err != nil {
				return err
			}
			if traders, err = parseTraderList(string(data), *defaultRate); err != nil {
				return fmt.Errorf("trader list %s: %w", *path, err)
			}
		}
		for _, argument := range arguments {
			trader, err := parseTrader([]string{argument}, *defaultRate)
			if err != nil {
				return fmt.Errorf("trader %q: %w (\"tuvalo key show\" prints a key's identity)", argument, err)
			}
			traders = append(traders, trader)
		}
		if len(traders) == 0 {
			return errors.New("no traders: give identities or a --file that lists some")
		}
		if traders, err = removeRepeatedTraders(traders); err != nil {
			return err
		}
		return apply(s, exchange, traders)
	})
}

func removeRepeatedTraders(traders []client.Trader) (distinct []client.Trader, err error) {
	rates := make(map[network.Identity]uint32, len(traders))
	for _, trader := range traders {
		switch rate, isRepeated := rates[trader.Identity]; {
		case !isRepeated:
			distinct, rates[trader.Identity] = append(distinct, trader), trader.BidsPerSecond
		case rate != trader.BidsPerSecond:
			return nil, fmt.Errorf("trader %s is given with the rates %d and %d", trader.Identity, rate, trader.BidsPerSecond)
		}
	}
	return distinct, nil
}

// listNotEnrolled returns the identities of the traders that were not enrolled before a change.
func listNotEnrolled(traders []client.Trader, wasEnrolled []bool) []network.Identity {
	identities := []network.Identity{}
	for index, isEnrolled := range wasEnrolled {
		if !isEnrolled {
			identities = append(identities, traders[index].Identity)
		}
	}
	return identities
}

func enrollTraders(s *session, exchange *client.Exchange, traders []client.Trader) error {
	wasEnrolled, err := exchange.EnrollTradersAndReport(s.ctx, traders...)
	if err != nil {
		return err
	}
	output := map[string]int{"enrolled_count": len(traders)}
	if wasEnrolled == nil {
		return markChanged(printResult(s.command, output, "%d traders are enrolled; the gateway is too old to say how many are new", len(traders)))
	}
	newCount := len(listNotEnrolled(traders, wasEnrolled))
	output["new_count"] = newCount
	return markChanged(printResult(s.command, output,
		"enrolled %d traders (%d new, %d already enrolled)", len(traders), newCount, len(traders)-newCount))
}

func revokeTraders(s *session, exchange *client.Exchange, traders []client.Trader) error {
	identities := convert.Map(traders, func(trader client.Trader) network.Identity { return trader.Identity })
	wasEnrolled, err := exchange.RevokeTradersAndReport(s.ctx, identities...)
	if err != nil {
		return err
	}
	if wasEnrolled == nil {
		return markChanged(printResult(s.command, map[string]any{"revoked_count": nil},
			"none of the %d traders is enrolled; the gateway is too old to say how many were", len(traders)))
	}
	// A mistyped identity leaves the intended trader enrolled, so each one is named.
	notEnrolled := listNotEnrolled(traders, wasEnrolled)
	for _, identity := range notEnrolled {
		printNote(s.command, "trader %s was not enrolled in market %q", identity, s.client.GetChain().GetMarketName())
	}
	revokedCount := len(traders) - len(notEnrolled)
	if len(notEnrolled) > 0 {
		if err := s.checkMarketUnambiguous(); err != nil && revokedCount == 0 {
			return fmt.Errorf("revoked no trader: %w", err)
		} else if err != nil {
			return unknownOutcomeError{fmt.Errorf("revoked only %d of %d traders: %w", revokedCount, len(traders), err)}
		}
	}
	output := map[string]any{"revoked_count": revokedCount, "not_enrolled": notEnrolled}
	return markChanged(printResult(s.command, output, "revoked %d traders", revokedCount))
}

// checkMarketUnambiguous fails if the command has no --market, although the network has several markets.
func (s *session) checkMarketUnambiguous() error {
	if market, _ := s.command.Flags().GetString("market"); market != "" {
		return nil
	}
	chain, err := s.client.UpdateChain(s.ctx)
	if err != nil {
		return err
	}
	names := convert.Map(chain.GetLatestRoster().ListMarkets(), func(market network.Market) string { return market.GetDisplayName() })
	if len(names) > 1 {
		return fmt.Errorf("a trader that the default market lacks may be enrolled in another; select one of %q with --market", names)
	}
	return nil
}

func newTraderCommand() *cobra.Command {
	enroll := &cobra.Command{Use: "enroll [IDENTITY...]", Aliases: []string{"enrol"}, Short: "Let traders submit bids, or change their rate limits"}
	rate := enroll.Flags().Uint32("rate", 0, "bids per second of traders without a rate of their own (default: the gateway's)")
	enroll.PreRunE = func(*cobra.Command, []string) error {
		if enroll.Flags().Changed("rate") && *rate == 0 {
			return fmt.Errorf("--rate: %w", errZeroRate)
		}
		return nil
	}
	attachTraderList(enroll, rate, enrollTraders)
	revoke := attachTraderList(&cobra.Command{Use: "revoke [IDENTITY...]", Short: "Refuse traders' further bids"}, new(uint32), revokeTraders)
	list := attachSession(&cobra.Command{Use: "list", Short: "Print the enrolled traders and their rates, as \"enroll --file\" reads them", Args: cobra.NoArgs},
		sessionFlags{key: exchangeKey, timeout: traderTimeout}, listTraders)
	return newGroup("trader", "Enrol and revoke traders", enroll, revoke, list)
}

func listTraders(s *session, _ []string) error {
	exchange, err := s.client.NewExchangeWithCredential(s.credential)
	if err != nil {
		return err
	}
	traders, err := exchange.ListTraders(s.ctx)
	if err != nil {
		return err
	}
	for _, trader := range traders {
		if err := printResult(s.command, trader, "%s", formatTrader(trader)); err != nil {
			return err
		}
	}
	return nil
}
