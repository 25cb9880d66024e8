package httpapi

import (
	"context"
	"errors"
	"net/http"
	"strconv"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/access"
)

// revisionHandlers keep a request that was given up, and runs late, from undoing what was done since.
type revisionHandlers struct{ backend *backend }

func (h *revisionHandlers) register(rs *routes) {
	register(rs, operation{
		route: "GET /v1/revision", right: Manage, id: "get-revision", summary: "Show the revision for a change of queries or rules",
		details: "A request that got no reply may still run later. So get the revision before a change, and add it to every try, which is then refused with 409 if its subject has changed since. " +
			"Without a revision, a change is meant for the moment at which it reached the gateway, and gets 503 if its subject may have changed since.",
	}, h.show)
	register(rs, operation{route: "GET /v1/admin/revision", right: Administer, id: "get-admin-revision", summary: "Show the revision for a change of tokens, nodes or groups"}, h.show)
}

func (h *revisionHandlers) show(ctx context.Context, _ *struct{}) (*reply[api.Revision], error) {
	revision, err := h.backend.control.Revision(ctx)
	return &reply[api.Revision]{api.Revision{Revision: revision}}, err
}

var revisionParameter = huma.Param{
	Name: "revision", In: "query", Schema: &huma.Schema{Type: huma.TypeInteger, Format: "int64", Minimum: new(1.0)},
	Description: "From before the first try. If what the request is about has changed since, it is refused with a 409.",
}

type namesRevisionKey struct{}

// withRevision ties a request to the revision that it names, or else to the revision at its arrival.
func (b *backend) withRevision(serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		text := r.URL.Query().Get(revisionParameter.Name)
		switch revision, err := strconv.ParseInt(text, 10, 64); {
		case text == "":
			serve(w, r.WithContext(b.meantForArrival(r.Context())))
		case err != nil || revision < 1:
			writeProblem(w, http.StatusUnprocessableEntity, "revision: want the number that GET /v1/revision gives")
		default:
			serve(w, r.WithContext(context.WithValue(control.MeantFor(r.Context(), revision), namesRevisionKey{}, true)))
		}
	}
}

// meantForArrival ties a request to the revision at which it reached this machine. It may have lain unread since, while its sender went on
// at another gateway. The kernel's time of arrival is wrong if the whole machine was paused, so after any pause the revision is at most
// that from before it.
func (b *backend) meantForArrival(ctx context.Context) context.Context {
	beforePause, _ := inspect(b, b.RevisionBeforePause)
	return b.control.MeantForArrival(ctx, access.Arrival(ctx), beforePause)
}

// explainStale gives a request that came too late its status. A request that named no revision need only be repeated.
func explainStale(ctx context.Context, err error) error {
	switch {
	case !errors.Is(err, control.ErrStale):
		return err
	case ctx.Value(namesRevisionKey{}) == nil:
		return huma.Error503ServiceUnavailable(err.Error() + "; send it again if it is still wanted")
	}
	return refuse(http.StatusConflict, api.RevisionField, "%v", err)
}
