package client

import (
	"context"
	"net/http"

	"github.com/gridline/gridline/api"
)

// CreateToken makes a token. A name that is taken is a Problem with status 409, also when an
// earlier try took it and its reply was lost: revoke that token, and make it again.
func (c *Client) CreateToken(ctx context.Context, name string, g api.Grant) (t api.Token, err error) {
	err = c.change(ctx, http.MethodPut, "/v1/tokens/"+segment(name), g, &t)
	return t, err
}

// Me returns the name, rights and limits of the client's own token.
func (c *Client) Me(ctx context.Context) (t api.Token, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/me", nil, &t)
	return t, err
}

// Tokens returns every token, without its secret.
func (c *Client) Tokens(ctx context.Context) ([]api.Token, error) {
	var list api.TokenList
	err := c.call(ctx, http.MethodGet, "/v1/tokens", nil, &list)
	return list.Tokens, err
}

// RevokeToken ends a token, and its connections. Its queries and rules stay.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	return c.change(ctx, http.MethodDelete, "/v1/tokens/"+segment(name), nil, nil)
}

// EndSessions signs the person user:NAME out everywhere. Unlike RevokeToken, it leaves the tokens that they made.
func (c *Client) EndSessions(ctx context.Context, name string) error {
	return c.change(ctx, http.MethodDelete, "/v1/tokens/"+segment(name)+"?keep_tokens=true", nil, nil)
}
