package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keyfile"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

type (
	// Credential is a private key that acts for the exchange: the root key, or a key with the root's grant.
	Credential = credential.Credential
	// CredentialID identifies a credential. Its text form has a checksum, which UnmarshalText verifies.
	CredentialID = credential.ID
	// Grant describes a credential: its name, ID, scopes, expiry and issuer.
	Grant = credential.Grant
	// Scope names a set of calls that the root key can delegate.
	Scope = credential.Scope
)

// The scopes. Every other call of Exchange needs the root key.
const (
	ScopeReadBids          = credential.ScopeReadBids
	ScopeManageTraders     = credential.ScopeManageTraders
	ScopeRevokeCredentials = credential.ScopeRevokeCredentials
	ScopeManageAuctions    = credential.ScopeManageAuctions
	ScopeAddConsumers      = credential.ScopeAddConsumers
	ScopeWriteArchive      = credential.ScopeWriteArchive
)

const credentialBlockType = "TUVALO CREDENTIAL"

// IssueCredential is IssueMarketCredential for the default market.
func IssueCredential(
	genesis *network.Genesis,
	rootKey ed25519.PrivateKey,
	name string,
	lifetime time.Duration,
	scopes ...Scope,
) (Credential, error) {
	return IssueMarketCredential(genesis, genesis.ComputeID(), rootKey, name, lifetime, scopes...)
}

// IssueMarketCredential returns a new key to which rootKey delegates scopes in one market, for at most 366 days.
// It contacts no node, and its grant names no generation. So the key works only in a market whose gateways were never recovered.
// Prefer Client.IssueCredential or IssueCredentialForGeneration.
func IssueMarketCredential(
	genesis *network.Genesis, marketID network.Hash, rootKey ed25519.PrivateKey,
	name string, lifetime time.Duration, scopes ...Scope,
) (Credential, error) {
	if err := checkKey(rootKey); err != nil {
		return Credential{}, err
	}
	return credential.Issue(rootKey, genesis.ComputeID(), marketID, name, lifetime, scopes...)
}

// IssueCredentialForGeneration is IssueMarketCredential for the result of Client.GetGeneration. The key works until the next recovery of
// the gateways. It contacts no node, so the root key can stay on an offline machine.
func IssueCredentialForGeneration(
	genesis *network.Genesis, marketID network.Hash, generation uint64, rootKey ed25519.PrivateKey,
	name string, lifetime time.Duration, scopes ...Scope,
) (Credential, error) {
	if err := checkKey(rootKey); err != nil {
		return Credential{}, err
	}
	return credential.IssueForGeneration(rootKey, genesis.ComputeID(), marketID, &generation, name, lifetime, scopes...)
}

// GetGeneration returns the market's current generation. It is 0 at first, and each recovery of the gateways raises it.
func (c *Client) GetGeneration(ctx context.Context) (uint64, error) {
	plan := callPlan{listNodes: c.nodes.listGateways}
	generation, err := callNodes(ctx, c, plan, func(ctx context.Context, gateway *endpoint) (uint64, error) {
		response, err := gateway.generations.GetGeneration(ctx, connect.NewRequest(&tuvalov1.GetGenerationRequest{}))
		if err != nil {
			return 0, err
		}
		return response.Msg.GetGeneration(), nil
	})
	if err != nil {
		return 0, fmt.Errorf("get the market's generation: %w", err)
	}
	return generation, nil
}

// IssueCredential is IssueCredentialForGeneration for the client's market and its current generation.
func (c *Client) IssueCredential(
	ctx context.Context, rootKey ed25519.PrivateKey, name string, lifetime time.Duration, scopes ...Scope,
) (Credential, error) {
	generation, err := c.GetGeneration(ctx)
	if err != nil {
		return Credential{}, err
	}
	chain := c.GetChain()
	return IssueCredentialForGeneration(chain.Genesis, chain.MarketID, generation, rootKey, name, lifetime, scopes...)
}

// SaveCredential writes the result of IssueCredential to a new file with mode 0600.
func SaveCredential(path string, issued Credential) error {
	return keyfile.CreatePEM(path, credentialBlockType, issued.Encode())
}

// LoadCredential reads a file of SaveCredential, or the root key's file.
func LoadCredential(path string) (Credential, error) {
	key, keyErr := keyfile.Load(path)
	if errors.Is(keyErr, keyfile.ErrOtherBlockType) {
		loaded, err := keyfile.LoadPEM(path, credentialBlockType, credential.Parse)
		if !errors.Is(err, keyfile.ErrOtherBlockType) {
			return loaded, err
		}
	}
	return Credential{Key: key}, keyErr
}

// RevokeCredential ends the credential with id, and its tokens and waiting calls, for good.
// It needs ScopeRevokeCredentials, unless id is that of the caller's own credential.
func (e *Exchange) RevokeCredential(ctx context.Context, id CredentialID) error {
	plan := callPlan{listNodes: e.client.nodes.listGateways}
	_, err := callAuthorized(ctx, e, callForChange, plan, func(ctx context.Context, gateway *endpoint) (any, error) {
		request, err := newAuthorizedRequest(e, gateway, &tuvalov1.RevokeCredentialRequest{Id: id[:]})
		if err != nil {
			return nil, err
		}
		return gateway.credentials.RevokeCredential(ctx, request)
	})
	if err != nil {
		return fmt.Errorf("revoke credential %s: %w", id, err)
	}
	return nil
}

// RotateRootKey proposes next as the exchange's root key, which ends the current one with all its
// credentials and tokens. With the current root as key the change commits at once. With a keyper's
// identity key it is one of the threshold of approvals that replace a lost or stolen root.
// It succeeds once a majority of each market's voting gateways has stored the change, and may be repeated until then.
func (c *Client) RotateRootKey(ctx context.Context, key ed25519.PrivateKey, next network.Identity) (RosterProposal, error) {
	if _, err := c.ListRosterProposals(ctx); err != nil && !errors.Is(err, ErrProposalsIncomplete) {
		return RosterProposal{}, err
	}
	chain := c.GetChain()
	roster := *chain.GetLatestRoster()
	roster.Version, roster.Previous, roster.Exchange = roster.Version+1, roster.ComputeHash(), next
	if err := errors.Join(next.Validate(), chain.CheckSuccessor(&roster)); err != nil {
		return RosterProposal{}, err
	}
	if next != chain.GetExchange() {
		return c.ApproveRoster(ctx, key, &roster)
	}
	// An earlier call may have committed the rotation, and failed before the gateways had stored it.
	for _, change := range slices.Backward(chain.GetChangesAfter(0)) {
		if previous, err := chain.GetRoster(change.Roster.Version - 1); err == nil && previous.Exchange != next {
			return c.ApproveRoster(ctx, key, &change.Roster)
		}
	}
	return RosterProposal{}, fmt.Errorf("%s is already the exchange's root key", next)
}

// checkRootKey asks the network only for a key that the known rosters do not name.
func (c *Client) checkRootKey(key ed25519.PrivateKey) error {
	identity := network.GetIdentity(key)
	if identity == c.GetChain().GetExchange() {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.lifetime, connectTimeout)
	defer cancel()
	_, err := c.UpdateChain(ctx)
	if current := c.GetChain().GetExchange(); identity != current {
		return errors.Join(fmt.Errorf("key %s is not the exchange's key, which is %s", identity, current), err)
	}
	return nil
}
