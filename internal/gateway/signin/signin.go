// Package signin finds out who a person is and what they may do, by OpenID Connect's code flow with PKCE.
//
// It keeps nothing between the two steps. The browser's tab holds the attempt's secrets, and the provider is asked for its
// addresses and keys each time. So any gateway can finish what another began, and nothing else depends on the provider.
package signin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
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
	a.URL = flow.AuthCodeURL(a.State, oauth2.S256ChallengeOption(a.Verifier), oidc.Nonce(a.nonce()))
	return a, nil
}

// Finish redeems an attempt's code.
func (p *Provider) Finish(ctx context.Context, a Attempt) (Person, error) {
	provider, flow, err := p.discover(ctx, a.Page)
	if err != nil {
		return Person{}, err
	}
	token, err := redeem(ctx, flow, p.authStyles(provider), a)
	if err != nil {
		return Person{}, err
	}
	signed, _ := token.Extra("id_token").(string)
	id, err := provider.VerifierContext(ctx, &oidc.Config{ClientID: p.ClientID}).Verify(ctx, signed)
	if err != nil {
		return Person{}, refused("%v", err)
	} else if id.Nonce != a.nonce() {
		return Person{}, refused("the ID token is from another attempt")
	}
	claims := claimSet{}
	if err := id.Claims(&claims); err != nil {
		return Person{}, err
	}
	if party := claims["azp"]; party != nil && party != "" && party != p.ClientID {
		return Person{}, refused("the ID token was issued to another client")
	}
	// Some providers keep the ID token short.
	if (claims[p.NameClaim] == nil || claims[p.GroupsClaim] == nil) && provider.UserInfoEndpoint() != "" {
		info, err := provider.UserInfo(ctx, oauth2.StaticTokenSource(token))
		if err != nil {
			return Person{}, err
		} else if info.Subject != id.Subject || info.Claims(&claims) != nil {
			return Person{}, refused("the provider describes another person than its ID token")
		}
	}
	return p.personOf(claims)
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

// redeem exchanges the code in each style in turn, until the provider accepts it or refuses the code itself.
func redeem(ctx context.Context, flow *oauth2.Config, styles []oauth2.AuthStyle, a Attempt) (*oauth2.Token, error) {
	var said []string
	for _, style := range styles {
		flow.Endpoint.AuthStyle = style
		token, err := flow.Exchange(ctx, a.Code, oauth2.VerifierOption(a.Verifier))
		refusal, ok := errors.AsType[*oauth2.RetrieveError](err)
		if !ok || refusal.ErrorCode == "" && style == styles[len(styles)-1] {
			return token, err
		}
		said = append(said, fmt.Sprintf("%s (%s)", cmp.Or(refusal.ErrorCode, refusal.Response.Status), refusal.ErrorDescription))
		if refusal.ErrorCode == "invalid_grant" {
			break
		}
	}
	return nil, refused("the provider says %s", strings.Join(said, ", and then "))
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

func (p *Provider) personOf(claims claimSet) (Person, error) {
	name, _ := claims[p.NameClaim].(string)
	var groups []string
	switch claim := claims[p.GroupsClaim].(type) {
	case string, json.Number:
		groups = []string{fmt.Sprint(claim)}
	case []any:
		for _, group := range claim {
			groups = append(groups, fmt.Sprint(group))
		}
	}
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
