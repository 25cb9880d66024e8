package station

import (
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/framestore"
	"github.com/gridline/gridline/internal/station/observed"
)

// This file connects a writer to its tracker's watch on feeders (observed/feeder.go). A feeder that falls silent may have had
// readings, so frames must name it. A new writer learns whom to watch from the group's last frames.

// A new writer looks at the group's last frames again after recallAgainAfter, by when it has been sent the frames that it lacked.
const recallAgainAfter = 3 * time.Second

// noteFed tells the group's writers that a router has sent a batch. If b is nil, the router has sent only counts of readings that
// it turned away.
func (g *group) noteFed(now node.Now, router string, b packed.Batch) {
	for _, seat := range g.seats {
		if seat.writer == nil {
			continue
		}
		seat.writer.tracker.NoteFed(now, router)
		if b != nil {
			seat.writer.tracker.NoteBatch(now, router, b)
		}
	}
}

// recallFeeders has the tracker watch the stations that the group's last frames name.
func (w *writer) recallFeeders() {
	frames, series := w.station.frames, w.group.series(0)
	newest := frames.NewestUpTo(series, w.closedBeforeTerm)
	if newest == 0 {
		return
	}
	var earlier frame.Feeders
	var reads []framestore.Read
	for at := newest - observed.ListedEvery - 1; at <= newest; at++ {
		reads = append(reads, frames.Read(series, at, at))
	}
	w.station.Env.Background(func() {
		for _, read := range reads {
			for _, encoded := range read.Run() {
				f := feedersIn(frame.Reopen(encoded))
				earlier.Add(frame.Feeders{Watched: f.Watched, Feeds: f.Feeds})
				earlier.Silent = f.Silent
			}
			read.Release()
		}
	}, func(now node.Now) {
		if w.seat.writer == w {
			w.tracker.Recall(now, earlier)
		}
	})
}

// feedersIn returns a frame's feeders, with the shards that each feeds. A group that has only its own shard does not list those
// in its frames, so they are filled in here.
func feedersIn(f frame.Frame) frame.Feeders {
	for _, id := range city.Union(f.Feeders.Silent, f.Feeders.Watched) {
		if f.Shards == nil {
			f.Feeders.Feeds = append(f.Feeders.Feeds, frame.Feed{Station: id, Shard: f.Group})
		}
	}
	return f.Feeders
}

// noteDirectory pings the distant stations whose addresses have come, and stops watching stations that the directory no longer lists.
func (s *Station) noteDirectory(now node.Now, reply *wire.DirectoryReply) {
	for w := range s.writers {
		w.tracker.NoteLookedUp(now)
	}
	for id := range reply.Members {
		if station, joined := reply.Nodes[id.Name()]; !joined || station.Banned {
			for w := range s.writers {
				w.tracker.NoteGone(id)
			}
		}
	}
}
