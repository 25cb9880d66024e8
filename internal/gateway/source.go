package gateway

import (
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	replayTimeout   = time.Second
	replayStuck     = 10 * time.Second // a replay that makes no progress for this long no longer delays gaps
	maxMissedRanges = 64
)

// A mergerID is a hash of a merger's name, small enough to store in an entry.
type mergerID uint32

// A source is one merger, and which of its batches of answers the gateway has missed.
type source struct {
	name string
	id   mergerID

	seen          bool
	seenAt        time.Duration
	nextSubscribe time.Duration

	run, oldRun uint64        // identify the merger's current and previous process
	highest     uint64        // every batch up to this number has arrived, or is in missed
	missed      []missedRange // in order
	nextReplay  time.Duration
	progressAt  time.Duration
}

// A missedRange is the batches numbered from..to, inclusive. They were made before found, the time at which they were missed.
type missedRange struct {
	from, to uint64
	found    int64
}

func newSource(name string) *source {
	return &source{name: name, id: mergerID(xxhash.Sum64String(name))}
}

func (s *source) alive(now node.Now) bool { return s.seen && now.Mono-s.seenAt < limits.MergerTimeout }

// subscribe renews the subscription if that is due, and reports whether it has.
func (s *source) subscribe(now node.Now, env node.Env) (sent bool) {
	sent = now.Mono >= s.nextSubscribe && env.Send(s.name, &wire.SubscribeAnswers{})
	if sent && s.alive(now) {
		s.nextSubscribe = now.Mono + limits.AnswerLeaseRenewal
	}
	return sent
}

// recordBatch records a live batch. If the batch's number skips some numbers, they are added to missed.
func (s *source) recordBatch(now node.Now, b *wire.Answers, millis int64) {
	if b.Run != s.run {
		if b.Run == s.oldRun {
			return
		}
		s.oldRun = s.run
		s.run = b.Run
		s.highest = 0
		s.missed = nil
		s.nextReplay = 0
	}
	if b.Number > s.highest {
		if len(s.missed) == 0 {
			s.progressAt = now.Mono
		}
		s.addMissed(missedRange{s.highest + 1, b.Number, millis})
		s.highest = b.Number
	}
	// The reply to SubscribeAnswers has a batch's number, but not its answers.
	if len(b.Answers) > 0 {
		s.remove(b.Number, b.Number)
	}
	if b.Oldest > 0 {
		s.remove(0, b.Oldest-1)
	}
}

// addMissed appends a range. When there are too many it is merged with the last: replaying a batch twice is harmless.
func (s *source) addMissed(m missedRange) {
	if len(s.missed) >= maxMissedRanges {
		m.from = s.missed[len(s.missed)-1].from
		s.missed = s.missed[:len(s.missed)-1]
	}
	s.missed = append(s.missed, m)
}

// markReplayed records that a missed batch has arrived.
func (s *source) markReplayed(now node.Now, run, number uint64) {
	if run == s.run && s.remove(number, number) {
		s.progressAt = now.Mono
		s.nextReplay = 0
	}
}

// remove takes a range of batches out of missed, and reports whether any was there.
func (s *source) remove(from, to uint64) (removed bool) {
	for i := len(s.missed) - 1; i >= 0; i-- {
		m := s.missed[i]
		if m.to < from || to < m.from {
			continue
		}
		var left []missedRange
		if m.from < from {
			left = append(left, missedRange{m.from, from - 1, m.found})
		}
		if to < m.to {
			left = append(left, missedRange{to + 1, m.to, m.found})
		}
		s.missed = slices.Replace(s.missed, i, i+1, left...)
		removed = true
	}
	return removed
}

// requestReplay asks for the newest missed range, which subscribers are most likely to be waiting for. One reply is under way at a
// time, so a live batch never waits behind more than a megabyte.
func (s *source) requestReplay(now node.Now, env node.Env) {
	if len(s.missed) == 0 || now.Mono < s.nextReplay || !s.alive(now) {
		return
	}
	m := s.missed[len(s.missed)-1]
	env.Send(s.name, &wire.ReplayRequest{Run: s.run, From: m.from, To: m.to})
	s.nextReplay = now.Mono + replayTimeout
}

// replayPendingUntil returns the time up to which windows' answers may be in batches that are still to be replayed, or 0.
func (s *source) replayPendingUntil(now node.Now) int64 {
	if len(s.missed) == 0 || !s.alive(now) || now.Mono-s.progressAt > replayStuck {
		return 0
	}
	// The clock is behind by the time that a seal takes to get here.
	return s.missed[len(s.missed)-1].found + time.Second.Milliseconds()
}

// territories returns the territories of the oldest layout, which is sure to have caught up.
func (g *Gateway) territories() []view.Territory {
	if len(g.view.Layouts) == 0 {
		return nil
	}
	return g.view.Layouts[slices.Min(slices.Collect(maps.Keys(g.view.Layouts)))].Territories
}

func (g *Gateway) pickMerger(now node.Now, t view.Territory, turn int) string {
	for i := range t.Mergers {
		if s := g.source(t.Mergers[(turn+i)%len(t.Mergers)]); s != nil && s.alive(now) {
			return s.name
		}
	}
	return ""
}

// SendToMerger sends a message to a live merger of a home's territory, and reports whether it could. Turn chooses among the pair.
func (g *Gateway) SendToMerger(now node.Now, home city.StationID, turn int, m wire.Message) bool {
	for _, t := range g.territories() {
		if merger := g.pickMerger(now, t, turn); merger != "" && slices.Contains(t.Homes, home) {
			return g.env.Send(merger, m)
		}
	}
	return false
}
