package credential

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// Scope names a set of calls that the root key can delegate.
type Scope string

// The scopes. Every other call needs the root key.
const (
	ScopeReadBids          Scope = "read-bids"
	ScopeManageTraders     Scope = "manage-traders"
	ScopeRevokeCredentials Scope = "revoke-credentials"
	ScopeManageAuctions    Scope = "manage-auctions"
	// These two extend ScopeReadBids, and need it. ScopeWriteArchive includes ScopeAddConsumers.
	ScopeAddConsumers Scope = "add-consumers"
	ScopeWriteArchive Scope = "write-archive"
)

var readerScopes = []Scope{ScopeAddConsumers, ScopeWriteArchive}

func isReaderScope(scope Scope) bool { return slices.Contains(readerScopes, scope) }

// Scopes lists every scope that can be issued.
var Scopes = []Scope{ScopeReadBids, ScopeManageTraders, ScopeRevokeCredentials, ScopeManageAuctions, ScopeAddConsumers, ScopeWriteArchive}

const (
	// MaxRootTokenLifetime is short because only a rotation of the root key revokes such a token.
	MaxRootTokenLifetime = 24 * time.Hour
	// MaxGrantLifetime bounds how long a forgotten credential stays usable.
	MaxGrantLifetime = 366 * 24 * time.Hour

	// MaxStaleness is how long after a revocation or a new root key a gateway that missed it may still serve a read.
	MaxStaleness = time.Second

	// MaxNameSize is the limit of namePattern.
	MaxNameSize = 63
	// RootName is the name under which the root key's acts are logged.
	RootName = "root"

	// grantSeparator occurs in no JWT, and is legal in a bearer token.
	grantSeparator = "~"
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,62}$`)

// Grant is the root key's statement that the holder of another key may make some calls.
type Grant struct {
	// Name appears in the gateways' logs. It need not be unique: credentials with one name own the same consumers.
	Name string `json:"name"`
	// ID is the holder's public key, by which the credential is revoked.
	ID        ID        `json:"id"`
	Scopes    []Scope   `json:"scopes"`
	IssuedAt  time.Time `json:"issued_at"`
	ExpiresAt time.Time `json:"expires_at"`
	// Issuer is the root key's identity.
	Issuer network.Identity `json:"issuer"`
	// MarketID is that of the only market in which the credential is valid, and zero for the root key.
	MarketID network.Hash `json:"market_id"`
	// Generation is the only generation of the market in which the credential is valid. Each recovery of the gateways starts a new one.
	// If it is nil, any recovery ends the credential, also one before IssuedAt.
	Generation *uint64 `json:"generation"`
	// HasImpliedScopes is set if an earlier version has issued ScopeReadBids, which then included ScopeAddConsumers and ScopeWriteArchive. Scopes lists them.
	HasImpliedScopes bool `json:"has_implied_scopes,omitzero"`
}

// IsRoot reports whether the holder is the root key itself.
func (g Grant) IsRoot() bool { return g.ID == ID(g.Issuer) }

// Allows reports whether the holder may make the calls of scope.
func (g Grant) Allows(scope Scope) bool {
	return g.IsRoot() || slices.Contains(g.Scopes, scope) || (scope == ScopeAddConsumers && g.Allows(ScopeWriteArchive))
}

func (g Grant) validate() error {
	switch {
	case !namePattern.MatchString(g.Name) || strings.EqualFold(g.Name, RootName):
		return fmt.Errorf("name %.80q must match %s and must not be %q", g.Name, namePattern, RootName)
	case len(g.Scopes) == 0 || slices.ContainsFunc(g.Scopes, func(scope Scope) bool { return !slices.Contains(Scopes, scope) }):
		return fmt.Errorf("scopes are %.80q, expected one or more of %q", g.Scopes, Scopes)
	case slices.ContainsFunc(g.Scopes, isReaderScope) && !slices.Contains(g.Scopes, ScopeReadBids):
		return fmt.Errorf("scopes are %q, but each of %q also needs %q", g.Scopes, readerScopes, ScopeReadBids)
	}
	return nil
}

type grantClaims struct {
	jwt.RegisteredClaims
	Name           string  `json:"name"`
	Scopes         []Scope `json:"scopes"`
	IssuedAtMillis int64   `json:"iat_ms"`
	Generation     *uint64 `json:"generation,omitempty"`
	// ReaderScopes is a claim of its own, because earlier versions refuse an unknown element of Scopes. Only their grants lack it.
	ReaderScopes *[]Scope `json:"reader_scopes,omitempty"`
	// NetworkID is set for a named market, whose ID in the audience does not show its network.
	NetworkID network.Hash `json:"network_id,omitzero"`
}

func (c *grantClaims) readGrant() (Grant, error) {
	if c.ExpiresAt == nil {
		return Grant{}, errors.New("the grant has no expiry")
	}
	if len(c.Audience) != 1 || !strings.HasPrefix(c.Audience[0], grantAudiencePrefix) {
		return Grant{}, errors.New("the audience is not that of a grant")
	}
	grant := Grant{
		Name: c.Name, Scopes: c.Scopes, IssuedAt: time.UnixMilli(c.IssuedAtMillis).UTC(), ExpiresAt: c.ExpiresAt.UTC(), Generation: c.Generation,
	}
	if c.ReaderScopes != nil {
		grant.Scopes = slices.Concat(c.Scopes, *c.ReaderScopes)
	} else if slices.Contains(c.Scopes, ScopeReadBids) {
		grant.Scopes, grant.HasImpliedScopes = slices.Concat(c.Scopes, readerScopes), true
	}
	// Gateways forward a grant as JSON, whose times have four digits for the year.
	for _, year := range []int{grant.IssuedAt.Year(), grant.ExpiresAt.Year()} {
		if year < 0 || year > 9999 {
			return Grant{}, fmt.Errorf("the grant has a time in the year %d, expected 0 to 9999", year)
		}
	}
	err := errors.Join(
		(*network.Identity)(&grant.ID).UnmarshalText([]byte(c.Subject)),
		grant.Issuer.UnmarshalText([]byte(c.Issuer)),
		grant.MarketID.UnmarshalText([]byte(strings.TrimPrefix(c.Audience[0], grantAudiencePrefix))),
		grant.validate(),
	)
	if err == nil && grant.IsRoot() {
		err = errors.New("the grant's subject is its issuer")
	}
	return grant, err
}

const grantAudiencePrefix = "tuvalo/grant/v1/"

// formatGrantAudience differs from every token's audience. A grant is no secret, so it must not pass for a token.
func formatGrantAudience(marketID network.Hash) string {
	return grantAudiencePrefix + marketID.String()
}

// VerifyGrant checks that root signed the grant for the market, and that it has not expired at now.
func VerifyGrant(signed string, root network.Identity, marketID network.Hash, now time.Time) (Grant, error) {
	return verifyGrant(signed, root, formatGrantAudience(marketID), now)
}

// ErrUnknownIssuer means that a signature is forged, or that the verifier lacks the roster that names its root key.
var ErrUnknownIssuer = errors.New("no known root key of the exchange")

// VerifyPastGrant is VerifyGrant for a stored signature, which outlasts the expiry. Any of roots may be the issuer.
func VerifyPastGrant(signed string, roots []network.Identity, marketID network.Hash) (Grant, error) {
	claimed, err := ParseGrant(signed)
	if err != nil {
		return Grant{}, err
	} else if !slices.Contains(roots, claimed.Issuer) {
		return Grant{}, fmt.Errorf("the issuer %s of credential %q is %w", claimed.Issuer, claimed.Name, ErrUnknownIssuer)
	}
	return VerifyGrant(signed, claimed.Issuer, marketID, claimed.IssuedAt)
}

// VerifyGrantOfAnyMarket is VerifyGrant for an opener, which follows no roster and holds no market's data.
func VerifyGrantOfAnyMarket(signed string, root network.Identity, networkID network.Hash, now time.Time) (Grant, error) {
	var claims grantClaims
	if _, _, err := jwt.NewParser().ParseUnverified(signed, &claims); err != nil {
		return Grant{}, err
	}
	claimed, err := claims.readGrant()
	if err != nil {
		return Grant{}, err
	}
	if claims.NetworkID != networkID && claimed.MarketID != networkID {
		return Grant{}, fmt.Errorf("the credential was issued for another network than %s", networkID)
	}
	return VerifyGrant(signed, root, claimed.MarketID, now)
}

func verifyGrant(signed string, root network.Identity, audience string, now time.Time) (Grant, error) {
	var claims grantClaims
	if err := verifyClaims(signed, &claims, root, now, audience); err != nil {
		return Grant{}, fmt.Errorf("verify the credential against the exchange's current key %s: %w", root, err)
	}
	grant, err := claims.readGrant()
	// Unlike a token, a grant lasts far longer than any clock skew, so it gets no leeway.
	if err == nil && now.After(grant.ExpiresAt) {
		err = fmt.Errorf("credential %q expired at %s", grant.Name, describeExpiry(grant.ExpiresAt, now))
	}
	return grant, err
}

// Bearer is what a verified bearer token shows.
type Bearer struct {
	Grant
	// TokenExpiresAt does not include MaxClockSkew, and is not after a delegate's ExpiresAt.
	TokenExpiresAt time.Time
	// SignedGrant is that of the signer's Credential.
	SignedGrant string `json:"-"`
}

// Authenticate checks a bearer token at gateway and returns what its signer may do. The caller checks for a revocation.
func Authenticate(
	bearer string,
	root network.Identity,
	marketID network.Hash,
	gateway network.Identity,
	now time.Time,
) (Bearer, error) {
	signedGrant, token, isDelegated := strings.Cut(bearer, grantSeparator)
	if isDelegated {
		grant, err := VerifyGrant(signedGrant, root, marketID, now)
		if err != nil {
			return Bearer{}, err
		}
		expiry, err := verifyToken(token, network.Identity(grant.ID), marketID, gateway, now)
		if expiry.After(grant.ExpiresAt) {
			expiry = grant.ExpiresAt
		}
		return Bearer{grant, expiry, signedGrant}, err
	}
	expiry, err := verifyToken(bearer, root, marketID, gateway, now)
	if err == nil && expiry.After(now.Add(MaxRootTokenLifetime+MaxClockSkew)) {
		err = fmt.Errorf("%w: this one expires at %s", ErrRootTokenTooLong, describeExpiry(expiry, now))
	}
	return Bearer{Grant{Name: RootName, ID: ID(root), Issuer: root}, expiry, ""}, err
}

// ReadClaimedGrant returns the unverified name and ID in a bearer token, for the log of a refusal.
// A root key's token claims no ID, and a malformed grant claims nothing.
func ReadClaimedGrant(bearer string) Grant {
	signedGrant, _, isDelegated := strings.Cut(bearer, grantSeparator)
	if !isDelegated {
		return Grant{Name: RootName}
	}
	grant, err := ParseGrant(signedGrant)
	if err != nil {
		return Grant{}
	}
	return Grant{Name: grant.Name, ID: grant.ID}
}

// ParseGrant verifies no signature.
func ParseGrant(signed string) (Grant, error) {
	var claims grantClaims
	if _, _, err := jwt.NewParser().ParseUnverified(signed, &claims); err != nil {
		return Grant{}, fmt.Errorf("read the credential's grant: %w", err)
	}
	return claims.readGrant()
}

// ErrWrongSigner marks a token or a grant that the expected key has not signed.
var ErrWrongSigner = jwt.ErrTokenSignatureInvalid

// ErrRootTokenTooLong refuses a token that could not be revoked for longer than MaxRootTokenLifetime.
var ErrRootTokenTooLong = errors.New(
	`a token of the exchange's root key lasts at most 24h; for longer, use "tuvalo credential issue"`,
)

