package httpapi

import (
	"context"
	"errors"
	"time"

	"github.com/gridline/gridline/internal/gateway/ask"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// overlap returns that of the other's bins of a day. The other may have run on after its senders had moved, and its bins lack what they sent here.
func (a *adoption) overlap(ctx context.Context, other *history.History, midnight reading.Second) (o history.Overlap, err error) {
	if o.From = max(midnight, a.to.cluster.First); o.From.Millis() >= midnight.Millis()+dayMS {
		return o, nil
	}
	if o.To, err = other.End(ctx, midnight); err == nil && o.From < o.To {
		o.Idle, err = a.idle(ctx, o.From, o.To)
	}
	return o, err
}

// claimIdle is idle, and has all gateways answer for the whole span from the archive, since the stations will lack its readings.
func (a *adoption) claimIdle(ctx context.Context, from, to reading.Second) ([]past.Extent, error) {
	idle, err := a.idle(ctx, from, to)
	if err != nil {
		return nil, err
	}
	if _, err := a.backend.control.Call(ctx, &control.Request{AdoptedTo: to}); err != nil {
		return nil, err
	}
	return idle, a.backend.catchUp(ctx)
}

// idle first waits for the seal of the seconds, since a new cluster with a long grace may still take readings for them.
// If it cannot tell in time, none are known to be idle.
func (a *adoption) idle(ctx context.Context, from, to reading.Second) ([]past.Extent, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout/2)
	defer cancel()
	s := a.ownPast()
	for s != nil && s.SealsSoon(to) && sleep(ctx, 100*time.Millisecond) {
		s = a.ownPast()
	}
	if s == nil {
		return nil, nil
	}
	idle, err := s.Idle(ctx, from, to)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, nil
	}
	return idle, err
}

// ownPast returns the cluster's, with or without an archive, or nil while the gateway is not ready.
func (h *historyHandlers) ownPast() *ask.Source {
	s, _ := inspect(h.backend, func(now node.Now) *ask.Source {
		if h.store == nil || h.backend.View() == nil || h.backend.Ready(now) != nil {
			return nil
		}
		return ask.SourceOf(h.backend.View(), h.store, h.log, h.backend.Millis(now), h.mergers)
	})
	if s == nil {
		return nil
	}
	if s.Patience = 5 * time.Second; !s.Cluster.Archive.On() {
		s.Cluster.Archive.Before = min(s.Open, s.Cluster.StandbyHold()) // The stations need keep nothing else beyond the retention.
	}
	return s
}

// keepNotingIdleTime does that while there is no archive to tell it.
func (h *historyHandlers) keepNotingIdleTime() {
	const longestPause = 5 * time.Minute
	var standby ask.Standby
	for pause, first := time.Second, true; sleep(h.ctx, pause); {
		s := h.ownPast()
		if s == nil {
			continue
		}
		if !first && !s.Cluster.Archive.On() { // A gateway that has just started has more urgent work.
			ctx, cancel := context.WithTimeout(h.ctx, storeTimeout)
			_ = standby.Note(ctx, s) // Mergers report a store that fails, and the next try covers this one's time.
			if cancel(); standby.HoldFrom != s.Cluster.Standby {
				_, _ = h.backend.control.Call(h.ctx, &control.Request{Standby: &standby.HoldFrom})
			}
		}
		pause, first = min(time.Duration(s.Archive.City.RetentionS)*time.Second/4, longestPause), false
	}
}
