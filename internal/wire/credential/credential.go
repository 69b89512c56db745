// Package credential issues and verifies the exchange's bearer tokens and delegated credentials.
//
// A token is a JWT that an Ed25519 key signs (algorithm EdDSA). Its audience names one network, or one
// gateway of it, and it must expire. The key is the exchange's root, or one to which the root has signed
// a grant, which is a JWT too. A delegate's bearer token is its grant, "~" and its own token.
package credential

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// MaxClockSkew is how long after its expiry a gateway still accepts a token.
const MaxClockSkew = 5 * time.Minute

func formatAudience(marketID network.Hash) string { return "tuvalo/exchange/v1/" + marketID.String() }

func formatGatewayAudience(marketID network.Hash, gateway network.Identity) string {
	return formatAudience(marketID) + "/" + gateway.String()
}

// IssueToken returns a token for the header "Authorization: Bearer" that every gateway accepts until lifetime has passed.
func IssueToken(exchangeKey ed25519.PrivateKey, marketID network.Hash, lifetime time.Duration) (string, error) {
	return signToken(exchangeKey, formatAudience(marketID), lifetime)
}

// IssueGatewayToken returns a token that only gateway accepts. Whoever answers at
// that gateway's URL, such as the new owner of a removed one's, cannot use it elsewhere.
func IssueGatewayToken(exchangeKey ed25519.PrivateKey, marketID network.Hash, gateway network.Identity, lifetime time.Duration) (string, error) {
	return signToken(exchangeKey, formatGatewayAudience(marketID, gateway), lifetime)
}

func signToken(exchangeKey ed25519.PrivateKey, audience string, lifetime time.Duration) (string, error) {
	if lifetime <= 0 {
		return "", fmt.Errorf("issue token: lifetime is %s, expected a positive duration", lifetime)
	}
	return jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.RegisteredClaims{
		Audience:  jwt.ClaimStrings{audience},
		ExpiresAt: jwt.NewNumericDate(time.Now().Add(lifetime)),
	}).SignedString(exchangeKey)
}

// verifyToken checks that signer issued token for the network or for gateway, and returns its expiry.
func verifyToken(token string, signer network.Identity, marketID network.Hash, gateway network.Identity, now time.Time) (time.Time, error) {
	var claims jwt.RegisteredClaims
	if err := verifyClaims(token, &claims, signer, now, formatAudience(marketID), formatGatewayAudience(marketID, gateway)); err != nil {
		return time.Time{}, fmt.Errorf("verify the token of exchange key %s: %w", signer, err)
	}
	return claims.ExpiresAt.Time, nil
}

// verifyClaims checks that signer signed the JWT for one of audiences, and that it has not expired at now.
func verifyClaims(signed string, claims jwt.Claims, signer network.Identity, now time.Time, audiences ...string) error {
	_, err := jwt.ParseWithClaims(signed, claims,
		func(*jwt.Token) (any, error) { return ed25519.PublicKey(signer[:]), nil },
		jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()}),
		jwt.WithAudience(audiences...),
		jwt.WithExpirationRequired(),
		jwt.WithLeeway(MaxClockSkew),
		jwt.WithTimeFunc(func() time.Time { return now }))
	if errors.Is(err, jwt.ErrTokenInvalidAudience) {
		return fmt.Errorf("%w: it was issued for another market, network or gateway", err)
	}
	if expiry, _ := claims.GetExpirationTime(); errors.Is(err, jwt.ErrTokenExpired) && expiry != nil {
		return fmt.Errorf("%w: it expired at %s", err, describeExpiry(expiry.Time, now))
	}
	return err
}

// describeExpiry names the clocks too: an expiry comes from the issuer's clock, so a wrong one looks like an old token.
func describeExpiry(expiry, now time.Time) string {
	return fmt.Sprintf("%s, and the verifier's clock shows %s; if that is unexpected, check the clocks of the client and the issuer",
		expiry.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
}
