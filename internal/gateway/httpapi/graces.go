package httpapi

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// takeUpWait is how long a request waits for the groups to take up its graces. Healthy ones need about three seconds.
const takeUpWait = 6 * time.Second

// graceHandlers list the city's graces, and add to them.
type graceHandlers struct{ backend *backend }

func (h *graceHandlers) register(rs *routes) {
	register(rs, operation{route: "GET /v1/graces", right: Read, id: "list-graces", summary: "List the city's graces"}, h.list)
	register(rs, operation{
		route: "POST /v1/graces", right: Administer, id: "add-graces", summary: "Add later graces to the running cluster",
		details: "They hold from a second shortly after the reply, which states it as from_ms, and can never be removed. " +
			"If some group takes over 6 s to take them up, the reply comes without from_ms, and the list has it later. The same request again is harmless.",
		refusals: []int{http.StatusConflict}, maxBody: 1 << 10,
	}, h.add)
}

func (h *graceHandlers) list(context.Context, *struct{}) (*reply[api.Graces], error) {
	graces, err := inspect(h.backend, func(node.Now) api.Graces { return control.GracesOf(h.backend.View()) })
	return &reply[api.Graces]{graces}, err
}

func (h *graceHandlers) add(ctx context.Context, in *struct{ Body api.NewGraces }) (*reply[api.Graces], error) {
	if err := h.backend.do(func(node.Now) error {
		for _, ms := range in.Body.GracesMS {
			if _, err := h.backend.View().City.Schedule.DelayOf(ms); err != nil {
				return invalid("body.graces_ms", "%v", err)
			}
		}
		return nil
	}); err != nil {
		return nil, err
	}
	if err := h.backend.control.AddGraces(ctx, in.Body.GracesMS); err != nil {
		return nil, err
	}
	if err := h.backend.catchUp(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, takeUpWait)
	defer cancel()
	isPending := func(g api.Grace) bool { return g.FromMS == 0 }
	_ = h.backend.awaitView(ctx, func(v *view.View) bool { return !slices.ContainsFunc(control.GracesOf(v).All(), isPending) }) // The list shows how it went.
	return h.list(ctx, nil)
}
