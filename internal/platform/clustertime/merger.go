package clustertime

import (
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// offsetPeriod is how often a Merger drops old offsets, so that a monotonic clock that runs fast cannot drift ahead.
	offsetPeriod = 30 * time.Second
	// maxLead is how many milliseconds ahead of most groups one group alone can move the estimate. A window waits longer than that for any frame.
	maxLead = 200
	// maxEarly is how many milliseconds ahead of the stations' time, or of most groups, a frame can be and still be used at once.
	maxEarly = 2000
	// minStep is the least step back of the wall clock, in milliseconds, that is followed at once.
	minStep = 2000
	// A merger that starts waits for a frame to tell it the time, unless the grace is longer than longGrace.
	longGrace = 5 * time.Second
	// Every healthy group delivers a frame within frameInterval.
	frameInterval = 1200 * time.Millisecond
)

// Merger is a merger's estimate.
//
// A frame proves that its second and the grace have passed, by two stations' clocks. The recent frame that
// arrived fastest therefore gives a lower bound on the time. Being behind is safe, but makes queries wait
// longer than their patience, so frames that have waited in a queue must not pull the estimate back (see floor).
// Those that keep a steady pace have not: the stations' clocks have been set back.
//
// Being ahead is not safe, because a window that has been given up cannot be answered again. One group with two
// wrong clocks must not do that to every query, so the estimate moves forward only when most groups have come about as far.
type Merger struct {
	Schedule schedule.Schedule

	known            bool
	offset, previous int64 // the greatest offset in this period, and in the one before
	periodEnd        time.Duration
	wallOffset       int64 // the offset of the merger's own wall clock, when the period began

	leap followedLeap

	told, centre int64 // the offsets of the stations' time and of the centre's, as a coordinator last gave them

	seals             map[city.StationID]seal // each group's latest
	delivered         reading.Second          // the newest that was not too early to be used at once
	firstAt, latestAt time.Duration           // when the first and the latest seal arrived, since all groups were last silent
}

// A seal is the offset that a frame proves, and when the frame arrived.
type seal struct {
	offset int64
	at     time.Duration
	pace   pace
}

// Sealed records a live frame from one of a number of groups. It reports false if the frame is too far ahead to prove the time.
func (c *Merger) Sealed(now node.Now, group city.StationID, s reading.Second, groups int) bool {
	mono := now.Mono.Milliseconds()
	offset := c.Schedule.SealTime(s) - mono
	known, before, undone := c.known, max(c.offset, c.previous), c.leap.undone(now, c.latestAt)
	if c.seals == nil || now.Mono-c.latestAt > frameInterval {
		c.seals = map[city.StationID]seal{}
		c.firstAt = now.Mono
	}
	c.seals[group] = seal{offset, now.Mono, c.seals[group].pace.next(s, offset)}
	c.latestAt = now.Mono
	if s > c.delivered && (c.onTime(now, offset) || c.majorityReached(now, offset-maxEarly, groups)) {
		c.delivered = s
	}
	stepBack := c.wallOffset - (now.Wall - mono)
	switch {
	case (!c.known || offset > max(c.offset, c.previous)) && !c.majorityReached(now, offset-maxLead, groups):
		return false
	case !c.known:
		c.known = true
		c.beginPeriod(now, offset, offset)
	case undone > 0 && offset < before-minStep:
		offset = max(offset, before-undone)
		c.beginPeriod(now, offset, offset)
	case stepBack > minStep && offset < c.offset-minStep:
		// Both the stations' clocks and the merger's have been set back. Until the old offsets went, no window would be waited for.
		offset = max(offset, c.offset-stepBack)
		c.beginPeriod(now, offset, offset)
	case c.steadilyBehind(c.seals[group]) && c.majority(now, groups, c.steadilyBehind):
		c.beginPeriod(now, offset, offset)
	case now.Mono >= c.periodEnd:
		lowest := floor(now, c.offset+mono, now.Mono-c.periodEnd+offsetPeriod) - mono
		c.beginPeriod(now, max(offset, lowest), c.offset)
	default:
		c.offset = max(c.offset, offset)
	}
	if known {
		c.leap.note(now, max(c.offset, c.previous)-before)
	}
	return true
}