// Credential is a private key that acts for the exchange: the root key, or a key with the root's grant.
type Credential struct {
	Key ed25519.PrivateKey
	// SignedGrant is empty for the root key.
	SignedGrant string
}

// ValidateTerms returns the error with which Issue would refuse these arguments.
func ValidateTerms(name string, lifetime time.Duration, scopes []Scope) error {
	if lifetime < time.Second || lifetime > MaxGrantLifetime {
		return fmt.Errorf("lifetime is %s, expected 1s to %s", lifetime, MaxGrantLifetime)
	}
	return Grant{Name: name, Scopes: scopes}.validate()
}

// Issue is IssueForGeneration without a generation.
func Issue(root ed25519.PrivateKey, networkID, marketID network.Hash, name string, lifetime time.Duration, scopes ...Scope) (Credential, error) {
	return IssueForGeneration(root, networkID, marketID, nil, name, lifetime, scopes...)
}

// IssueForGeneration returns a new key with root's grant of scopes; see Grant.Generation. It contacts no node.
func IssueForGeneration(
	root ed25519.PrivateKey,
	networkID, marketID network.Hash,
	generation *uint64,
	name string,
	lifetime time.Duration,
	scopes ...Scope,
) (Credential, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err = errors.Join(err, ValidateTerms(name, lifetime, scopes)); err != nil {
		return Credential{}, err
	}
	now := time.Now()
	claims := grantClaims{Name: name, IssuedAtMillis: now.UnixMilli(), Generation: generation, ReaderScopes: &[]Scope{}}
	for _, scope := range scopes {
		if isReaderScope(scope) {
			*claims.ReaderScopes = append(*claims.ReaderScopes, scope)
		} else {
			claims.Scopes = append(claims.Scopes, scope)
		}
	}
	if marketID != networkID {
		claims.NetworkID = networkID
	}
	claims.Issuer, claims.Subject = network.GetIdentity(root).String(), network.GetIdentity(key).String()
	claims.Audience, claims.ExpiresAt = jwt.ClaimStrings{formatGrantAudience(marketID)}, jwt.NewNumericDate(now.Add(lifetime))
	signed, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(root)
	return Credential{key, signed}, err
}

