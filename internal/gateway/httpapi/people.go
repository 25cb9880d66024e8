package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/platform/access"
)

// personBehind returns the person whose session a token is, or who made it, if any.
func personBehind(t api.Token) string {
	if strings.HasPrefix(t.Name, access.PersonPrefix) {
		return t.Name
	}
	return t.MadeBy
}

// revokePerson ends a person's sessions and, unless they are to be kept, the tokens that they made.
func (h *tokenHandlers) revokePerson(ctx context.Context, name string, keepTokens bool) error {
	found, err := h.accessOf(ctx, name, keepTokens)
	if err == nil && len(found) == 0 {
		return refuse(http.StatusNotFound, "path.name", "%q is not signed in", name)
	}
	if hasOwn(ctx, found) {
		var done func()
		ctx, done = outliveToken(ctx)
		defer done()
	}
	for err == nil && len(found) > 0 { // those that are not yet revoked may make more
		if err = h.remove(ctx, found...); err == nil {
			found, err = h.accessOf(ctx, name, keepTokens)
		}
	}
	return err
}

// accessOf catches up with the leader, and returns what revoking a person must remove.
// A token keeps its right to send, since the readings of a fleet that is refused could never be had again.
func (h *tokenHandlers) accessOf(ctx context.Context, name string, onlySessions bool) (found []savedToken, _ error) {
	if err := h.backend.catchUp(ctx); err != nil {
		return nil, err
	}
	sessions, sessionsErr := h.records(access.SessionPrefix)
	tokens, tokensErr := h.records(access.RecordPrefix)
	if onlySessions {
		tokens, tokensErr = nil, nil
	}
	for _, t := range append(sessions, tokens...) {
		rights := access.RightsOf(t.Rights)
		if personBehind(t.Token) != name || rights == access.Send {
			continue
		}
		if rights&access.Send != 0 {
			t.Rights = access.Send.Names()
			t.remainder, _ = json.Marshal(t.Record)
		}
		found = append(found, t)
	}
	return found, errors.Join(sessionsErr, tokensErr)
}
