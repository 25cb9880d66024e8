package station

import (
	"time"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/framestore"
	"github.com/gridline/gridline/internal/station/observed"
)

// A new writer looks at the group's last frames again after this long, by when it has been sent those that it lacked.
const recallAgainAfter = 3 * time.Second

// noteFed tells the group's writers that a router has sent readings or counts.
func (g *group) noteFed(now node.Now, router string) {
	for _, seat := range g.seats {
		if seat.writer != nil {
			seat.writer.tracker.NoteFed(now, router)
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
				f := frame.Reopen(encoded).Feeders
				earlier.Add(frame.Feeders{Watched: f.Watched})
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

// noteDirectory pings the distant stations whose addresses have come, and ends the watch on those that a directory no longer has.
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
