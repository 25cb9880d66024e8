package recorder

import (
	"github.com/gridline/gridline/internal/merger/pending"
	"github.com/gridline/gridline/internal/merger/source"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// A backlog is the bins that are older than the retention, and may not be in the store: that was away, or the mergers were.
// The stations hold their frames until some recorder of each territory has passed them.
//
// They are checked and remade like any other, but only a retention's worth at a time. Some can never be made, such as those of a
// lost group. So a part is given up once the store has worked for a while, and several tries have added nothing to it.
type backlog struct {
	from reading.Second // each bin that was due earlier is stored, or given up
	to   reading.Second // the end of the part that is being worked on
	more bool           // another part follows

	// Since that part last got a row, or the store failed.
	seconds, rounds int
}

const (
	leastBacklogPatience = 60 // seconds; it is a quarter of the retention if that is longer
	backlogRounds        = 3  // that have begun, so that at least two have tried every row
)

// Before returns the due second before which the territory's history needs no frames, or 0 if the recorder cannot tell.
func (r *Recorder) Before() reading.Second { return r.backlog.from }

// tickBacklog counts calls and not seconds, since those leap when a merger has been cut off.
func (r *Recorder) tickBacklog() {
	b, cluster := &r.backlog, &r.View.Cluster
	if b.from == 0 && cluster.Recorded == 0 {
		b.from = max(cluster.First, r.View.City.Schedule.Retained(r.newest)+r.bin) / r.bin * r.bin
	}
	if b.seconds++; cluster.Recorded > b.from || r.failure != nil || r.storeIsSlow() {
		b.moveTo(cluster.Recorded)
	}
}

// waitOutCut renews the backlog's patience if a read has failed while the merger hears no station at all. That says nothing of what they have.
func (r *Recorder) waitOutCut(read source.Result) {
	if !read.Complete() && r.newest > r.Delivered()+pending.LiveSeconds {
		r.backlog.moveTo(r.backlog.from)
	}
}

// moveTo also renews the backlog's patience.
func (b *backlog) moveTo(from reading.Second) { b.from, b.seconds, b.rounds = max(b.from, from), 0, 0 }

// listBacklog returns the starts of the bins of its first part, as far as they are over by an end.
func (r *Recorder) listBacklog(end reading.Second) (bins []reading.Second) {
	b, times := &r.backlog, r.View.City.Schedule
	last := min(times.Retained(r.newest), end-r.bin)
	most := max(reading.Second(r.View.City.RetentionS), remakeSpan, r.bin) / r.bin
	for b.to = b.from; b.to <= last && len(bins) < int(most); {
		if resumed := r.endOfStop(b.to-times.Last().Delay) / r.bin * r.bin; resumed > b.to {
			b.to = min(resumed, (last/r.bin+1)*r.bin)
		} else {
			bins, b.to = append(bins, b.to), b.to+r.bin
		}
	}
	b.more = b.to <= last
	return bins
}

// endOfStop returns up to where no group has a frame, from a second on. A stop may be years long, if clocks have leapt, and gets no bins.
func (r *Recorder) endOfStop(from reading.Second) reading.Second {
	end := view.NoHold
	for _, g := range r.View.Groups {
		own := from
		for outage := range g.Frameless {
			if outage.From <= own && own <= outage.Through {
				own = outage.Through + 1
			}
		}
		if end = min(end, own); end == from {
			break
		}
	}
	return end
}

// passBacklog moves on to the first bin that a check has found missing, and that may still be made.
func (r *Recorder) passBacklog(c *check) {
	b, from := &r.backlog, c.firstHeld
	hopeless := b.rounds >= backlogRounds && b.seconds >= max(leastBacklogPatience, r.View.City.RetentionS/4)
	if b.more && from > b.to || hopeless && from < b.to {
		from = b.to
	}
	if from > b.from || from >= b.to {
		b.moveTo(from)
	}
}