// ReadGrant returns the credential's grant without verifying it.
func (c Credential) ReadGrant() (Grant, error) {
	identity := network.GetIdentity(c.Key)
	if c.SignedGrant == "" {
		return Grant{Name: RootName, ID: ID(identity), Issuer: identity}, nil
	}
	grant, err := ParseGrant(c.SignedGrant)
	if err == nil && grant.ID != ID(identity) {
		err = fmt.Errorf("the grant is for key %s, but the credential has key %s", network.Identity(grant.ID), identity)
	}
	return grant, err
}

// CheckScope spares a caller a long wait for a call that the gateways will refuse.
func (c Credential) CheckScope(scope Scope) error {
	grant, err := c.ReadGrant()
	if err == nil && !grant.Allows(scope) {
		return fmt.Errorf("credential %q has the scopes %q, expected %q", grant.Name, grant.Scopes, scope)
	}
	return err
}

// AttachGrant returns the bearer token for a token that the credential's key has signed.
func (c Credential) AttachGrant(token string) string {
	if c.SignedGrant == "" {
		return token
	}
	return c.SignedGrant + grantSeparator + token
}

// Encode returns the key's seed followed by the signed grant.
func (c Credential) Encode() []byte { return append(c.Key.Seed(), c.SignedGrant...) }

// Parse reverses Encode for a delegated credential.
func Parse(data []byte) (Credential, error) {
	if len(data) <= ed25519.SeedSize {
		return Credential{}, fmt.Errorf("the credential has %d bytes, expected more than %d", len(data), ed25519.SeedSize)
	}
	parsed := Credential{ed25519.NewKeyFromSeed(data[:ed25519.SeedSize]), string(data[ed25519.SeedSize:])}
	_, err := parsed.ReadGrant()
	return parsed, err
}
