package cli

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const defaultCredentialLifetime = 90 * 24 * time.Hour

func newCredentialIssueCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "issue NAME",
		Short: "Write a credential that --key accepts in place of the root key",
		Long: "A credential works in one generation of one market, and each recovery of the gateways starts a new generation.\n" +
			"The command asks the gateways for the current one. With --generation it needs no network.",
		Args:    cobra.ExactArgs(1),
		Example: "  tuvalo credential issue settlement --scope read-bids --key exchange.key --network network.json -o settlement.credential",
	}
	loadChain := addChainFlags(command)
	keyPath := command.Flags().String("key", "", "the exchange's root key `FILE`")
	scopeNames := command.Flags().StringSlice("scope", nil, fmt.Sprintf("a `SCOPE` of %s; may be repeated", credential.Scopes))
	lifetime := command.Flags().Duration("lifetime", defaultCredentialLifetime, "how long the credential is valid, at most 8784h")
	command.Flags().String("generation", "", "the `NUMBER` that \"tuvalo credential generation\" prints (default: ask the gateways)")
	outputPath := command.Flags().StringP("output", "o", "", "the credential's new `FILE`")
	requireFlags(command, "key", "scope", "output")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		chain, err := loadChain()
		if err != nil {
			return err
		}
		rootKey, err := client.LoadKey(*keyPath)
		if err != nil {
			return err
		}
		scopes := convert.Map(*scopeNames, func(name string) client.Scope { return client.Scope(strings.ToLower(strings.TrimSpace(name))) })
		if err := credential.ValidateTerms(arguments[0], *lifetime, scopes); err != nil {
			return err
		}
		chain, generation, err := resolveGeneration(command, chain)
		if err != nil {
			return err
		}
		issued, err := credential.IssueForGeneration(rootKey, chain.ID, chain.MarketID, generation, arguments[0], *lifetime, scopes...)
		if err == nil {
			err = client.SaveCredential(*outputPath, issued)
		}
		if err != nil {
			return err
		}
		if root := network.GetIdentity(rootKey); root != chain.GetExchange() {
			printNote(command, "warning: the last known root key is %s; the credential works only while %s is the current one", chain.GetExchange(), root)
		}
		return markChanged(printCredential(command, issued))
	}
	return command
}

// resolveGeneration returns --generation or else the gateways' answer, which is nil if there is none, as on an offline machine.
// It extends chain if it reaches the network. A market's name needs that, because it may have been reused.
func resolveGeneration(command *cobra.Command, chain *network.Chain) (_ *network.Chain, generation *uint64, _ error) {
	if text, _ := command.Flags().GetString("generation"); command.Flags().Changed("generation") {
		number, err := strconv.ParseUint(strings.TrimSpace(text), 10, 64)
		if err != nil {
			return nil, nil, fmt.Errorf(`--generation is %.40q, expected the number that "tuvalo credential generation" prints`, text)
		}
		generation = &number
	}
	market, _ := command.Flags().GetString("market")
	hasMarketID := isMarketFixed(command, chain)
	if hasMarketID && generation != nil {
		return chain, generation, nil
	}
	ctx, cancel := withTimeout(command.Context(), defaultTimeout)
	defer cancel()
	connection, err := client.Connect(ctx, chain.Genesis, client.Options{Market: market})
	if err != nil && !hasMarketID {
		return nil, nil, fmt.Errorf(`%w; offline, give --market the ID that "tuvalo market list" prints`, err)
	} else if err == nil {
		defer connection.Close()
		if generation == nil {
			generation = new(uint64)
			if *generation, err = connection.GetGeneration(ctx); err == nil {
				_, _ = connection.UpdateChain(ctx) // It serves only the warning about a replaced root key.
			}
		}
		chain = connection.GetChain()
	}
	if err == nil || command.Context().Err() != nil {
		return chain, generation, err
	}
	printNote(command, "warning: the credential names no generation, so it works only if the market's gateways were never recovered; "+
		"offline, pass --generation\n%v", err)
	return chain, nil, nil
}

func newCredentialGenerationCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "generation", Short: `Print the market's generation, for "credential issue --generation" on an offline machine`, Args: cobra.NoArgs,
	}
	return attachSession(command, sessionFlags{timeout: defaultTimeout}, func(s *session, _ []string) error {
		generation, err := s.client.GetGeneration(s.ctx)
		if err != nil {
			return err
		}
		return printResult(command, map[string]any{"generation": generation, "market_id": s.client.GetChain().MarketID}, "%d", generation)
	})
}
