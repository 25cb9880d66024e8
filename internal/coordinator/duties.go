package coordinator

import (
	"time"

	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// A new leader gives a duty's holder this long to find it. The holder may have much to commit, which no other gateway could
	// make up.
	holderFindsLeader = 2 * limits.NodeTimeout
	// If the holder hears no mergers, another gateway takes over once it has itself heard them for this long.
	inTouchToTakeOver = 2 * time.Second
)

// tendDuties gives each duty to another gateway if its holder is gone, or lacks what the duty needs and the other has.
func (l *leader) tendDuties(now node.Now, b *state.Batch) {
	for _, duty := range view.Duties {
		best := l.fittestGateway(now, duty)
		if best != nil && l.keepsDuty(now, duty, best) {
			best = l.reachesMoreWebhooks(now, duty)
		}
		if best != nil {
			state.Put(&b.Records, duty.Key(), view.Holder{Gateway: best.Name, Run: best.Run, Term: b.Revision}.Encode())
			l.config.Log.Info("giving a duty to a gateway", "duty", duty, "gateway", best.Name)
		}
	}
}

// fittestGateway returns the gateway that has been in touch with the mergers for longest, or nil.
// For the compactor's duty, a gateway whose history store works is preferred.
func (l *leader) fittestGateway(now node.Now, duty view.Duty) (best *nodes.Member) {
	for _, m := range l.registry.Central {
		switch {
		case m.Role != view.Gateway || !m.Listed || !m.Alive(now):
		case best != nil && duty == view.CompactorDuty && m.StoreFails != best.StoreFails:
			if best.StoreFails {
				best = m
			}
		case best == nil || m.InTouchMS > best.InTouchMS:
			best = m
		}
	}
	return best
}

// keepsDuty reports whether a duty's present holder should keep it, rather than give it to the fittest gateway, rival.
func (l *leader) keepsDuty(now node.Now, duty view.Duty, rival *nodes.Member) bool {
	holder := view.DecodeHolder(l.state.View.Records[duty.Key()])
	m := l.registry.ByName[holder.Gateway]
	switch {
	case m == nil || !m.Listed || m.Run != holder.Run:
		return false
	case !m.Alive(now):
		return now.Mono-l.registry.Started < holderFindsLeader
	case duty == view.CompactorDuty && m.StoreFails != rival.StoreFails:
		return rival.StoreFails
	}
	return m.InTouch || rival.InTouchMS < inTouchToTakeOver.Milliseconds()
}

// reachesMoreWebhooks returns a gateway that could post alerts which the duty's holder cannot, or nil.
func (l *leader) reachesMoreWebhooks(now node.Now, duty view.Duty) *nodes.Member {
	holder := l.registry.ByName[view.DecodeHolder(l.state.View.Records[duty.Key()]).Gateway]
	for _, m := range l.registry.Central {
		if duty == view.AlertDuty && m.Listed && m.Alive(now) && m.InTouchMS >= inTouchToTakeOver.Milliseconds() && m.Webhooks.ReachesMoreThan(holder.Webhooks) {
			return m
		}
	}
	return nil
}

// writeForDuty adds the records that a duty's holder writes to b. It refuses them if the duty has since been given out again,
// which fences a former holder.
func (l *leader) writeForDuty(now node.Now, b *state.Batch, w *control.DutyWrite) *control.Failure {
	record, _ := state.LookUp(l.state.View.Records, &b.Records, w.Duty.Key())
	if holder := view.DecodeHolder(record); holder.Term != w.Term {
		return control.ErrConflict.WithDetail("the duty of %s has gone to %s", w.Duty, holder.Gateway)
	}
	for _, r := range w.Records {
		if refusal := l.catalog.WriteRecord(now, b, &control.RecordWrite{Key: r.Key, Value: r.Value}); refusal != nil {
			return refusal
		}
	}
	return nil
}
