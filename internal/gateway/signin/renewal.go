package signin

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/gridline/gridline/api"
)

const longestUnchecked = 5 * time.Minute

// A Renewal is what it takes to ask the provider again about a session's person. It is also the form of its record.
type Renewal struct {
	Token    []byte        `json:"token"` // the provider's refresh token, which is sealed in a record
	Every    time.Duration `json:"every_ns"`
	LapsesMS int64         `json:"lapses_ms,omitempty"` // when the token does, if the provider has said

	// NamesGroups is set once a renewal has named the person's groups. Some providers do that only at a sign-in, and others leave out an empty list.
	NamesGroups bool `json:"names_groups,omitempty"`

	// Turn is set while a gateway uses the token. It stays if the reply is lost, and the provider may then have replaced the token.
	Turn string `json:"turn,omitempty"`
}

// renewalOf returns nil if the provider has given no refresh token.
func renewalOf(token *oauth2.Token) *Renewal {
	if token.RefreshToken == "" {
		return nil
	}
	r := &Renewal{Token: []byte(token.RefreshToken), Every: longestUnchecked}
	if !token.Expiry.IsZero() {
		r.Every = min(r.Every, time.Until(token.Expiry))
	}
	for _, member := range []string{"refresh_expires_in", "refresh_token_expires_in"} {
		if seconds, _ := strconv.ParseFloat(fmt.Sprint(token.Extra(member)), 64); seconds > 0 && seconds < 1e9 {
			lasts := time.Duration(seconds) * time.Second
			r.Every, r.LapsesMS = min(r.Every, lasts/2), time.Now().Add(lasts).UnixMilli()
		}
	}
	r.Every = max(r.Every, time.Second)
	return r
}

// explainsRefusal reports whether the provider might refuse the token although its person is as welcome as before.
func (r *Renewal) explainsRefusal() bool {
	const margin = 10 * time.Second // for the replies' delay, and the gateways' clocks
	return r.Turn != "" || r.LapsesMS != 0 && time.Now().Add(margin).UnixMilli() >= r.LapsesMS
}

// sealer encrypts with what only the gateways' files have, since records reach the coordinators' disks and the mergers.
func sealer(secrets ...string) cipher.AEAD {
	key := sha256.Sum256(fmt.Appendf(nil, "refresh tokens %q", secrets))
	block, _ := aes.NewCipher(key[:]) // its size is right
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

// errRemoved is matched if the provider knows a person, but no longer gives them their session's rights.
var errRemoved = errors.New("the provider no longer gives the session's rights")

// removals are the reasons for an invalid_grant that speak of the person, and not of the provider's own session. These are Keycloak's.
var removals = []string{"(User disabled)", "(Unknown user)"}

// renew uses a refresh token. There may be a next one beside an error.
func (p *Provider) renew(ctx context.Context, provider *oidc.Provider, flow *oauth2.Config, refreshToken string, rights []string, namesGroups bool) (*Renewal, error) {
	token, err := redeem(flow, p.authStyles(provider), func() (*oauth2.Token, error) {
		return flow.TokenSource(ctx, &oauth2.Token{RefreshToken: refreshToken}).Token()
	})
	if errors.Is(err, errInvalidGrant) && slices.ContainsFunc(removals, func(reason string) bool { return strings.HasSuffix(err.Error(), reason) }) {
		return nil, fmt.Errorf("%w: %w", errRemoved, err)
	} else if err != nil {
		return nil, err
	}
	next, signed := renewalOf(token), idTokenOf(token) // if there is no new refresh token, the library keeps the old one
	next.NamesGroups = namesGroups
	if signed == "" { // then only the groups of the sign-in are known
		return next, nil
	}
	id, err := p.verify(ctx, provider, signed)
	if err != nil {
		return next, err
	}
	claims, err := p.claimsOf(ctx, provider, id, token)
	if err != nil {
		return next, err
	}
	if next.NamesGroups = namesGroups || claims[p.GroupsClaim] != nil; !next.NamesGroups && !p.EndWithProvider {
		return next, nil
	}
	if now := p.rightsOf(p.groupsOf(claims)); slices.ContainsFunc(rights, func(right string) bool { return right != api.RightMonitor && !slices.Contains(now, right) }) {
		return next, errRemoved
	}
	return next, nil
}
