package pair

import (
	"time"

	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/pair/wal"
)

// This file estimates the cluster's time, by which seconds are sealed. Stations put their clocks in every message of the pair,
// and each goes by the median of the clocks that it hears, so that one wrong clock does no harm.

const (
	// A station goes by its own clock unless the median is more than clockToleranceMS away.
	clockToleranceMS = 100
	// clockMemory is how long a silent peer's clock stays usable. A quartz clock drifts by milliseconds in that time.
	clockMemory = 5 * time.Minute
)

// A remoteClock is a peer's wall clock, or the stations' time as the coordinator gives it.
//
// A time in a message is behind by the message's delay, which on a slow link or a busy machine would overrule a right clock.
// So two peers also tell each other how far the other's monotonic clock has got at least, which bounds the error as in NTP.
type remoteClock struct {
	wall, mono clustertime.Peer
	// atMost is an upper bound on the peer's wall clock minus this process's monotonic one, in milliseconds, or 0 if none is
	// known.
	atMost  int64
	heardAt time.Duration
	leap    leapState
}

// times are the sender's clocks, in milliseconds. They come before its messages.
type times struct {
	wall, mono int64
	yourMono   int64 // the least that the receiver's monotonic clock can show; 0 if unknown
	leap       leapState
}

const timesSize = 25

// A leapState says whether a station ignores a leap of its clock. The wall time that it sends never includes that.
type leapState byte

const (
	noLeap       leapState = iota
	doubtfulLeap           // The leap may be real, since the station may have been suspended.
	falseLeap
)

func (s times) appendTo(b []byte) []byte {
	return append(le.AppendUint64(le.AppendUint64(le.AppendUint64(b, uint64(s.wall)), uint64(s.mono)), uint64(s.yourMono)), byte(s.leap))
}

func readTimes(r *wal.Reader) times {
	return times{int64(r.Uint64()), int64(r.Uint64()), int64(r.Uint64()), leapState(r.Uint8())}
}

func (h *Host) timesFor(now node.Now, p *peer) times {
	s := times{wall: now.Wall, mono: now.Mono.Milliseconds()}
	if mono, ok := p.clock.mono.Millis(now.Mono); ok {
		s.yourMono = mono
	}
	if millis, leapt := h.leap.Without(now); leapt {
		s.wall, s.leap = millis, falseLeap
		if h.leap.MayHaveSlept(now) {
			s.leap = doubtfulLeap
		}
	}
	return s
}

func (h *Host) takeTimes(now node.Now, p *peer, s times) {
	p.clock.sample(now, s)
	if s.leap != doubtfulLeap {
		h.leap.Witness(now, s.wall)
	}
	if stations, known := h.centre.read(now); s.leap == falseLeap && known && clustertime.Agree(stations, s.wall) {
		h.leap.Inherit(now, s.wall)
	}
}

func (c *remoteClock) sample(now node.Now, s times) {
	c.wall.Sample(now.Mono, s.wall)
	c.mono.Sample(now.Mono, s.mono)
	c.leap = s.leap
	c.heardAt, c.atMost = now.Mono, 0
	if s.yourMono != 0 {
		c.atMost = s.wall - s.yourMono
	}
}

// read returns the least that the peer's clock can show now. It reports false if the peer has not been heard within clockMemory.
func (c *remoteClock) read(now node.Now) (int64, bool) {
	wall, ok := c.wall.Millis(now.Mono)
	return wall, ok && now.Mono-c.heardAt <= clockMemory
}

// vote is like read, but gives this station's own time if delays can explain the difference.
func (c *remoteClock) vote(now node.Now) (int64, bool) {
	wall, ok := c.read(now)
	if wall <= now.Wall && clustertime.Agree(wall, now.Wall) && (c.atMost == 0 || now.Wall <= c.atMost+now.Mono.Milliseconds()) {
		return now.Wall, ok
	}
	return wall, ok
}

