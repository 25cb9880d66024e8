package httpapi

import (
	"context"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// takeUpWait is how long a request waits for the groups to take up a raise. Healthy ones need about three seconds.
const takeUpWait = 6 * time.Second

// lateHandlers state the city's late_s, and raise it.
type lateHandlers struct{ backend *backend }

func (h *lateHandlers) register(rs *routes) {
	register(rs, operation{route: "GET /v1/late", right: Read, id: "get-late", summary: "Get how late a reading may be"}, h.get)
	register(rs, operation{
		route: "POST /v1/late", right: Administer, id: "raise-late", summary: "Raise late_s in the running cluster",
		details: "It holds from a second shortly after the reply, which states it as from_ms, and can never be lowered. " +
			"If some group takes over 6 s to take it up, the reply comes without from_ms, and GET has it later. The same request again is harmless.",
		maxBody: 1 << 10,
	}, h.raise)
	register(rs, operation{route: "GET /v1/graces", right: Read, id: "list-graces", summary: "Get grace_ms and late_s as lengths"}, h.listGraces)
	register(rs, operation{route: "POST /v1/graces", right: Administer, id: "add-graces", summary: "Raise late_s to the largest of some lengths", maxBody: 1 << 10}, h.addGraces)
}

func (h *lateHandlers) get(context.Context, *struct{}) (*reply[api.Late], error) {
	late, err := inspect(h.backend, func(node.Now) api.Late { return control.LateOf(h.backend.View()) })
	return &reply[api.Late]{late}, err
}

func (h *lateHandlers) raise(ctx context.Context, in *struct{ Body api.NewLate }) (*reply[api.Late], error) {
	if err := h.raiseTo(ctx, reading.Second(in.Body.LateS)); err != nil {
		return nil, err
	}
	return h.get(ctx, nil)
}

func (h *lateHandlers) raiseTo(ctx context.Context, late reading.Second) error {
	if late == 0 {
		return nil
	}
	if err := h.backend.control.RaiseLate(ctx, late); err != nil {
		return err
	}
	if err := h.backend.catchUp(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, takeUpWait)
	defer cancel()
	_ = h.backend.awaitView(ctx, func(v *view.View) bool { return control.LateOf(v).FromMS != 0 }) // The reply shows how it went.
	return nil
}

func (h *lateHandlers) listGraces(context.Context, *struct{}) (*reply[api.Graces], error) {
	graces, err := inspect(h.backend, func(node.Now) api.Graces { return control.GracesOf(h.backend.View()) })
	return &reply[api.Graces]{graces}, err
}

func (h *lateHandlers) addGraces(ctx context.Context, in *struct{ Body api.NewGraces }) (*reply[api.Graces], error) {
	var late reading.Second
	if err := h.backend.do(func(node.Now) error {
		for _, ms := range in.Body.GracesMS {
			delay, err := h.backend.View().City.Schedule.DelayOf(ms)
			if err != nil {
				return invalid("body.graces_ms", "%v", err)
			}
			late = max(late, delay)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	if err := h.raiseTo(ctx, late); err != nil {
		return nil, err
	}
	return h.listGraces(ctx, nil)
}

func laterGracesMS(times schedule.Schedule) []int {
	if times.Late() == 0 {
		return nil
	}
	return []int{int(times.Longest().Milliseconds())}
}
