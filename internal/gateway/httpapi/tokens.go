package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"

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
		route: "PUT /v1/tokens/{name}", right: Administer, id: "create-token", summary: "Make a token",
		details:  "The reply holds the secret, which cannot be had again. A token made under a revoked one's name takes over its queries and rules.",
		refusals: []int{http.StatusConflict}, maxBody: 4 << 10, status: http.StatusCreated,
	}, h.createToken)
	register(rs, operation{route: "GET /v1/tokens", right: Administer, id: "list-tokens", summary: "List the tokens, without their secrets"}, h.listTokens)
	register(rs, operation{
		route: "DELETE /v1/tokens/{name}", right: Administer, id: "revoke-token", summary: "Revoke a token",
		details:  "Each node closes the token's connections when it learns of this. Its queries and rules stay.",
		refusals: []int{http.StatusNotFound},
	}, h.revokeToken)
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
	token := api.Token{Name: in.Name, Grant: api.Grant{Rights: access.RightsOf(in.Body.Rights).Names(), Limits: access.WithDefaults(in.Body.Limits)}}
	err := h.backend.do(func(now node.Now) error {
		if len(h.tokenRecords()) >= maxTokens {
			return huma.Error429TooManyRequests("there are as many tokens as the stations can hold; revoke some first")
		}
		token.CreatedMS = h.backend.Millis(now)
		return h.backend.Ready(now)
	})
	if err != nil {
		return nil, err
	}
	secret := access.NewSecret()
	record, _ := json.Marshal(access.Record{Token: token, Digest: access.DigestOf(secret)})
	if err = h.backend.control.SwapRecord(ctx, access.RecordPrefix+in.Name, nil, record); errors.Is(err, control.ErrConflict) {
		return nil, refuse(http.StatusConflict, "path.name", "there is a token %q already; revoke that first, or choose another name", in.Name)
	}
	token.Secret = secret
	return &reply[api.Token]{token}, err
}

// tokenRecords returns the saved tokens. The node's lock must be held.
func (h *tokenHandlers) tokenRecords() (records [][]byte) {
	for key, record := range h.backend.View().Records {
		if strings.HasPrefix(key, access.RecordPrefix) {
			records = append(records, record)
		}
	}
	return records
}

func (h *tokenHandlers) listTokens(ctx context.Context, _ *struct{}) (*reply[api.TokenList], error) {
	_ = h.backend.catchUp(ctx) // without a leader these are still the tokens that this gateway lets in
	records, err := inspect(h.backend, func(node.Now) [][]byte { return h.tokenRecords() })
	tokens := make([]api.Token, len(records))
	for i, record := range records {
		err = errors.Join(err, json.Unmarshal(record, &tokens[i]))
	}
	slices.SortFunc(tokens, func(a, b api.Token) int { return strings.Compare(a.Name, b.Name) })
	return &reply[api.TokenList]{api.TokenList{Tokens: tokens}}, err
}

func (h *tokenHandlers) revokeToken(ctx context.Context, in *NamedToken) (*struct{}, error) {
	key := access.RecordPrefix + in.Name
	record, err := h.backend.control.GetRecord(ctx, key)
	if errors.Is(err, control.ErrNotFound) {
		return nil, refuse(http.StatusNotFound, "path.name", "there is no token %q", in.Name)
	} else if err != nil {
		return nil, err
	}
	var revoked access.Record
	if json.Unmarshal(record, &revoked) == nil && string(revoked.Digest) == tokenOf(ctx).Digest {
		// The token revokes itself, and the request must outlive it. So the gateway goes on in its own name,
		// since the leader would refuse the token a second try.
		defer access.ConnOf(ctx).Spare()()
		ctx = context.Background()
	}
	// A conflict means that the token is gone already, and that a newer one has its name.
	if err = h.backend.control.SwapRecord(ctx, key, record, nil); err != nil && !errors.Is(err, control.ErrConflict) {
		return nil, err
	}
	_ = h.backend.catchUp(ctx) // so that it is refused here before the reply; it is revoked either way
	return nil, nil
}
