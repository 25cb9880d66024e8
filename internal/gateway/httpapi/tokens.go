package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

// maxTokens is bounded because every station holds them all.
const maxTokens = 4096

// tokenHandlers create, list and revoke tokens.
type tokenHandlers struct {
	backend *backend
	keyring *access.Keyring
}

func (h *tokenHandlers) register(rs *routes) {
	register(rs, operation{
		route: "PUT /v1/tokens/{name}", right: Administer, changes: true, id: "create-token", summary: "Make a token",
		details:  "The reply holds the secret, which cannot be had again. A token made under a revoked one's name takes over its queries and rules.",
		refusals: []int{http.StatusConflict}, maxBody: 4 << 10, status: http.StatusCreated,
	}, h.createToken)
	register(rs, operation{route: "GET /v1/tokens", right: Administer, id: "list-tokens", summary: "List the tokens, without their secrets"}, h.listTokens)
	register(rs, operation{
		route: "DELETE /v1/tokens/{name}", right: Administer, changes: true, id: "revoke-token", summary: "Revoke a token",
		details:  "Each node closes the token's connections when it learns of this. Its queries and rules stay. With user:NAME, all of that person's sessions end, and so do the tokens that they made. Those that may send keep that right alone.",
		refusals: []int{http.StatusNotFound},
	}, h.revokeToken)
	register(rs, operation{route: "GET /v1/me", right: Read, id: "show-own-token", summary: "Show the name, rights and limits of the caller's token"}, h.showOwn)
	register(rs, operation{
		route: "POST /v1/me/sign-out", right: Read, id: "sign-out", summary: "End the caller's session", refusals: []int{http.StatusConflict},
	}, h.signOut)
}

// NamedToken is a request for the token whose name is in the path.
type NamedToken struct {
	Name string `path:"name" pattern:"^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$" patternDescription:"1 to 64 letters, digits and ._@- that begin with a letter or digit"`
}

func (h *tokenHandlers) createToken(ctx context.Context, in *struct {
	NamedToken
	Body api.Grant
}) (*reply[api.Token], error) {
	if h.keyring.Disabled() {
		return nil, huma.Error409Conflict("this cluster is open to all, so a token would mean nothing; start its nodes with --root-token-file")
	}
	if in.Body.Expired(time.Now().UnixMilli()) {
		return nil, invalid("body.expires_ms", "that is %s, which has passed", time.UnixMilli(in.Body.ExpiresMS).UTC().Format(time.RFC3339))
	}
	if others, _ := h.records(access.RecordPrefix); len(others) >= maxTokens {
		return nil, huma.Error429TooManyRequests("there are as many tokens as the stations can hold; revoke some first")
	}
	token := api.Token{Name: in.Name, Grant: in.Body, MadeBy: access.PersonBehind(access.PrincipalOf(ctx).Token)}
	err := h.backend.do(func(now node.Now) error {
		token.CreatedMS = h.backend.Millis(now)
		return h.backend.Ready(now)
	})
	if err != nil {
		return nil, err
	}
	if token, err = h.save(ctx, token); errors.Is(err, control.ErrConflict) {
		return nil, refuse(http.StatusConflict, "path.name", "there is a token %q already; revoke that first, or choose another name", in.Name)
	}
	return &reply[api.Token]{token}, err
}

// save gives a new token its defaults and its secret.
func (h *tokenHandlers) save(ctx context.Context, token api.Token) (api.Token, error) {
	token.Rights, token.Limits = access.RightsOf(token.Rights).Names(), access.WithDefaults(token.Limits)
	secret := access.NewSecret()
	record, _ := json.Marshal(access.Record{Token: token, Digest: access.DigestOf(secret)})
	token.Secret = secret
	return token, h.backend.control.SwapRecord(ctx, access.KeyOf(token.Name, access.DigestOf(secret)), nil, record)
}

type savedToken struct {
	access.Record
	key  string
	text []byte
}

// records returns the tokens whose keys have a prefix, by name and then the oldest first.
func (h *tokenHandlers) records(prefix string) (found []savedToken, err error) {
	err = h.backend.do(func(node.Now) error {
		for key, text := range h.backend.View().Records {
			if strings.HasPrefix(key, prefix) {
				found = append(found, savedToken{key: key, text: text})
			}
		}
		return nil
	})
	for i := range found {
		err = errors.Join(err, json.Unmarshal(found[i].text, &found[i].Record))
	}
	slices.SortFunc(found, func(a, b savedToken) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), cmp.Compare(a.CreatedMS, b.CreatedMS))
	})
	return found, err
}

func (h *tokenHandlers) listTokens(ctx context.Context, _ *struct{}) (*reply[api.TokenList], error) {
	_ = h.backend.catchUp(ctx) // without a leader, the list still shows the tokens that this gateway accepts
	list := api.TokenList{Tokens: []api.Token{}}
	for _, prefix := range []string{access.RecordPrefix, access.SessionPrefix} {
		records, err := h.records(prefix)
		if err != nil {
			return nil, err
		}
		for _, r := range records {
			list.Tokens = append(list.Tokens, r.Token)
		}
	}
	return &reply[api.TokenList]{list}, nil
}

func (h *tokenHandlers) revokeToken(ctx context.Context, in *struct {
	Name       string `path:"name" pattern:"^([A-Za-z0-9][A-Za-z0-9._@-]{0,63}|user:[^\\x00-\\x1f]{1,190})$" patternDescription:"a token's name, or user: and a person's"`
	KeepTokens bool   `query:"keep_tokens" doc:"Only sign the person out, and leave the tokens that they made."`
}) (*struct{}, error) {
	if strings.HasPrefix(in.Name, access.PersonPrefix) {
		return nil, h.revokePerson(ctx, in.Name, in.KeepTokens)
	}
	token := savedToken{key: access.RecordPrefix + in.Name}
	var err error
	if token.text, err = h.backend.control.GetRecord(ctx, token.key); errors.Is(err, control.ErrNotFound) {
		return nil, refuse(http.StatusNotFound, "path.name", "there is no token %q", in.Name)
	} else if err != nil {
		return nil, err
	}
	_ = json.Unmarshal(token.text, &token.Record) // one that is unreadable can be revoked too
	return nil, h.remove(ctx, token)
}

// outliveToken lets a request that revokes its own token go on, until done is called.
// The gateway then acts by its own authority, since the leader would refuse the token a second try.
func outliveToken(ctx context.Context) (_ context.Context, done func()) {
	return inNameOf(context.WithoutCancel(ctx), tokenOf(ctx).Name), access.ConnOf(ctx).Spare()
}

func hasOwn(ctx context.Context, tokens []savedToken) bool {
	own := tokenOf(ctx).Digest
	return own != "" && slices.ContainsFunc(tokens, func(t savedToken) bool { return string(t.Digest) == own })
}

func (h *tokenHandlers) remove(ctx context.Context, tokens ...savedToken) error {
	if hasOwn(ctx, tokens) {
		var done func()
		ctx, done = outliveToken(ctx)
		defer done()
	}
	for _, t := range tokens {
		// A conflict means that the token is gone already, and that a newer one has its name.
		if err := h.backend.control.SwapRecord(ctx, t.key, t.text, nil); err != nil && !errors.Is(err, control.ErrConflict) {
			return err
		}
	}
	_ = h.backend.catchUp(ctx) // so that they are refused here before the reply; they are revoked either way
	return nil
}
