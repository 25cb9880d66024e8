package client

import (
	"cmp"
	"time"
)

const (
	// uplinkQueue is how much longer than on an idle path a backlog may make a ping take.
	uplinkQueue = 100 * time.Millisecond
	// A station reads a busy stream only once in each commit_ms, which is silenceMargin less than SendOptions.Silence.
	silenceMargin = 150 * time.Millisecond
	// longestCommit is the most that commit_ms can be.
	longestCommit = time.Second
	// A handshake that takes longer than this has waited for something else than the path.
	longestRoundTrip = 2 * time.Second
	// How many readings of a backlog may be on the way, at least and at first. The first are 15 kB.
	leastOnTheWay, firstOnTheWay = 128, 512
	// The limit can double in each round trip, but grows slowly for a while after it was too high.
	cautiousGrowth, cautionSpan = 1.1, 5 * time.Second
)

// An uplink limits the backlog in flight to what one stream's network path carries. Live readings would otherwise queue behind the backlog, and on a
// narrow path no batch would arrive before the stream's timeout. A backlogWindow cannot do this job: an ack may be slow because a group is down, and
// sending less would then only lose the other groups' readings. So the path is timed with pings, which a station answers as soon as it has read them.
type uplink struct {
	limit         int           // on the backlog that is on the way; 0 until the stream is used
	sent, arrived tally         // all that was sent, and the part that the station is known to have read
	pinged        int           // how much of the backlog was sent before the last ping
	full          bool          // an attempt waits for room
	roundTrip     time.Duration // the least that the handshake or any ping has taken
	idle          time.Duration // what a ping takes with no backlog ahead of it
	overfullAt    time.Time     // when the way last took too long
	idleIsKnown   bool          // or is being measured
}

// A tally counts readings.
type tally struct{ live, old int }

// uplinkOf returns a link's uplink. A new uplink begins with what the sender has last learnt, so a change of station costs no slow start.
func (r *route) uplinkOf(link *stationLink) *uplink {
	link.uplink.limit = cmp.Or(link.uplink.limit, r.uplinkLimit, firstOnTheWay)
	return link.uplink
}

// batchSize lets two batches be on the way. At the least limit there is one, so the path falls idle and can be timed again.
func (u *uplink) batchSize() int { return max(u.limit/2, leastOnTheWay) }

// nextSize is batchSize, or less if that would go far beyond the limit.
func (u *uplink) nextSize() int {
	return min(u.batchSize(), max(u.limit-u.sent.old+u.arrived.old, leastOnTheWay))
}

func (u *uplink) hasRoom() bool {
	u.full = u.sent.old-u.arrived.old >= u.limit
	return !u.full
}

// needsPing reports whether a batch's worth has been sent since the last ping, or anything has and there is no more room.
func (u *uplink) needsPing() bool {
	untimed := u.sent.old - max(u.pinged, u.arrived.old)
	return untimed >= u.batchSize() || untimed > 0 && u.sent.old-u.arrived.old >= u.limit
}

// allowance is the longest that a ping may take without the backlog counting as too much for the path. It is the idle time, or a round trip
// and the station's commit_ms if that is more, plus uplinkQueue, plus enough queue to keep the path busy until the waiting attempts are
// next looked at. commit_ms is inferred from Silence. That may not have been set to suit the city, so it is also taken to be as long as the
// grace allows.
func (r *route) allowance(u *uplink) time.Duration {
	commit := max(r.options.Silence-silenceMargin, min(r.times.First(), longestCommit))
	return max(u.idle, u.roundTrip+commit) + uplinkQueue + pollCosts*r.lastPoll
}

// fit adjusts an uplink's limit to a ping that took some time with ahead readings of the backlog in front of it. It scales ahead to what
// would just use the allowance. A ping that took too long can only lower the limit, and any other can only raise it.
func (r *route) fit(u *uplink, ahead int, took time.Duration) {
	allowed, growth := r.allowance(u), 2.0
	if time.Since(u.overfullAt) < cautionSpan {
		growth = cautiousGrowth
	}
	fits := int(float64(ahead) * min(growth, float64(allowed)/float64(max(took, 1))))
	if took > allowed {
		u.limit, u.idleIsKnown, u.overfullAt = max(min(u.limit, fits), leastOnTheWay), false, time.Now()
	} else {
		u.limit = max(u.limit, fits)
	}
	r.uplinkLimit = u.limit
}

// pingIfDue times the path with a ping: behind the backlog if enough of that is untimed, or on an idle path if the idle time is not known.
// It is called before and after readings of a backlog are written.
func (r *route) pingIfDue(link *stationLink) {
	u, stream := r.uplinkOf(link), link.stream
	sent, ahead := u.sent, u.sent.old-u.arrived.old
	if ahead == 0 && u.idleIsKnown || ahead > 0 && !u.needsPing() {
		return
	}
	u.pinged, u.idleIsKnown = sent.old, u.idleIsKnown || ahead == 0
	began := time.Now()
	stream.ping(func() {
		took := time.Since(began)
		r.lock()
		defer r.unlock()
		if stream.Err() == nil {
			u.roundTrip = min(u.roundTrip, took)
		}
		if ahead == 0 {
			u.idle = min(took, r.allowance(u)+uplinkQueue) // A station may have been paused.
		} else if stream.Err() == nil || took > r.allowance(u) {
			r.fit(u, ahead, took)
		}
		r.noteArrival(u, sent)
	})
}

// noteLive takes how long a live batch waited for its ack, with ahead live readings in
// flight. If the ack was prompt, the backlog may have as many in flight.
func (r *route) noteLive(u *uplink, ahead int, took time.Duration) {
	if ahead > u.limit && took <= r.allowance(u) {
		u.limit, r.uplinkLimit = ahead, ahead
	}
}

// noteArrival records that the station has read everything up to the counts in sent. If that makes room it sends more of the backlog,
// unless the waiting attempts were looked at too recently.
func (r *route) noteArrival(u *uplink, sent tally) {
	u.arrived = tally{max(u.arrived.live, sent.live), max(u.arrived.old, sent.old)}
	if u.full && u.hasRoom() && time.Since(r.polledAt) >= pollCosts*r.lastPoll {
		r.sendWaiting()
	}
}
