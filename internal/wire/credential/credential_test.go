package credential

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestVerifyToken(t *testing.T) {
	exchangeKey := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32))
	otherKey := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{2}, 32))
	exchange, networkID, now := network.GetIdentity(exchangeKey), network.Hash{7}, time.Now()
	gateway := network.Identity{9}
	requireToken := func(token string, err error) string {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return token
	}
	valid := requireToken(IssueToken(exchangeKey, networkID, time.Minute))
	claims := jwt.RegisteredClaims{Audience: jwt.ClaimStrings{formatAudience(networkID)}}
	withoutExpiry := requireToken(jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(exchangeKey))
	claims.ExpiresAt = jwt.NewNumericDate(now.Add(time.Hour))
	withHMAC := requireToken(jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(exchange[:]))

	for name, test := range map[string]struct {
		token    string
		now      time.Time
		expected error
	}{
		"valid":              {valid, now, nil},
		"slow gateway clock": {valid, now.Add(-time.Hour), nil},
		"fast gateway clock": {valid, now.Add(MaxClockSkew), nil},
		"expired":            {valid, now.Add(time.Hour), jwt.ErrTokenExpired},
		"other key":          {requireToken(IssueToken(otherKey, networkID, time.Minute)), now, jwt.ErrTokenSignatureInvalid},
		"other network":      {requireToken(IssueToken(exchangeKey, network.Hash{8}, time.Minute)), now, jwt.ErrTokenInvalidAudience},
		"this gateway":       {requireToken(IssueGatewayToken(exchangeKey, networkID, gateway, time.Minute)), now, nil},
		"other gateway":      {requireToken(IssueGatewayToken(exchangeKey, networkID, network.Identity{10}, time.Minute)), now, jwt.ErrTokenInvalidAudience},
		"no algorithm":       {requireToken(jwt.NewWithClaims(jwt.SigningMethodNone, claims).SignedString(jwt.UnsafeAllowNoneSignatureType)), now, jwt.ErrTokenSignatureInvalid},
		"no expiry":          {withoutExpiry, now, jwt.ErrTokenRequiredClaimMissing},
		"other algorithm":    {withHMAC, now, jwt.ErrTokenSignatureInvalid},
		"empty":              {"", now, jwt.ErrTokenMalformed},
	} {
		if _, err := Authenticate(test.token, exchange, networkID, gateway, test.now); !errors.Is(err, test.expected) {
			t.Errorf("%s: got %v, expected %v", name, err, test.expected)
		}
	}
}
