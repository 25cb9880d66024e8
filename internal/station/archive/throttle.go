package archive

import "time"

// Nothing overtakes a reply once it is queued, and while it is sent it shares the uplink with all other traffic. On
// a slow uplink a full reply would take seconds, and would delay frames, heartbeats and readings. So replies are made
// small, and one is sent only when nothing is queued for its peer. They are also spaced to fit in the CPU that live traffic leaves unused.

const (
	// replySlice is how long one reply may take at the spare rate. A reply holds at least one second's frames.
	replySlice = 100 * time.Millisecond
	// A fetch within this many of the newest seconds replaces frames that were lost on the way, and is not throttled.
	liveSeconds = 5
)

// A throttle gives live traffic priority over backfill and repair.
type throttle struct {
	spare       float64       // bytes a second; 0 for no limit
	spareCores  float64       // 0 for no limit
	nextReplyAt time.Duration // when the spare cores will have made up for the replies so far
}

// Spare says how many bytes a second the uplink has left for replies. Zero, as at first, is no limit.
func (a *Archive) Spare(bytesPerSecond float64) { a.throttle.spare = bytesPerSecond }

// SpareCores says how much of the CPU is left for replies. Zero, as at first, is no limit.
func (a *Archive) SpareCores(cores float64) { a.throttle.spareCores = cores }

// workLimit is the work at which a reply ends.
func (p *throttle) workLimit() time.Duration {
	if p.spareCores == 0 {
		return replySlice
	}
	return 1 + time.Duration(min(p.spareCores, 1)*float64(replySlice))
}

// replyLimit is the size at which a reply ends.
func (p *throttle) replyLimit() int {
	if p.spare == 0 {
		return replyBytes
	}
	return int(min(1+p.spare*replySlice.Seconds(), replyBytes))
}

func (p *throttle) charge(now, work time.Duration) {
	if p.spareCores > 0 {
		p.nextReplyAt = max(p.nextReplyAt, now) + time.Duration(float64(work)/p.spareCores)
	}
}

// hasRoom reports whether a request's reply could be sent now.
func (a *Archive) hasRoom(now time.Duration, r request) bool {
	return r.peer == "" || (r.live || now >= a.throttle.nextReplyAt) && a.env.Queued(r.peer) == 0
}
