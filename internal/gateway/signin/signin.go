// Package signin finds out who a person is and what they may do, by OpenID Connect's code flow with PKCE.
//
// It keeps nothing between the two steps. The browser's tab holds the attempt's secrets, and the provider is asked for its
// addresses and keys each time. So any gateway can finish what another began, and nothing else depends on the provider.
package signin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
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
	token, err := flow.Exchange(ctx, a.Code, oauth2.VerifierOption(a.Verifier))
	if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok && refusal.ErrorCode != "" {
		return Person{}, refused("the provider says %s (%s)", refusal.ErrorCode, refusal.ErrorDescription)
	} else if err != nil {
		return Person{}, err
	}
	signed, _ := token.Extra("id_token").(string)
	id, err := provider.VerifierContext(ctx, &oidc.Config{ClientID: p.ClientID}).Verify(ctx, signed)
	if err != nil {
		return Person{}, refused("%v", err)
	} else if id.Nonce != a.nonce() {
		return Person{}, refused("the ID token is from another attempt")
	}
	claims := map[string]any{}
	if err := id.Claims(&claims); err != nil {
		return Person{}, err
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

// MaxNameBytes bounds a person's name.
const MaxNameBytes = 190

func (p *Provider) personOf(claims map[string]any) (Person, error) {
	name, _ := claims[p.NameClaim].(string)
	var groups []string
	switch claim := claims[p.GroupsClaim].(type) {
	case string:
		groups = []string{claim}
	case []any:
		for _, group := range claim {
			groups = append(groups, fmt.Sprint(group))
		}
	}
	rights := p.rightsOf(groups)
	switch {
	case name == "" || len(name) > MaxNameBytes || strings.ContainsFunc(name, unicode.IsControl):
		return Person{}, refused("the provider gives no usable name in the claim %q", p.NameClaim)
	case p.NameClaim == "email" && fmt.Sprint(claims["email_verified"]) == "false": // or anybody could take over another's queries
		return Person{}, refused("the provider has not verified the address %s", name)
	case len(groups) == 0:
		return Person{}, refused("the provider names no group of %s in the claim %q", name, p.GroupsClaim)
	case rights == nil:
		return Person{}, refused("%s is in no group that may use Gridline, only in %.300s", name, strings.Join(groups, ", "))
	}
	return Person{name, rights}, nil
}
