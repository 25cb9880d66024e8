package kafka

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
)

const (
	// maxUnsure is how many of a reader's readings may wait for their headings.
	maxUnsure = 1 << 20
	// lastMoment is how long before the end of its last grace a reading stops waiting for its heading, or half that grace if that is less.
	lastMoment = 5 * time.Second
)

// giveHeadings gives a standing vehicle its last heading. If that may be in messages that are still unread, the reading is set aside.
func (s *Source) giveHeadings(r *reader, b *batch) {
	s.tracks.Expire(time.Now().UnixMilli(), s.Stations.Schedule().Longest().Milliseconds())
	b.sort()
	if s.lacksPast(r) {
		b.readings, b.unsure = s.tracks.CompleteSure(b.readings, b.run)
	} else {
		b.readings, b.unsure = s.tracks.CompleteUnsought(b.readings, b.run)
	}
}

// sort puts the readings of several partitions in order of time, if one needs a heading. A vehicle's may be in any of them.
func (b *batch) sort() {
	if len(b.spans) > 1 && slices.ContainsFunc(b.readings, func(r reading.Reading) bool { return track.MayGetHeading(&r) }) {
		slices.SortStableFunc(b.readings, byTime)
	}
}

func byTime(a, b reading.Reading) int { return cmp.Compare(a.Time, b.Time) }

// lacksPast reports whether messages before a reader's place are unread, and may have headings.
func (s *Source) lacksPast(r *reader) bool {
	return s.past.isUnread() || r == &s.live && s.backlog.hasUnread() && s.tracks.HasHeadings()
}

// awaitHeadings waits until enough of the past has been read, or the oldest of the unsure readings can wait no longer.
// It completes and returns those that are to be sent now, which are none if the source is stopping.
func (s *Source) awaitHeadings(ctx context.Context, r *reader, unsure []reading.Reading, run track.Run) (ready, rest []reading.Reading) {
	slices.SortStableFunc(unsure, byTime)
	for began := time.Now(); ; {
		if s.lacksPast(r) {
			s.past.needed.Store(true)
		} else if ready, unsure = s.tracks.CompleteUnsought(unsure, run); len(ready) > 0 || len(unsure) == 0 {
			return ready, unsure
		}
		times := s.Stations.Schedule()
		margin := min(lastMoment, times.Longest()/2)
		canWait := reading.Reading{Time: times.OpenInAny(time.Now().Add(margin).UnixMilli()).Millis()}
		if due, _ := slices.BinarySearchFunc(unsure, canWait, byTime); due > 0 {
			unsure, rest = unsure[:due], unsure[due:]
			break
		}
		if !load.SleepUntil(ctx, time.Now().Add(max(linger, min(time.Since(began), margin)/10))) || s.stopping.Load() {
			return nil, unsure
		}
	}
	s.tracks.Complete(unsure, run)
	return unsure, rest
}

// since leaves out the readings before a time, but learns their headings.
func (s *Source) since(r *reader, readings []reading.Reading, millis int64) []reading.Reading {
	var old []reading.Reading
	readings = slices.DeleteFunc(readings, func(r reading.Reading) bool {
		if r.Time < millis {
			old = append(old, r)
		}
		return r.Time < millis
	})
	if len(old) > 0 {
		s.giveHeadings(r, &batch{readings: old, run: r.run})
	}
	return readings
}
