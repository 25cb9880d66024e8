package httpapi

import (
	"context"
	"net/http"
	"slices"

	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/access"
)

// revokePerson ends a person's sessions and, unless they are to be kept, the tokens that they made.
func (h *tokenHandlers) revokePerson(ctx context.Context, name string, keepTokens bool) error {
	found, err := h.accessOf(ctx, name, keepTokens)
	switch {
	case err != nil:
		return err
	case len(found) == 0:
		return refuse(http.StatusNotFound, "path.name", "%q is not signed in", name)
	case keepTokens:
		return h.remove(ctx, found...)
	case hasOwn(ctx, found):
		var done func()
		ctx, done = outliveToken(ctx)
		defer done()
	}
	if _, err := h.backend.control.Call(ctx, &control.Request{RevokePerson: name}); err != nil {
		return err
	}
	_ = h.backend.catchUp(ctx) // as in remove
	return nil
}

// accessOf catches up with the leader, and returns what revoking a person must end.
func (h *tokenHandlers) accessOf(ctx context.Context, name string, onlySessions bool) ([]savedToken, error) {
	if err := h.backend.catchUp(ctx); err != nil {
		return nil, err
	}
	found, err := h.records(access.SessionPrefix)
	if err == nil && !onlySessions {
		var tokens []savedToken
		tokens, err = h.records(access.RecordPrefix)
		found = append(found, tokens...)
	}
	return slices.DeleteFunc(found, func(t savedToken) bool { return !t.EndsWith(name) }), err
}