func (c *Merger) beginPeriod(now node.Now, offset, previous int64) {
	c.offset, c.previous = offset, previous
	c.periodEnd = now.Mono + offsetPeriod
	c.wallOffset = now.Wall - now.Mono.Milliseconds()
}

// Told takes the stations' time, which is 0 if unknown, and the centre's time from the leading coordinator. They normally only help to
// judge whether a frame is early, and do not move the estimate.
//
// The exception is a merger with no estimate in a city with a long grace. A close settles all the seconds that were open, so after a power
// cut no frame is delivered for a whole grace. The first estimate is then the stations' time, provided that the centre's time and the
// merger's own clock agree with it.
func (c *Merger) Told(now node.Now, stations, centre int64) {
	c.centre = centre - now.Mono.Milliseconds()
	if stations != 0 {
		c.told = stations - now.Mono.Milliseconds()
	}
	if !c.known && c.Schedule.First() > longGrace && stations != 0 && Agree(stations, centre) && Agree(stations, now.Wall) {
		offset := min(stations, centre, now.Wall) - now.Mono.Milliseconds()
		c.known = true
		c.beginPeriod(now, offset, offset)
	}
}

// onTime reports whether a frame that proves an offset is not early, going by the stations' time. Other groups' frames are no guide, since
// their links may only be slow. Slow links also delay heartbeats, which puts the stations' time behind. So a frame is on time too if the
// centre's time or the merger's own clock agrees with it.
func (c *Merger) onTime(now node.Now, offset int64) bool {
	return offset <= c.told+maxEarly || Agree(offset, c.centre) || Agree(offset+now.Mono.Milliseconds(), now.Wall)
}

// steadilyBehind reports whether a group's frames keep coming later than the estimate allows for, though they do not wait.
func (c *Merger) steadilyBehind(s seal) bool {
	return s.pace.steady() && s.offset < max(c.offset, c.previous)-maxLead-maxJitter
}

// majorityReached reports whether most groups have come as far as an offset.
func (c *Merger) majorityReached(now node.Now, offset int64, groups int) bool {
	return c.majority(now, groups, func(s seal) bool { return s.offset >= offset })
}

// majority reports whether something holds of most groups' latest seals.
// Silent groups count against it only until they have had time to deliver a frame.
func (c *Merger) majority(now node.Now, groups int, holds func(seal) bool) bool {
	live, agreeing := 0, 0
	for _, s := range c.seals {
		if now.Mono-s.at < frameInterval {
			live++
			if holds(s) {
				agreeing++
			}
		}
	}
	return 2*agreeing > groups || 2*agreeing > live && now.Mono-c.firstAt >= frameInterval
}

// Known reports whether there is an estimate yet.
func (c *Merger) Known() bool { return c.known }

// Millis returns the cluster's time.
func (c *Merger) Millis(now node.Now) int64 {
	return now.Mono.Milliseconds() + max(c.offset, c.previous) - c.leap.undone(now, c.latestAt)
}

// UntilSealed returns how long it is until a second should be sealed.
func (c *Merger) UntilSealed(now node.Now, s reading.Second) time.Duration {
	return time.Duration(c.Schedule.SealTime(s)-c.Millis(now)) * time.Millisecond
}

// Newest returns the newest second that should have been sealed.
func (c *Merger) Newest(now node.Now) reading.Second { return c.NewestFor(now, 0) }

// NewestDelivered returns the newest second of which a frame has come, unless that was early.
// It is later than Newest while most links are slow, and the queries that need only the others should not wait for those.
func (c *Merger) NewestDelivered() reading.Second { return c.delivered }

// NewestFor returns the newest second that should have been sealed at least the given time ago.
func (c *Merger) NewestFor(now node.Now, ago time.Duration) reading.Second {
	return c.Schedule.Sealed(c.Millis(now) - ago.Milliseconds())
}