// TakeMergersTime takes a merger's clock, which only helps to judge a leap.
func (h *Host) TakeMergersTime(now node.Now, millis int64) { h.leap.SampleMerger(now, millis) }

// Clock is the cluster's time in Unix milliseconds: the median, unless that has made a leap which is being ignored.
func (h *Host) Clock(now node.Now) int64 {
	median := h.median(now, false)
	if millis, leapt := h.leap.Without(now); leapt && median > millis && !clustertime.Agree(median, millis) {
		return millis
	}
	return median
}

// median returns the median of this station's clock and its peers', or the station's own clock if that is within clockToleranceMS
// of the median. One wrong clock in three does not move it. A peer that has fallen silent while others have not only breaks a
// tie, because its clock is extrapolated by the monotonic one, which stands still while this machine is suspended. The stations'
// time breaks any tie that is left.
//
// A station's peers are in several groups, each of which may have one wrong clock, so the wrong ones could be a majority. A peer
// is therefore left out if this station's clock and the stations' time, just heard, both contradict it. With ifSlept, a peer that
// may have been suspended is taken to have this station's clock.
func (h *Host) median(now node.Now, ifSlept bool) int64 {
	heard, known := append(make([]int64, 0, 16), now.Wall), append(make([]int64, 0, 16), now.Wall)
	latest := h.heardAt() // A spare hears no peer, and their last messages may have been held up.
	hearsCentre := h.centre.heardAt >= latest-2*clustertime.SamplePeriod
	for _, p := range h.peers {
		if wall, ok := p.clock.vote(now); ok && !(hearsCentre && h.Contradicts(now, wall)) {
			if ifSlept && p.clock.leap == doubtfulLeap {
				wall = now.Wall
			}
			known = append(known, wall)
			if p.clock.heardAt >= latest-2*clustertime.SamplePeriod {
				heard = append(heard, wall)
			}
		}
	}
	guess := now.Wall
	if centre, ok := h.centre.read(now); ok {
		guess = centre
		if !clustertime.Agree(centre, now.Wall) { // so it counts before any peer is heard
			heard, known = append(heard, centre), append(known, centre)
		}
	}
	if median := clustertime.Median(heard, clustertime.Median(known, guess)); max(median-now.Wall, now.Wall-median) > clockToleranceMS {
		return median
	}
	return now.Wall
}

// IgnoredLeap returns how many milliseconds of this station's clock are a leap that it does not go by.
func (h *Host) IgnoredLeap(now node.Now) int64 {
	if millis, leapt := h.leap.Without(now); leapt {
		return now.Wall - millis
	}
	return 0
}

// MayHaveSlept reports whether Clock may be behind, since this machine may have been suspended.
func (h *Host) MayHaveSlept(now node.Now) bool {
	return h.leap.MayHaveSlept(now) && !clustertime.Agree(h.Clock(now), h.median(now, true))
}

// Contradicts reports whether this station's clock and the stations' time, as it was last heard, agree with each other and not with a time.
func (h *Host) Contradicts(now node.Now, millis int64) bool {
	centre, known := h.centre.wall.Millis(now.Mono)
	return known && clustertime.Agree(centre, now.Wall) && !clustertime.Agree(millis, now.Wall) && !clustertime.Agree(millis, centre)
}

// heardAt returns when a peer or a coordinator was last heard.
func (h *Host) heardAt() time.Duration {
	latest := h.centre.heardAt
	for _, p := range h.peers {
		latest = max(latest, p.clock.heardAt)
	}
	return latest
}

// ClocksAgree reports whether at least two of the clocks that the station knows are near a time. A station that has just started
// has only its own.
func (h *Host) ClocksAgree(now node.Now, millis int64) bool {
	agreed := 0
	count := func(wall int64, known bool) {
		if known && clustertime.Agree(wall, millis) {
			agreed++
		}
	}
	count(now.Wall, true)
	count(h.leap.Without(now))
	count(h.centre.read(now))
	for _, p := range h.peers {
		count(p.clock.read(now))
	}
	return agreed >= 2
}
