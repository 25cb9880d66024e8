package recorder

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/wire"
)

// givingUp announces the bins whose frames are let go although the store lacks them. The report that releases those frames
// also names the bins, for the audit log. Those of suspended queries get a warning long before, and a note in the store first.
type givingUp struct {
	warning string
	toNote  *suspensionNote           // nil unless one waits to be written
	notedTo map[uint64]reading.Second // by first key: the second of arrival before which the store has such a note

	suspended, unreadable wire.GivenUp // what has been given up since the coordinators' hold, by cause
}

// A suspensionNote is the rows of suspended queries that one check has found to be beyond saving.
type suspensionNote struct {
	wire.GivenUp
	firstKeys        map[uint64]bool
	firstBin, binEnd reading.Second
}

func (n *suspensionNote) write(ctx context.Context, h *history.History) error {
	return h.NoteSuspended(ctx, slices.Sorted(maps.Keys(n.firstKeys)), n.firstBin, n.binEnd)
}

// GivenUp returns the bins that Before and Waiting have passed although the store lacks them. They are reported until the
// coordinators' hold has passed them too.
func (r *Recorder) GivenUp() (all []wire.GivenUp) {
	for _, g := range []*wire.GivenUp{&r.givingUp.suspended, &r.givingUp.unreadable} {
		if g.To <= r.View.Cluster.Recorded {
			*g = wire.GivenUp{}
		} else {
			all = append(all, *g)
		}
	}
	return all
}

// isExcused reports whether the backlog may pass a missing row: either the store has a note that the row was given up, or the slow
// lane cannot keep up and the archive has the row's readings, from which gateways will make it.
func (r *Recorder) isExcused(e *expected, arrival reading.Second) bool {
	return arrival < r.givingUp.notedTo[e.firstKey] || r.View.Cluster.Archives(arrival) && r.isOverrun(e.key)
}

// reviewSuspended warns of suspended queries whose missing rows are half way to the end of the retention. For rows that have
// reached the end it prepares the note that gives them up, if the slow lane is overrun and a disk is short, or the
// backlog is hopeless.
func (r *Recorder) reviewSuspended(c *check, hopeless bool) {
	g, retention := &r.givingUp, reading.Second(r.View.City.RetentionS)
	note := &suspensionNote{GivenUp: wire.GivenUp{Suspended: true}, firstKeys: map[uint64]bool{}, firstBin: query.LastSecond}
	late, example, notedTo := 0, "", map[uint64]reading.Second{}
	for i := range c.lacking {
		e := &c.lacking[i]
		if noted, ok := g.notedTo[e.firstKey]; ok {
			notedTo[e.firstKey] = noted
		}
		q, l := r.find(e.key)
		if q == nil || !l.isSlow {
			continue
		}
		lost := reading.Second(0)
		if r.mustLetGo(e.key) {
			lost = c.city.Schedule.Retained(r.newest) + 1
		} else if hopeless {
			lost = r.backlog.to
		}
		warned := false
		for row := range e.absent.Rows() {
			if r.View.Cluster.Archives(row.Arrival) || row.Arrival < r.backlog.from || r.isExcused(e, row.Arrival) {
				continue
			}
			warned = warned || row.Arrival < lost || row.Arrival+r.bin <= r.newest-retention/2
			if row.Arrival < lost && row.Arrival >= r.backlog.awaitedTo[e.firstKey] {
				note.Add(q.ID, row.Arrival, row.Arrival+r.bin)
				note.firstKeys[e.firstKey], note.firstBin, note.binEnd = true, min(note.firstBin, row.Start), max(note.binEnd, row.Start+r.bin)
			}
		}
		if warned {
			late, example = late+1, q.ID
		}
	}
	g.notedTo, g.toNote, g.warning = notedTo, nil, ""
	if len(note.firstKeys) > 0 {
		g.toNote = note
	}
	if late > 0 {
		g.warning = fmt.Sprintf("The history of %d suspended queries, such as %.100q, falls behind. Unless it can be made as fast as time passes, bins that are over %v old will be given up "+
			"once a station's disk is short of room. "+
			"To save them, turn the archive on, or make room for the queries.", late, example, time.Duration(retention)*time.Second)
	}
}

// noted records that a note has been stored. Only then may the backlog pass the note's rows.
func (g *givingUp) noted(n *suspensionNote) {
	for key := range n.firstKeys {
		g.notedTo[key] = max(g.notedTo[key], n.To)
	}
	g.suspended.Suspended, g.toNote = true, nil
	for _, id := range n.IDs {
		g.suspended.Add(id, n.From, n.To)
	}
}

// giveUpUnreadable records as given up the missing rows of the backlog's part, apart from those that wait, are excused, or can be made
// from the archive.
func (r *Recorder) giveUpUnreadable(c *check) {
	for i := range c.lacking {
		e := &c.lacking[i]
		q, _ := r.find(e.key)
		for row := range e.absent.Rows() {
			wanted := row.Arrival >= max(r.backlog.from, r.backlog.awaitedTo[e.firstKey]) && row.Arrival < r.backlog.to
			if q != nil && wanted && !r.isExcused(e, row.Arrival) && !r.View.Cluster.Archives(row.Arrival) {
				r.givingUp.unreadable.Add(q.ID, row.Arrival, row.Arrival+r.bin)
			}
		}
	}
}
