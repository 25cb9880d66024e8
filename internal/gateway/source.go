package gateway

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	tailEvery     = limits.AnswerLeaseRenewal // far inside the lease, because the reply shows that the merger is alive
	silence       = limits.MergerTimeout
	recallTimeout = time.Second
	recallStuck   = 10 * time.Second // a recall that gains nothing for this long no longer holds up gaps
	maxHoles      = 64
)

// A voice tells one merger's answers from another's.
type voice uint32

// A source is one merger, and which of its batches the gateway still lacks.
type source struct {
	name  string
	voice voice

	heard    bool
	heardAt  time.Duration
	nextTail time.Duration

	run, oldRun uint64
	top         uint64 // every batch up to this number has come, or is in a hole
	holes       []hole // in order
	nextRecall  time.Duration
	gainedAt    time.Duration
}

// A hole is the missed batches from and to inclusive. They were made before the time found.
type hole struct {
	from, to uint64
	found    int64
}

func newSource(name string) *source {
	return &source{name: name, voice: voice(xxhash.Sum64String(name))}
}

func (s *source) audible(now node.Now) bool { return s.heard && now.Mono-s.heardAt < silence }

func (s *source) tail(now node.Now, env node.Env) {
	if now.Mono >= s.nextTail && env.Send(s.name, &wire.SubscribeAnswers{}) && s.audible(now) {
		s.nextTail = now.Mono + tailEvery
	}
}

// note accounts for a live batch, and for those before it that it shows to be missed.
func (s *source) note(now node.Now, b *wire.Answers, millis int64) {
	if b.Run != s.run {
		if b.Run == s.oldRun {
			return
		}
		s.oldRun, s.run, s.top, s.holes, s.nextRecall = s.run, b.Run, 0, nil, 0
	}
	if b.Number > s.top {
		if len(s.holes) == 0 {
			s.gainedAt = now.Mono
		}
		s.dig(hole{s.top + 1, b.Number, millis})
		s.top = b.Number
	}
	// The reply to a Tail has a batch's number, but not its answers.
	if len(b.Answers) > 0 {
		s.remove(b.Number, b.Number)
	}
	if b.Oldest > 0 {
		s.remove(0, b.Oldest-1)
	}
}

// dig adds a hole after the others. When there are too many it joins the last: recalling a batch twice is harmless.
func (s *source) dig(h hole) {
	if len(s.holes) >= maxHoles {
		h.from = s.holes[len(s.holes)-1].from
		s.holes = s.holes[:len(s.holes)-1]
	}
	s.holes = append(s.holes, h)
}

// fill accounts for a recalled batch.
func (s *source) fill(now node.Now, run, number uint64) {
	if run == s.run && s.remove(number, number) {
		s.gainedAt, s.nextRecall = now.Mono, 0
	}
}

// remove takes a range of batches out of the holes, and reports whether any was in one.
func (s *source) remove(from, to uint64) (removed bool) {
	for i := len(s.holes) - 1; i >= 0; i-- {
		h := s.holes[i]
		if h.to < from || to < h.from {
			continue
		}
		var left []hole
		if h.from < from {
			left = append(left, hole{h.from, from - 1, h.found})
		}
		if to < h.to {
			left = append(left, hole{to + 1, h.to, h.found})
		}
		s.holes, removed = slices.Replace(s.holes, i, i+1, left...), true
	}
	return removed
}

// recall asks for the newest hole, which is the one that subscribers are likeliest to be waiting at.
// One reply is under way at a time, so a live batch never waits behind more than a megabyte.
func (s *source) recall(now node.Now, env node.Env) {
	if len(s.holes) == 0 || now.Mono < s.nextRecall || !s.audible(now) {
		return
	}
	h := s.holes[len(s.holes)-1]
	env.Send(s.name, &wire.ReplayRequest{Run: s.run, From: h.from, To: h.to})
	s.nextRecall = now.Mono + recallTimeout
}

// owes returns the time up to which windows' answers may be in batches that are still to be recalled.
func (s *source) owes(now node.Now) int64 {
	if len(s.holes) == 0 || !s.audible(now) || now.Mono-s.gainedAt > recallStuck {
		return 0
	}
	// The clock is behind by the time that a seal takes to get here.
	return s.holes[len(s.holes)-1].found + time.Second.Milliseconds()
}
