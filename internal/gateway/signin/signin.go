// Package signin finds out who a person is and what they may do, by OpenID Connect's code flow with PKCE.
//
// It keeps nothing between the two steps. The browser's tab holds the attempt's secrets, and the provider is asked for its
// addresses and keys. So any gateway can finish what another began. A session then lasts only while the provider confirms it (Checks).
package signin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
)

// ErrRefused is matched by an error that is about the person or the attempt. Any other means that the provider is failing.
var ErrRefused = errors.New("signing in was refused")

func refused(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrRefused, fmt.Sprintf(format, args...))
}

// An Attempt is what the page keeps while its user is at the provider.
type Attempt struct {
	Page     string `json:"page"` // where the provider sends the browser back to, if it knows that address
	URL      string `json:"url"`  // where the browser goes
	State    string `json:"state"`
	Verifier string `json:"verifier"`
	Code     string `json:"code"` // which the page adds, if the provider has sent it with that state

	// If the Limiter has refused the code, the browser goes here, and comes back with another code and a Voucher.
	VoucherURL string `json:"voucher_url"`
	Voucher    string `json:"voucher"` // an ID token, which the gateway can check by itself
}

// nonce ties the ID token to the verifier, even at a provider that ignores PKCE.
func (a *Attempt) nonce() string { return oauth2.S256ChallengeFromVerifier("nonce " + a.Verifier) }

// A Person is someone who has signed in.
type Person struct {
	Name   string
	Rights []string
}

func (p *Provider) discover(ctx context.Context, page string) (*oidc.Provider, *oauth2.Config, error) {
	found, err := oidc.NewProvider(ctx, p.Issuer)
	if err != nil {
		return nil, nil, fmt.Errorf("the sign-in provider is out of reach or set up wrongly: %.300s", err.Error())
	}
	scopes := append([]string{oidc.ScopeOpenID}, p.Scopes...)
	return found, &oauth2.Config{ClientID: p.ClientID, ClientSecret: p.ClientSecret, Endpoint: found.Endpoint(), RedirectURL: page, Scopes: scopes}, nil
}

// Begin starts an attempt for the page at some address.
func (p *Provider) Begin(ctx context.Context, page string) (Attempt, error) {
	_, flow, err := p.discover(ctx, page)
	if err != nil {
		return Attempt{}, err
	}
	a := Attempt{Page: page, State: rand.Text(), Verifier: oauth2.GenerateVerifier()}
	challenge, nonce := oauth2.S256ChallengeOption(a.Verifier), oidc.Nonce(a.nonce())
	a.URL = flow.AuthCodeURL(a.State, challenge, nonce)
	a.VoucherURL = flow.AuthCodeURL(a.State, challenge, nonce, oauth2.SetAuthURLParam("response_type", "code id_token"))
	return a, nil
}

// Vouched returns the account at the provider that an attempt's voucher is from. It needs only what the provider publishes.
func (p *Provider) Vouched(ctx context.Context, a Attempt) (account string, _ error) {
	provider, _, err := p.discover(ctx, a.Page)
	if err != nil {
		return "", err
	}
	id, err := p.verifyFor(ctx, provider, a, a.Voucher)
	if err != nil {
		return "", err
	}
	return id.Subject, nil
}

// Finish redeems an attempt's code. The renewal is nil if the provider gives none.
func (p *Provider) Finish(ctx context.Context, a Attempt) (Person, *Renewal, error) {
	provider, flow, err := p.discover(ctx, a.Page)
	if err != nil {
		return Person{}, nil, err
	}
	token, err := redeem(flow, p.authStyles(provider), func() (*oauth2.Token, error) {
		return flow.Exchange(ctx, a.Code, oauth2.VerifierOption(a.Verifier))
	})
	if err != nil {
		return Person{}, nil, err
	}
	id, err := p.verifyFor(ctx, provider, a, idTokenOf(token))
	if err != nil {
		return Person{}, nil, err
	}
	claims, err := p.claimsOf(ctx, provider, id, token)
	if err != nil {
		return Person{}, nil, err
	}
	person, err := p.personOf(claims)
	return person, renewalOf(token), err
}

func idTokenOf(token *oauth2.Token) string {
	signed, _ := token.Extra("id_token").(string)
	return signed
}

func (p *Provider) verify(ctx context.Context, provider *oidc.Provider, signed string) (*oidc.IDToken, error) {
	id, err := provider.VerifierContext(ctx, &oidc.Config{ClientID: p.ClientID}).Verify(ctx, signed)
	if err != nil {
		return nil, refused("%v", err)
	}
	return id, nil
}

