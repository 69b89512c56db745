package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func newCredentialCommand() *cobra.Command {
	return newGroup("credential", "Delegate, revoke and rotate the exchange's access",
		newCredentialIssueCommand(), newCredentialGenerationCommand(), newCredentialShowCommand(), newCredentialRevokeCommand(), newRotateRootCommand())
}

func printCredential(command *cobra.Command, holder client.Credential) error {
	grant, err := holder.ReadGrant()
	if err != nil {
		return err
	}
	if grant.IsRoot() {
		return errors.New(`the file holds a plain key, not a delegated credential; see "tuvalo key show"`)
	}
	generation := "none"
	if grant.Generation != nil {
		generation = fmt.Sprint(*grant.Generation)
	}
	return printResult(command, grant, "name     %s\nID       %s\nscopes   %s\nexpires  %s\nissuer   %s\nmarket   %s\ngeneration %s",
		grant.Name, grant.ID, strings.Trim(fmt.Sprint(grant.Scopes), "[]"), formatTime(grant.ExpiresAt), grant.Issuer, grant.MarketID, generation)
}

func newCredentialShowCommand() *cobra.Command {
	return &cobra.Command{
		Use: "show FILE", Short: "Print a credential's name, ID, scopes, expiry, market and generation", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			holder, err := client.LoadCredential(arguments[0])
			if err != nil {
				return err
			}
			return printCredential(command, holder)
		},
	}
}

// resolveCredential accepts an ID or the path of a credential. An ID does not show its market, so that is zero.
func resolveCredential(argument string) (grant client.Grant, err error) {
	holder, err := client.LoadCredential(argument)
	switch {
	case err == nil && holder.SignedGrant == "":
		return grant, fmt.Errorf(`%s holds a plain key, which cannot be revoked; `+
			`replace a root key with "tuvalo credential rotate-root", and revoke a trader with "tuvalo trader revoke"`, argument)
	case err == nil:
		return holder.ReadGrant()
	case errors.Is(err, fs.ErrNotExist):
		if err = grant.ID.UnmarshalText([]byte(argument)); err != nil {
			return grant, fmt.Errorf("%.80q is neither a file nor a credential's ID: %w", argument, err)
		}
	}
	return grant, err
}

// listRevocationMarkets returns every market in which revoked may be valid and the session's key may revoke it.
func (s *session) listRevocationMarkets(revoked client.Grant) ([]network.Market, error) {
	chain, err := s.client.UpdateChain(s.ctx)
	if err != nil {
		return nil, err
	}
	holder, err := s.credential.ReadGrant()
	if err != nil {
		return nil, err
	}
	marketID := cmp.Or(revoked.MarketID, holder.MarketID)
	if selected, _ := s.command.Flags().GetString("market"); selected != "" {
		if revoked.MarketID != (network.Hash{}) && revoked.MarketID != chain.MarketID {
			return nil, fmt.Errorf("credential %q was issued for market %s, not for --market %s", revoked.Name, revoked.MarketID, selected)
		}
		marketID = chain.MarketID
	}
	roster := chain.GetLatestRoster()
	if marketID == (network.Hash{}) {
		return roster.ListMarkets(), nil
	}
	market, found := chain.SelectMarketID(marketID).FindMarket(roster)
	if !found {
		return nil, fmt.Errorf("roster version %d of this network has no market %s", roster.Version, marketID)
	}
	return []network.Market{market}, nil
}

func (s *session) revokeInMarket(market network.Market, id client.CredentialID) error {
	marketID := market.ComputeID(s.genesis.ComputeID())
	options := client.Options{Market: marketID.String(), RosterChanges: s.client.GetChain().GetChangesAfter(0)}
	connection, err := client.Connect(s.ctx, s.genesis, options)
	if err != nil {
		return err
	}
	defer connection.Close()
	exchange, err := connection.NewExchangeWithCredential(s.credential)
	if err != nil {
		return err
	}
	return exchange.RevokeCredential(s.ctx, id)
}

func (s *session) revokeCredential(arguments []string) error {
	revoked, err := resolveCredential(arguments[0])
	if err != nil {
		return err
	}
	markets, err := s.listRevocationMarkets(revoked)
	if err != nil {
		return err
	}
	// The calls are concurrent, so that a market that is down does not use up the timeout of the others.
	var calls sync.WaitGroup
	errs := make([]error, len(markets))
	for index, market := range markets {
		calls.Go(func() { errs[index] = s.revokeInMarket(market, revoked.ID) })
	}
	calls.Wait()
	var names []string
	for index, market := range markets {
		if errs[index] == nil {
			names = append(names, market.GetDisplayName())
		} else {
			errs[index] = fmt.Errorf("market %s: %w", market.GetDisplayName(), errs[index])
		}
	}
	if err := errors.Join(errs...); err != nil {
		if len(names) > 0 {
			return unknownOutcomeError{fmt.Errorf("the credential is revoked only in the markets %q: %w", names, err)}
		}
		return err
	}
	if revoked.MarketID == (network.Hash{}) && len(markets) < len(s.client.GetChain().GetLatestRoster().ListMarkets()) {
		printNote(s.command, "an ID does not show its market; if that is not %s, repeat this with the root key and without --market", names[0])
	}
	return markChanged(printResult(s.command, map[string]any{"revoked": revoked.ID, "markets": names},
		"the gateways of the markets %q refuse credential ID %s from now on", names, revoked.ID))
}

func newCredentialRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "revoke ID|FILE", Short: "End a credential and its tokens for good", Args: cobra.ExactArgs(1),
		Long: "--key is the root key, a credential with the scope revoke-credentials, or the revoked credential itself.\n" +
			"A FILE is revoked in its own market. An ID is revoked in --market, or else in every market in which --key is valid.",
	}
	return attachSession(command, sessionFlags{key: exchangeKey, timeout: defaultTimeout}, (*session).revokeCredential)
}

func newRotateRootCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate-root NEW_IDENTITY",
		Short: "Replace the exchange's root key, which ends all its credentials and tokens",
		Args:  cobra.ExactArgs(1),
		Long: "With the current root key as --key, the change takes effect at once. If that key is lost or a thief has\n" +
			"replaced it, a threshold of the keypers' operators run this command, each with its own key directory.\n" +
			"Clients of the first version cannot follow a network whose root key was replaced.",
	}
	return attachSession(
		command,
		approverFlags,
		func(s *session, arguments []string) error {
			var next network.Identity
			if err := next.UnmarshalText([]byte(arguments[0])); err != nil {
				return fmt.Errorf(`expected the identity that "tuvalo key generate" printed: %w`, err)
			}
			proposal, err := s.client.RotateRootKey(s.ctx, s.key, next)
			if err != nil {
				return err
			}
			if !proposal.Committed {
				printNote(command, "your approval is recorded, but the root key is NOT replaced until the last required approval")
			}
			return markChanged(printProposal(s, proposal))
		},
	)
}
