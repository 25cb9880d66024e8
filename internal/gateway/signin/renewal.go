package signin

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/gridline/gridline/api"
)

const (
	longestUnchecked = 5 * time.Minute
	longestCheck     = 2 * Timeout // to wait for other checks, and to ask

	// LongestUnconfirmed is how long a session lasts after the provider last confirmed its rights. It outlasts a provider's restart.
	LongestUnconfirmed = 15 * time.Minute
)

// A Renewal is what it takes to ask the provider again about a session's person. It is also the form of its record.
type Renewal struct {
	Token       []byte        `json:"token"` // the provider's refresh token, which is sealed in a record
	Every       time.Duration `json:"every_ns"`
	ConfirmedMS int64         `json:"confirmed_ms"` // when the provider last confirmed the session's rights

	// Turn is set while a gateway uses the token. It stays if the reply is lost, and the provider may then have replaced the token.
	Turn string `json:"turn,omitempty"`
}

// renewalOf returns nil if the provider has given no refresh token.
func renewalOf(token *oauth2.Token) *Renewal {
	if token.RefreshToken == "" {
		return nil
	}
	r := &Renewal{Token: []byte(token.RefreshToken), Every: longestUnchecked, ConfirmedMS: time.Now().UnixMilli()}
	if !token.Expiry.IsZero() {
		r.Every = min(r.Every, time.Until(token.Expiry))
	}
	for _, member := range []string{"refresh_expires_in", "refresh_token_expires_in"} {
		if seconds, _ := strconv.ParseFloat(fmt.Sprint(token.Extra(member)), 64); seconds > 0 && seconds < 1e9 {
			r.Every = min(r.Every, time.Duration(seconds)*time.Second/2)
		}
	}
	r.Every = max(r.Every, time.Second)
	return r
}

// isLastCheck reports whether a session that is not confirmed now would go unconfirmed for too long before its next check.
func (r *Renewal) isLastCheck() bool {
	return r.unconfirmed()+max(r.interval(), Timeout)+longestCheck >= LongestUnconfirmed
}

func (r *Renewal) unconfirmed() time.Duration { return time.Since(time.UnixMilli(r.ConfirmedMS)) }

// interval is the longest time between two checks.
func (r *Renewal) interval() time.Duration { return min(max(r.Every, time.Second), longestUnchecked) }

// sealer encrypts with what only the gateways' files have, since records reach the coordinators' disks and the mergers.
func sealer(secrets ...string) cipher.AEAD {
	key := sha256.Sum256(fmt.Appendf(nil, "refresh tokens %q", secrets))
	block, _ := aes.NewCipher(key[:]) // its size is right
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

// renew uses a refresh token, and fails unless the provider confirms a session's rights. There may be a next token beside an error.
func (p *Provider) renew(ctx context.Context, provider *oidc.Provider, flow *oauth2.Config, refreshToken string, rights []string) (*Renewal, error) {
	token, err := redeem(flow, p.authStyles(provider), func() (*oauth2.Token, error) {
		return flow.TokenSource(ctx, &oauth2.Token{RefreshToken: refreshToken}).Token()
	})
	if err != nil {
		return nil, err
	}
	next := renewalOf(token) // if there is no new refresh token, the library keeps the old one
	claims, err := p.renewedClaims(ctx, provider, token)
	if err != nil {
		return next, err
	}
	given := p.rightsOf(p.groupsOf(claims))
	for _, right := range rights {
		if right != api.RightMonitor && !slices.Contains(given, right) {
			return next, refused("the provider no longer names a group with the right to %s in the claim %q", right, p.GroupsClaim)
		}
	}
	return next, nil
}

// renewedClaims asks the UserInfo endpoint if the renewal has no ID token, which OpenID Connect allows.
func (p *Provider) renewedClaims(ctx context.Context, provider *oidc.Provider, token *oauth2.Token) (claimSet, error) {
	if signed := idTokenOf(token); signed != "" {
		id, err := p.verify(ctx, provider, signed)
		if err != nil { // That is no refusal: the provider's keys may be out of reach.
			return nil, fmt.Errorf("the renewed ID token cannot be checked: %v", err)
		}
		return p.claimsOf(ctx, provider, id, token)
	}
	info, err := provider.UserInfo(ctx, oauth2.StaticTokenSource(token))
	if err != nil {
		return nil, err
	}
	claims := claimSet{}
	return claims, info.Claims(&claims)
}
