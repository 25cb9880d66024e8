package httpapi

import (
	"context"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
)

// watchRelief finds out whether this gateway is cut off from the mergers while another is not. Its gaps then say
// nothing of the data, and alerts are left to that other. If the coordinators cannot tell, it goes on raising them.
func (h *alertHandlers) watchRelief() {
	for {
		select {
		case <-time.After(time.Second):
			h.relieved.Store(h.backend.Isolated() && h.anotherIsInTouch())
		case <-h.ctx.Done():
			return
		}
	}
}

func (h *alertHandlers) anotherIsInTouch() bool {
	ctx, cancel := context.WithTimeout(h.ctx, receiptTimeout)
	defer cancel()
	status, err := h.backend.control.Status(ctx)
	return err == nil && slices.ContainsFunc(status.Nodes, func(n api.NodeStatus) bool { return n.InTouch && n.Name != h.name })
}
