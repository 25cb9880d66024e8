package httpapi

import (
	"context"
	"net/http"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// distrustHandlers pass on an operator's commands for a station that may have been stolen.
type distrustHandlers struct {
	backend *backend
	history *historyHandlers
}

func (h *distrustHandlers) register(rs *routes) {
	refusals := func() []int { return []int{http.StatusNotFound, http.StatusConflict} }
	register(rs, operation{
		route: "PUT /v1/nodes/{name}/ban", right: Administer, changes: true, id: "ban", summary: "Refuse a station's name",
		details: "Its groups stop for a few seconds, and go on with other stations.", refusals: refusals(),
	}, onNode(h.ban(false)))
	register(rs, operation{
		route: "DELETE /v1/nodes/{name}/ban", right: Administer, changes: true, id: "unban", summary: "Accept a station's name again", refusals: refusals(),
	}, onNode(h.ban(true)))
	register(rs, operation{
		route: "PUT /v1/groups/{group}/mask", right: Administer, changes: true, id: "mask", summary: "Make some seconds of a group incomplete",
		details: "It hides the readings that arrived at the group in them, also late ones. Windows and bins that could have any are incomplete, from late_s earlier on. Nothing is deleted.", refusals: refusals(),
	}, h.mask(false))
	register(rs, operation{
		route: "DELETE /v1/groups/{group}/mask", right: Administer, changes: true, id: "unmask", summary: "Count some masked seconds of a group again", refusals: refusals(),
	}, h.mask(true))
}

func (h *distrustHandlers) ban(undo bool) func(context.Context, string) error {
	return func(ctx context.Context, name string) error {
		return h.backend.control.Ban(ctx, control.Ban{Node: name, Undo: undo})
	}
}

type maskRequest struct {
	Group  int32 `path:"group" minimum:"0" maximum:"2147483647" doc:"The id of the group's station."`
	FromMS int64 `query:"from_ms" required:"true" minimum:"0" maximum:"253402300800000" doc:"The start, which is rounded down to a second."`
	ToMS   int64 `query:"to_ms" required:"true" minimum:"1" maximum:"253402300800000" doc:"The end, which is rounded up to a second. It may be in the future."`
}

func (h *distrustHandlers) mask(undo bool) func(context.Context, *maskRequest) (*struct{}, error) {
	return func(ctx context.Context, in *maskRequest) (*struct{}, error) {
		if in.ToMS <= in.FromMS {
			return nil, invalid("query.to_ms", "must be after from_ms")
		}
		seconds := view.SecondRange{From: reading.SecondOf(in.FromMS), Through: reading.SecondOf(in.ToMS - 1)}
		err := h.backend.control.Mask(ctx, control.Mask{Group: city.StationID(in.Group), Seconds: seconds, Undo: undo})
		if err == nil {
			// A mask must be possible without the store, so this waits only a little. The compactor does whatever is left.
			ctx, cancel := context.WithTimeout(ctx, briefTimeout)
			defer cancel()
			_ = h.history.StoreMasks(inNameOf(ctx, ""))
		}
		return nil, err
	}
}