func (p *Provider) verifyFor(ctx context.Context, provider *oidc.Provider, a Attempt, signed string) (*oidc.IDToken, error) {
	id, err := p.verify(ctx, provider, signed)
	if err == nil && id.Nonce != a.nonce() {
		return nil, refused("the ID token is from another attempt")
	}
	return id, err
}

func (p *Provider) claimsOf(ctx context.Context, provider *oidc.Provider, id *oidc.IDToken, token *oauth2.Token) (claimSet, error) {
	claims := claimSet{}
	if err := id.Claims(&claims); err != nil {
		return nil, err
	}
	if party := claims["azp"]; party != nil && party != "" && party != p.ClientID {
		return nil, refused("the ID token was issued to another client")
	}
	// Some providers keep the ID token short.
	if (claims[p.NameClaim] == nil || claims[p.GroupsClaim] == nil) && provider.UserInfoEndpoint() != "" {
		info, err := provider.UserInfo(ctx, oauth2.StaticTokenSource(token))
		if err != nil {
			return nil, err
		} else if info.Subject != id.Subject || info.Claims(&claims) != nil {
			return nil, refused("the provider describes another person than its ID token")
		}
	}
	return claims, nil
}

// authStyles lists the ways in which the client may be registered to authenticate, the likeliest first.
func (p *Provider) authStyles(provider *oidc.Provider) []oauth2.AuthStyle {
	var announced struct {
		Methods []string `json:"token_endpoint_auth_methods_supported"`
	}
	_ = provider.Claims(&announced) // a list that is unreadable rules nothing out
	basic, post := slices.Contains(announced.Methods, "client_secret_basic"), slices.Contains(announced.Methods, "client_secret_post")
	switch {
	case p.ClientSecret == "" || post && !basic:
		return []oauth2.AuthStyle{oauth2.AuthStyleInParams}
	case basic && !post:
		return []oauth2.AuthStyle{oauth2.AuthStyleInHeader}
	}
	return []oauth2.AuthStyle{oauth2.AuthStyleInHeader, oauth2.AuthStyleInParams}
}

// redeem makes an exchange in each style in turn, until the provider accepts it or refuses the grant itself.
func redeem(flow *oauth2.Config, styles []oauth2.AuthStyle, exchange func() (*oauth2.Token, error)) (*oauth2.Token, error) {
	var said []string
	for _, style := range styles {
		flow.Endpoint.AuthStyle = style
		token, err := exchange()
		refusal, ok := errors.AsType[*oauth2.RetrieveError](err)
		if !ok || isOutage(refusal.Response.StatusCode) {
			return token, err
		}
		said = append(said, fmt.Sprintf("%s (%s)", cmp.Or(refusal.ErrorCode, refusal.Response.Status), refusal.ErrorDescription))
		if refusal.ErrorCode == "invalid_grant" {
			break
		}
	}
	return nil, refused("the provider says %s", strings.Join(said, ", and then "))
}

func isOutage(status int) bool {
	return status >= http.StatusInternalServerError || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout
}

// A claimSet is what the provider says of a person.
type claimSet map[string]any

// UnmarshalJSON keeps the text of numbers, which may be groups' ids.
func (c *claimSet) UnmarshalJSON(text []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	return decoder.Decode((*map[string]any)(c))
}

// unverified reports whether the provider says anything of the address but that it is verified. Some never say.
func (c claimSet) unverified() bool {
	claim := c["email_verified"]
	verified, _ := strconv.ParseBool(fmt.Sprint(claim))
	return claim != nil && !verified
}

// MaxNameBytes bounds a person's name.
const MaxNameBytes = 190

func (p *Provider) groupsOf(claims claimSet) (groups []string) {
	switch claim := claims[p.GroupsClaim].(type) {
	case string, json.Number:
		groups = []string{fmt.Sprint(claim)}
	case []any:
		for _, group := range claim {
			groups = append(groups, fmt.Sprint(group))
		}
	}
	return groups
}

func (p *Provider) personOf(claims claimSet) (Person, error) {
	name, _ := claims[p.NameClaim].(string)
	groups := p.groupsOf(claims)
	rights := p.rightsOf(groups)
	switch {
	case name == "" || len(name) > MaxNameBytes || strings.ContainsFunc(name, unicode.IsControl):
		return Person{}, refused("the provider gives no usable name in the claim %q", p.NameClaim)
	case p.NameClaim == "email" && claims.unverified(): // or anybody could take over another's queries
		return Person{}, refused("the provider has not verified the address %s", name)
	case len(groups) == 0:
		return Person{}, refused("the provider names no group of %s in the claim %q", name, p.GroupsClaim)
	case rights == nil:
		return Person{}, refused("%s is in no group that may use Gridline, only in %.300s", name, strings.Join(groups, ", "))
	}
	return Person{name, rights}, nil
}
